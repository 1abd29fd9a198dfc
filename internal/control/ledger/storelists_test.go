package ledger

import (
	"slices"
	"testing"
	"time"

	"valmont.example/kestrel/internal/control/ledger/tracker"
	"valmont.example/kestrel/internal/proto/nodeapi"
)

// afterTwoDeaths has run 2 begin after stores in two racks have died, one at a time, and their data has been repaired.
func afterTwoDeaths(t *testing.T, die func(*disk)) *rig {
	r := newRig(t, 2)
	r.finish()
	for _, d := range r.disks[:2] {
		die(d)
		r.pass(4 * tracker.SilentAfter)
	}
	r.start("two")
	r.pass(time.Second)
	return r
}

// secondFillEnds has the readouts end run 2, and reports whether the ledger ends it too.
func (r *rig) secondFillEnds() bool {
	_, err := r.ReportBlocks(nodeapi.BlockReport{Fill: 2, Ended: true}, r.clock)
	r.must(err)
	r.pass(3 * tracker.SilentAfter)
	return r.fills.Get(2).Drained()
}

func TestAFillDoesNotWaitForStoresThatDiedBeforeIt(t *testing.T) {
	for name, die := range map[string]func(*disk){
		"silent": func(d *disk) { d.silent = true },
		"faulty": func(d *disk) { d.setFaulty(true); d.unsealed = true },
	} {
		t.Run(name, func(t *testing.T) {
			r := afterTwoDeaths(t, die)
			if stores := r.Orders().Stores; len(stores) != 4 || slices.Contains(stores, r.disks[0].node) {
				t.Errorf("builders are told of %v", stores)
			}
			r.elect()
			r.pass(4 * tracker.SilentAfter)
			if status := r.Status(r.clock); !status.Storage.Sound(0) || len(status.Backlog.Awaited) > 0 {
				t.Errorf("a new leader awaits %v, and storage is %+v", status.Backlog.Awaited, status.Storage)
			}
			if !r.secondFillEnds() {
				t.Errorf("the fill waits for %v", r.Status(r.clock).Backlog.Awaited)
			}
		})
	}
}

func TestAFillWaitsForStoresThatHaveJoinedItsList(t *testing.T) {
	r := afterTwoDeaths(t, func(d *disk) { d.silent = true })
	r.disks[0].restart()
	r.disks[1].restart()
	r.call(r.disks[0])
	if orders := r.OrdersFor(0); orders != nil && slices.Contains(orders.Stores, r.disks[0].node) {
		t.Error("builders are told of the store before its return is mirrored")
	}
	r.pass(time.Second)
	if stores := r.OrdersFor(0).Stores; len(stores) != 6 {
		t.Errorf("builders are told only of %v", stores)
	}
	r.silence(0, 1)
	if r.secondFillEnds() {
		t.Error("the fill ends without two stores that may have its results")
	}
}
