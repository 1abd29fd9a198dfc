package ledger

import (
	"testing"
	"time"
)

// A readout went past the end of a finished fill, and its results were released. One of their stores is then lost.
func TestTheAllClearCoversResultsPastTheEndOfAFinishedFill(t *testing.T) {
	r := finishedAt(t, 200)
	r.pass(10 * time.Second)
	r.disks[0].wipe()
	r.disks[1].unsealed = true
	r.pass(5 * time.Second)
	allClear := func() bool { return r.Status(r.clock).Storage.UnderReplicated == 0 }
	if allClear() {
		t.Fatal("the all-clear comes while the other copy is in an open segment")
	}
	if storage := r.Status(r.clock).Storage; storage.KnownShort() != 0 {
		t.Errorf("no known segment lacks a copy, and the status has %+v", storage)
	}
	r.disks[1].unsealed = false
	late := r.park(span(200, 230), 1)
	for range 100 {
		if r.pass(TickPeriod); allClear() {
			r.wantTwoRacks(late)
			return
		}
	}
	t.Error("the all-clear never comes")
}
