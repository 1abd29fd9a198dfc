package ledger

import (
	"testing"
	"time"

	"valmont.example/kestrel/internal/control/ledger/timeline"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/proto/model"
)

func TestALoserIsComparedAcrossMoreManifestsThanFitInMemory(t *testing.T) {
	const blocks = 2 * timeline.KeptManifests
	r := newRig(t, 2)
	parts := graded(parcel.ProvisionalIncomplete, span(0, blocks*blockIDs))
	r.park(parts, 0, 1)
	r.cut(blocks, true)
	r.drain(0, 1)
	if r.pass(time.Minute); len(r.fills.Get(1).Volumes) != blocks {
		t.Fatalf("only %d blocks are filed", len(r.fills.Get(1).Volumes))
	}
	loser := r.park(parts, 2, 3)
	for range blocks {
		r.drain(0, 1)
	}
	r.wantOn(loser)
}

func TestALoserIsNotComparedWithAnArchiveThatLacksADestroyedWinner(t *testing.T) {
	r := newRig(t, 1)
	r.park(graded(parcel.ProvisionalIncomplete, span(0, 50)), 4, 5)
	winner := r.park(span(50, 100), 0, 1)
	r.cut(1, true)
	r.pass(3 * time.Second)
	loser := r.park(span(50, 100), 2, 3)
	r.pass(time.Second)

	saved := r.disks[0].files[winner]
	for _, d := range r.disks[:2] {
		delete(d.files, winner)
		d.restart()
	}
	r.drain(4, 5)
	r.drain(4, 5)
	r.wantStates(model.Damaged)
	r.wantOn(loser, 2, 3)

	r.disks[0].files[winner] = saved
	r.disks[0].restart()
	r.drain(4, 5)
	r.drain(4, 5)
	if r.wantStates(model.Complete); r.blocks(1)[0].KeptEvents > 0 {
		t.Error("the loser is kept as a better result, although it equals the winner")
	}
	r.wantOn(loser)
}
