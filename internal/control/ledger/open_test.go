package ledger

import (
	"testing"

	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/harness/openbug"
)

func TestAWholeResultThatOldDisksHidBeatsALesserVerdict(t *testing.T) {
	r, _, back := onOldDisks(t, parcel.ProvisionalIncomplete)
	lesser := r.blocks(1)[0].Archive.Segment
	back()
	openbug.Expect(t, r.blocks(1)[0].Archive.Segment == lesser,
		"if two racks come back with old disks that lack only results of which the ledger had not heard, a verdict that lacks boards stands")
}
