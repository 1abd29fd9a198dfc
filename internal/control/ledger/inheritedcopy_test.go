package ledger

import (
	"testing"
	"time"

	"valmont.example/kestrel/internal/control/ledger/tracker"
	"valmont.example/kestrel/internal/format/parcel"
)

// One copy of a released result is put back. Repair makes the second, and the next leader hears of that one first.
func TestACopyOfAReturnedResultIsNotTakenForALateAttempt(t *testing.T) {
	r, released, _ := onOldDisks(t, parcel.ProvisionalDead)
	r.disks[0].files[released] = &file{parts: span(0, 60)}
	r.disks[0].restart()
	for range 100 {
		if len(r.holders(released)) < 2 {
			r.clock = r.clock.Add(TickPeriod)
			r.Tick(r.clock)
			for i := len(r.disks) - 1; i >= 0; i-- {
				r.obey(r.disks[i], r.call(r.disks[i]))
			}
		}
	}
	r.wantTwoRacks(released)
	r.disks[0].silent = true
	r.elect()
	r.pass(3*tracker.SilentAfter + time.Second)
	r.disks[0].wipe()
	r.drain(1, 3)
	r.drain(1, 3)
	if counts := r.blocks(1)[0].Counts; counts.Rejected != 60 {
		t.Errorf("the block has %+v, and the result is on the stores %v", counts, r.holders(released))
	}
}
