package ledger

import (
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/parcel"
)

func TestALoserIsComparedAcrossMoreManifestsThanFitInMemory(t *testing.T) {
	const blocks = 2 * keptManifests
	r := newRig(t, 2)
	parts := graded(parcel.ProvisionalIncomplete, span(0, blocks*blockIDs))
	r.park(parts, 0, 1)
	r.cut(blocks, true)
	r.drain(0, 1)
	if r.pass(time.Minute); len(r.fills.get(1).volumes) != blocks {
		t.Fatalf("only %d blocks are filed", len(r.fills.get(1).volumes))
	}
	loser := r.park(parts, 2, 3)
	for range blocks {
		r.drain(0, 1)
	}
	r.wantOn(loser)
}
