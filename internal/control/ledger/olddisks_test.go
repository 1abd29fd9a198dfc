package ledger

import (
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/format/segment"
)

// onOldDisks closes block 0 with verdicts of a grade, while old disks hide the released result on its first 60 IDs.
func onOldDisks(t *testing.T, grade parcel.Grade) (r *rig, released segment.ID, back func()) {
	r = newRig(t, 2)
	r.cut(1, true)
	released = r.park(span(0, 60), 0, 2) // the ledger never hears of it
	hidden := r.disks[0].files[released]
	for _, d := range []*disk{r.disks[0], r.disks[2]} {
		delete(d.files, released)
		d.restart()
	}
	r.park(graded(grade, span(0, 100)), 1, 3)
	r.drain(1, 3)
	r.drain(1, 3)
	return r, released, func() {
		for _, d := range []*disk{r.disks[0], r.disks[2]} {
			d.files[released] = &file{parts: hidden.parts}
			d.restart()
		}
		r.drain(1, 3)
		r.drain(1, 3)
	}
}

func TestAWholeResultReturnsToOldDisksThatShowedNoLoss(t *testing.T) {
	r, _, back := onOldDisks(t, parcel.ProvisionalDead)
	r.elect()
	back()
	if counts := r.blocks(1)[0].Counts; counts.Rejected != 60 || counts.DeadTime != 40 {
		t.Errorf("the block has %+v", counts)
	}
	r.wantInHistory("block reopened", "block 0")
}

func TestAStoreThatRestartsTakesWritesWithoutAnotherWordFromControl(t *testing.T) {
	for name, begin := range map[string]func() *rig{
		"old disks": func() *rig { r, _, _ := onOldDisks(t, parcel.ProvisionalDead); return r },
		"in doubt":  func() *rig { r, _ := inDoubt(t, "not mounted", parcel.ProvisionalDead); return r },
	} {
		r := begin()
		r.pass(2 * time.Minute)
		r.disks[0].restart()
		for range 10 {
			orders := r.call(r.disks[0])
			if r.obey(r.disks[0], orders); orders.Retired || len(r.Orders().Stores) != len(r.disks) {
				t.Fatalf("%s: the store is told to refuse writes: %v; writers are told of %v", name, orders.Retired, r.Orders().Stores)
			}
		}
	}
}
