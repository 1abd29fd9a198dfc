package trial

import (
	"sync"
	"testing"

	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/harness/openbug"
	"valmont.example/kestrel/internal/offline/archive/archivetest"
	"valmont.example/kestrel/internal/selection/judge"
)

func TestOpenBugASampleIsTakenFromTheFirstBlocksOnly(t *testing.T) {
	reader := archivetest.Example(t).Serve(t).Reader
	blocksIn := func(events uint64) int {
		blocks := map[uint64]bool{}
		var mu sync.Mutex
		s := &sample{left: events, take: func(c judge.Case, _ parcel.Verdict, _ string) error {
			mu.Lock()
			defer mu.Unlock()
			blocks[c.Block] = true
			return nil
		}}
		if err := s.readRun(t.Context(), reader, archivetest.Number, ""); err != nil {
			t.Fatal(err)
		}
		return len(blocks)
	}
	if blocksIn(moveEvents) < 2 {
		t.Fatal("the run has events in one block only")
	}
	openbug.Expect(t, blocksIn(2) == 1, "a move is not tried on later blocks, which may have other payloads")
}
