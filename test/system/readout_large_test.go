package system

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/offline/archive"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/test/system/rig"
)

// The example's fragments have from 0 to 200 KB. A readout and a farm node are killed, and the recording is then played back.
func TestADriverInGoHasItsLargeFragmentsSavedByteForByte(t *testing.T) {
	t.Parallel()
	feeder := rig.BuildHelper(t, "examples/go-feeder")
	s := rig.New(t)
	if err := os.Symlink(feeder, s.Path("feeder")); err != nil {
		t.Fatal(err)
	}
	s.Write("m.yaml", "name: m\nstreams: {physics: {priority: protected}}\nlines: [{name: l, stream: physics, sample: 3}]\n")
	h := s.StartByHand("board_program: [./feeder]\nboards: 4\nevent_bytes: 200000\nrate: 100\nreadout_buffer: 10s\nblock: 500ms\n")
	h.Run("run start --menu m.yaml --wait 2m --site site.yaml", 0)
	for _, n := range []site.Node{h.Of(site.Readout)[1], h.Of(site.Farm)[0]} {
		h.AwaitMore()
		h.Signal(h.Programs[n.Name()], syscall.SIGKILL)
		_ = h.Programs[n.Name()].Wait()
		h.StartNode(n)
	}
	h.AwaitCaughtUp()
	h.Run("run stop --site site.yaml", 0)
	h.Eventually("the run drained", func() bool { return h.Runs()[0].Drained })
	var large int
	for line := range strings.Lines(h.Run("events --run 1 --json --site site.yaml", 0)) {
		var e archive.Event
		if err := json.Unmarshal([]byte(line), &e); err != nil {
			t.Fatal(err)
		}
		var want []byte
		for board := range uint16(4) {
			want = event.AppendFragment(want, board, 1, e.ID, int64(e.ID)*1e7, bytes.Repeat([]byte{byte(e.ID)}, int(e.ID%11)*20_000*int(1-board%2)))
		}
		if e.SHA256 != fmt.Sprintf("%x", sha256.Sum256(want)) {
			t.Errorf("event %d has the wrong bytes", e.ID)
		} else if e.ID%11 > 3 {
			large++
		}
	}
	if totals := h.Runs()[0].Totals; large == 0 || totals.Incomplete+totals.DeadTime > 0 {
		t.Errorf("%d events with large fragments, of %+v", large, totals)
	}
	h.Run("audit --run 1 --site site.yaml", 0)
	h.Run("export --run 1 --format raw --out recording --site site.yaml", 0)
	h.KillAll()
	s.AwaitNoProcess()
	playBack(h)
}

// playBack rehearses with a site's recording: on that site under its own menu, and on a local cluster under another, with faults.
func playBack(h rig.HandSite) {
	const lenient = "rate: 50\nbeam: [{for: 2s}]\nblock: 500ms\nreadout_buffer: 10s\nexpect: {max_residence: 2m, spill: allowed}\n"
	text := "boards: 4\nrate: 1\nboard_program: [./feeder]\ndir: one\ncredentials: one-keys\nreadout: [HOST]\nfarm: [{hosts: HOST, workers: 1}]\ncontrol: [HOST]\n" +
		"store: [{hosts: HOST, rack: 0, port: 11400}, {hosts: HOST, rack: 1, port: 11404}]\n"
	host := h.Nodes[0].Host
	h.Write("one.yaml", strings.ReplaceAll(text, "HOST", host))
	h.Run("site init one.yaml", 0)
	h.Write("s.yaml", lenient)
	h.Run("fill s.yaml --play recording --site one.yaml --report r.json --host "+host, 0)
	if r := h.Report("r.json"); r.Events != 100 || r.Saved < 10 || r.Saved > 60 {
		h.Errorf("under the recording's menu: %+v", r)
	}

	h.Write("all.yaml", "name: all\nstreams: {physics: {priority: protected}}\nlines: [{name: l, stream: physics, sample: 1}]\n")
	h.Write("s.yaml", lenient+"cluster: {farm: 2, store: 3, control: 1}\nbad: {corrupt: 0.1}\nsteps: [{at: 500ms, do: kill, role: farm, for: 500ms}]\n")
	h.Run("fill s.yaml --play recording --menu all.yaml --report r.json", 0)
	if r := h.Report("r.json"); r.Incomplete == 0 || r.Saved+r.Incomplete != 100 {
		h.Errorf("under a menu that saves all: %+v", r)
	}
	if out := h.Run("search s.yaml --play tmp", 1); !strings.Contains(out, "no .raw files") {
		h.Error(out)
	}
}
