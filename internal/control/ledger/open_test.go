package ledger

import (
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/harness/openbug"
)

func TestAWholeResultReturnsToOldDisksThatShowedNoLoss(t *testing.T) {
	r := newRig(t, 2)
	r.cut(1, true)
	released := r.park(span(0, 60), 0, 2) // the ledger never hears of it
	hidden := r.disks[0].files[released]
	for _, d := range []*disk{r.disks[0], r.disks[2]} {
		delete(d.files, released)
		d.restart()
	}
	r.park(provisional(span(0, 100)), 1, 3)
	r.drain(1, 3)
	r.drain(1, 3)
	for _, d := range []*disk{r.disks[0], r.disks[2]} {
		d.files[released] = &file{parts: hidden.parts}
		d.restart()
	}
	r.drain(1, 3)
	r.drain(1, 3)
	openbug.Expect(t, r.blocks(1)[0].Counts.Rejected != 60 && len(r.holders(released)) == 0,
		"if two racks come back with old disks that lack only results of which the ledger had not heard, dead time is final")
}

func TestAWholeResultThatReturnsBeatsAMaskThatReachedBack(t *testing.T) {
	r, back := inDoubt(t, "not mounted", parcel.ProvisionalMasked)
	masked := r.blocks(1)[0].Archive.Segment
	back()
	r.drain(1, 3)
	r.drain(1, 3)
	openbug.Expect(t, r.blocks(1)[0].Archive.Segment == masked, "a verdict under a mask that reached back stands when two lost stores return with the whole result")
}

// Control's database has a sum that shows a missing record, but that of an earlier release has none.
func TestAParcelWhoseRecordHasVanishedIsNotDeleted(t *testing.T) {
	r := newRig(t, 2)
	r.cut(1, false)
	parked := r.park(span(0, 100), 0, 1)
	r.pass(time.Second)
	delete(r.stored, segmentKey(parked))
	r.elect()
	r.pass(2 * time.Second)
	openbug.Expect(t, len(r.holders(parked)) == 0, "parked events are deleted if their record had vanished from the database of an earlier release before the upgrade")
}
