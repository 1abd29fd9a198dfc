package ledger

import (
	"testing"
	"time"

	"valmont.example/kestrel/internal/control/ledger/tracker"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/model"
)

// A verdict that waits for a silent store is deferred if that store and one more then lose their disks.
func TestALossThatEveryStoreHasMadeGoodHoldsUpNoVerdict(t *testing.T) {
	for _, silentSince := range []string{"after the sweep", "the loss"} {
		r := newRig(t, 1)
		r.cut(1, false)
		if r.disks[0].wipe(); silentSince == "after the sweep" {
			r.pass(3 * time.Second)
			r.elect()
		}
		r.silence(1)
		only := []segment.ID{r.park(graded(parcel.ProvisionalIncomplete, span(0, 100)), 0, 2)}
		if r.pass(3 * tracker.SilentAfter); silentSince == "the loss" {
			only = nil // store-1 may have the last copy of a whole result
		}
		t.Run(silentSince, func(t *testing.T) { r.TB = t; r.wantWinners(0, only...) })
	}
}

// The silent store has the only copy of an attempt for which no readout freed its events.
func TestDeadTimeDoesNotWaitForASilentRackAndYieldsToItsAttempt(t *testing.T) {
	r := newRig(t, 1)
	r.cut(1, false)
	r.disks[0].restart()
	r.disks[1].restart()
	r.pass(3 * time.Second)
	r.silence(2)
	r.park(span(0, 60), 2)
	r.park(provisional(span(0, 100)), 0, 1)
	r.drain(0, 1)
	r.wantBlock(0, model.Damaged, 100, 0)
	r.disks[2].restart()
	r.drain(0, 1)
	r.wantBlock(0, model.Damaged, 40, 1)
}
