package ledger

import (
	"slices"
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/proto/model"
)

func TestNewDisksOfRetiredStoresCastNoDoubt(t *testing.T) {
	r := newRig(t, 1)
	r.cut(1, false)
	retired := []*disk{r.disks[0], r.disks[2]}
	writtenTo := func(d *disk) bool { return slices.Contains(r.Orders().Stores, d.node) }
	for _, d := range retired {
		r.stand(d.node.Name(), model.Retired)
	}
	r.writeOn(10*time.Second, 1, 3)
	for _, d := range retired {
		d.silent = true
	}
	r.writeOn(10*time.Second, 1, 3)
	for _, d := range retired {
		if r.stand(d.node.Name(), model.Present); writtenTo(d) {
			t.Errorf("writers are told of %s, though the ledger counts on its holding nothing", d.node.Name())
		}
	}
	r.elect()
	for _, d := range retired {
		d.wipe()
	}
	only := r.park(graded(parcel.ProvisionalIncomplete, span(0, 100)), 1, 3)
	r.writeOn(2*time.Second, 1, 3)
	r.wantWinners(0, only)
	if !writtenTo(retired[0]) || r.call(retired[0]).Emptied {
		t.Error("the store is not back in use")
	}
}

func TestAnEmptiedStoreThatStillRunsIsTakenBack(t *testing.T) {
	r := newRig(t, 1)
	r.stand("store-0", model.Retired)
	if r.writeOn(10*time.Second, 1, 3); !r.emptied(0) {
		t.Fatal("the store was not emptied")
	}
	r.stand("store-0", model.Present)
	if orders := r.call(r.disks[0]); orders.Emptied || orders.Retired || !slices.Contains(r.Orders().Stores, r.disks[0].node) {
		t.Errorf("it has the orders %+v, and writers are told of %v", orders, r.Orders().Stores)
	}
}

func TestNewDisksOfLongDeadStoresCastNoDoubt(t *testing.T) {
	r := newRig(t, 1)
	r.cut(1, false)
	dead := []*disk{r.disks[0], r.disks[2]}
	for _, d := range dead {
		d.silent = true
		r.writeOn(10*time.Second, 1, 3)
		r.stand(d.node.Name(), model.Absent)
		r.writeOn(10*time.Second, 1, 3)
	}
	for _, d := range dead {
		r.stand(d.node.Name(), model.Present)
		d.wipe()
	}
	only := r.park(graded(parcel.ProvisionalIncomplete, span(0, 100)), 1, 3)
	r.writeOn(2*time.Second, 1, 3)
	r.wantWinners(0, only)
	if !slices.Contains(r.Orders().Stores, dead[0].node) {
		t.Error("the store is not back in use")
	}
}

func TestAnEmptiedStoreDoesNotMakeOneRacksLossWaitForAPerson(t *testing.T) {
	r := newRig(t, 1)
	r.stand("store-0", model.Retired)
	r.writeOn(10*time.Second, 1, 3)
	r.disks[0].silent = true
	r.writeOn(10*time.Second, 1, 3)
	r.disks[2].silent, r.disks[5].silent = true, true
	r.elect()
	r.writeOn(30*time.Second, 1, 3)
	r.wantAllClear(true, "after the loss of rack 2")
}
