package host

import (
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/ids"
)

func TestOnlyTheEventsOnAFormerHolderWaitForIt(t *testing.T) {
	r := newRig(t, 3)
	r.startRun()
	left := ids.Range{First: firstID + 1000, End: firstID + 2500}
	r.machines[1].elsewhere = ids.Of(left)
	r.run(5 * time.Second)
	if built := r.ids(1, all); built.Overlaps(left) || !built.Covers(ids.Range{First: left.End, End: firstID + 4500}) {
		t.Fatalf("%v are built while %v are elsewhere", built, left)
	}
	r.stopRun()
	r.run(40 * time.Second)
	if run := r.ledger.Runs()[0]; run.Ended || !run.ForRunControl().Ended {
		t.Fatalf("40 s after the stop, the run is %+v", run)
	}
	r.machines[1].elsewhere = nil
	r.finish(1)
	r.wantAllWhole(1)
}
