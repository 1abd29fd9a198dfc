package ledger

import (
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/harness/openbug"
	"valmont.example/kestrel/internal/proto/api"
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
	_, err := r.tryRecover(api.Recover{LoseData: true})
	r.must(err)
	r.pass(time.Second)
	openbug.Expect(t, r.fills.nextNumber() == lost.Number, "a run of which no answering node knows loses its number to the next")
}

// A builder had IDs past the readouts' end, and found no room for them until the run had finished.
func TestALateAttemptPastTheReadoutsEndChangesNoClosedBlock(t *testing.T) {
	r := newRig(t, 2)
	r.park(append(span(0, 250), span(280, 300)...), 0, 1)
	r.report(api.BlockReport{Ended: true, Total: 2, Front: api.Front{NextID: 200}, Blocks: []api.BlockCut{{End: 100}, {Block: 1, First: 100, End: 200}}})
	r.drainLate()
	before := r.blocks(1)[2].State
	r.park(span(250, 280), 0, 1)
	r.drainLate()
	openbug.Expect(t, before == api.Damaged && r.blocks(1)[2].State != before, "a damaged block opens again, although no result had lost a copy")
}
