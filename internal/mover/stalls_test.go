package mover

import (
	"fmt"
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/offline/archive/archivetest"
	"valmont.example/kestrel/internal/offline/transfer/manifest"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/site"
)

func TestRefusedFilesKeepTheHookFromNoOthers(t *testing.T) {
	m := inTurn(t)
	m.turn.policy.OnFile = []string{"sh", "-c", `case $0 in */1?) exit 0;; *) exit 1;; esac`}
	m.turn.heldAt = time.Now().Add(time.Hour) // there is no control to confirm the turn
	h := newHook(m.turn.newJob(nodeapi.RunWork{}, site.Destination{URL: "file:///tape"}))
	for block := range uint64(20) {
		h.manifest.Blocks = append(h.manifest.Blocks, manifest.Entry{Block: block, File: fmt.Sprint(block)})
	}
	if err := h.announceBlocks(t.Context()); err == nil || h.job.has.Announced.Len() != 10 {
		t.Errorf("blocks %v are announced, with %v", h.job.has.Announced, err)
	}
}

func TestAMoverThatHangsOrFailsWhileFreeingIsStuck(t *testing.T) {
	m := inTurn(t)
	m.Reader = archivetest.Example(t).Serve(t).Reader
	work := nodeapi.RunWork{Freeable: ids.Of(ids.One(0))}
	work.Run.Number = 1
	f := &reclaimer{turn: turnWith(t, nodeapi.MoverOrders{MayFree: true, Runs: []nodeapi.RunWork{work}}, "/dev/null/tape"), failures: map[ids.Run]freeingFailure{}}
	f.mover, f.policy.FreeAfter = m, new(time.Duration)

	hang, ended := &f.places[f.policy.To[0].URL].marking, make(chan time.Duration)
	hang.Lock()
	go func() { ended <- f.round() }()
	for deadline := time.Now().Add(time.Minute); f.stuckFor(time.Now().Add(time.Hour)) < firstPatience; time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("a batch that hangs for an hour does not count")
		}
	}
	hang.Unlock()
	if <-ended; f.failingSince().IsZero() || !f.batchMoved.IsZero() {
		t.Errorf("after %v, it has been failing since %v", f.failures[1].err, f.failingSince())
	}
}
