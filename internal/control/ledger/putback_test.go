package ledger

import (
	"testing"

	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/harness/openbug"
)

// The stores keep their mirrors, so the ledger takes the released result for a late attempt.
func TestAWholeResultThatIsSoonPutBackOnOldDisksIsNotDeleted(t *testing.T) {
	r, released, _ := onOldDisks(t, parcel.ProvisionalDead)
	for _, d := range []*disk{r.disks[0], r.disks[2]} {
		d.files[released] = &file{parts: span(0, 60)}
		d.restart()
	}
	r.drain(1, 3)
	r.drain(1, 3)
	openbug.Expect(t, r.blocks(1)[0].Counts.Rejected != 60 && len(r.holders(released)) == 0,
		"a result that old disks in two racks had lacked is deleted if it is put back on them within a minute of its dead time")
}
