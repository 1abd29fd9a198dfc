package system

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/offline/archive"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/site/sitefile"
	"valmont.example/kestrel/test/system/rig"
)

// pageScript is the commands of docs/own-detector.md, less the search, which would fill the machine for minutes.
// The site gets a loopback address of its own. The rehearsal is shortened, and since the machine may be busy, its speed is free.
func pageScript(s rig.Scratch) string {
	page, err := os.ReadFile("../../docs/own-detector.md")
	if err != nil {
		s.Fatal(err)
	}
	host := sitefile.Local(rig.SmallScenario(s.T), s.Dir).Nodes[0].Host
	script := "set -e; trap 'kill $(jobs -p) 2>/dev/null || true' EXIT\n"
	for i, block := range regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllStringSubmatch(string(page), -1) {
		script += regexp.MustCompile("(?m)^mine search .*").ReplaceAllString(strings.ReplaceAll(block[1], "127.0.0.1", host), "")
		if i == 0 {
			script += "sed -i s/127.0.0.1/" + host + "/g site.yaml\nsed -i 's/for: 10s/for: 4s/; s/max_drain: 2s/max_residence: 2m, spill: allowed/' rehearsal.yaml\n"
		}
	}
	return script
}

// trueEvent restates what the example's digitisers measure.
func trueEvent(id uint64) (data []byte) {
	for board := range uint64(37) {
		sample, samples := 1+id%7, (id+board)%5*200
		if id%10 == 0 && board == 8+id%29 {
			sample, samples = 255, 200_000
		} else if id%25 == 0 && board < 8 {
			sample, samples = 120+id%100, 64
		}
		data = event.AppendFragment(data, uint16(board), 1, id, int64(id)*5e6, bytes.Repeat([]byte{byte(sample)}, int(samples)))
	}
	return data
}

func TestThePageOnOnesOwnDetectorHolds(t *testing.T) {
	if testing.Short() {
		t.Skip("the page builds its own program, which the race detector would not see")
	}
	t.Parallel()
	s := rig.New(t)
	checkout, err := filepath.Abs("../..")
	if err != nil {
		t.Fatal(err)
	}
	s.Env = []string{"KESTREL=" + checkout}
	s.Write("page.sh", pageScript(s))
	out := s.Finish(s.StartAs("bash", "page.sh"), 0)
	for _, want := range []string{
		`No violations`, `(?m)^slow_fit \d+% +fitted \d+% +Bob \d+%`,
		`event 25 of run 1 is saved`, `Replayed [1-9]\d* events: \d+ identical, 0 different`, `Playing [1-9]\d* events in a loop, with 37 boards`,
		`physics [1-9]`, `kill farm-\d`, `PASSED: every promise`,
	} {
		if !regexp.MustCompile(want).MatchString(out) {
			t.Errorf("the page's commands did not print %q", want)
		}
	}

	read := func(command string) string {
		return s.Finish(s.StartAs(s.Path("mine/bin/mine"), command+" --json --run 1 --from file://"+s.Path("mine/tape")), 0)
	}
	var events uint64
	blocks, noticed := strings.CutPrefix(read("blocks"), flagsNotice(1, model.BoardFlags{}))
	if !noticed {
		t.Error("the blocks of a copy come with no notice of how new its flags are")
	}
	for line := range strings.Lines(blocks) {
		var b struct{ Events, Saved, Rejected, Incomplete uint64 }
		if err := json.Unmarshal([]byte(line), &b); err != nil || b.Saved+b.Rejected != b.Events || b.Incomplete > 0 {
			t.Errorf("%v: %s", err, line)
		}
		events += b.Events
	}
	var showers, trueShowers []uint64
	for line := range strings.Lines(read("events")) {
		var e archive.Event
		if err := json.Unmarshal([]byte(line), &e); err != nil || e.SHA256 != fmt.Sprintf("%x", sha256.Sum256(trueEvent(e.ID))) {
			t.Errorf("%v: the bytes are not those of %s", err, line)
		}
		if slices.Contains(e.Streams, "physics") {
			showers = append(showers, e.ID)
		}
	}
	for id := uint64(0); id < events; id += 25 {
		trueShowers = append(trueShowers, id)
	}
	if events == 0 || !slices.Equal(showers, trueShowers) {
		t.Errorf("of %d events, these were saved as showers: %v", events, showers)
	}
	if t.Failed() {
		t.Log(out)
	}
}
