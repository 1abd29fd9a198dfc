package ledger

import (
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/harness/openbug"
	"valmont.example/kestrel/internal/proto/userapi"
)

func TestAWholeResultThatOldDisksHidBeatsALesserVerdict(t *testing.T) {
	r, _, back := onOldDisks(t, parcel.ProvisionalIncomplete)
	lesser := r.blocks(1)[0].Archive.Segment
	back()
	openbug.Expect(t, r.blocks(1)[0].Archive.Segment == lesser,
		"if two racks come back with old disks that lack only results of which the ledger had not heard, a verdict that lacks boards stands")
}

func TestARecoveryThatLosesDataUsesNoRunsNumberAgain(t *testing.T) {
	r := newRig(t, 2)
	r.finish()
	r.silence(0, 3)
	lost := r.start("two")
	r.pass(time.Second)
	for _, d := range r.disks {
		d.silent = d.node.Rack != 0
	}
	r.restore(nil)
	_, err := r.tryRecover(userapi.Recover{LoseData: true})
	r.must(err)
	r.pass(time.Second)
	openbug.Expect(t, r.fills.nextNumber() == lost.Number.FirstRun(), "a run of which no answering node knows loses its number to the next")
}
