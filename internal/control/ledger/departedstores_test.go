package ledger

import (
	"testing"
	"time"

	"valmont.example/kestrel/internal/harness/openbug"
	"valmont.example/kestrel/internal/proto/model"
)

// A rack can be spared only while no store of another may have lost parcels. A store that has left never stops counting so.
func TestOpenBugAfterARetirementOneDeadStoreHoldsUpTheFill(t *testing.T) {
	waits := map[bool]bool{}
	for _, retired := range []bool{false, true} {
		r := newRig(t, 2)
		r.cut(1, false)
		if retired {
			r.stand("store-3", model.Retired)
		}
		r.withFarm(time.Minute, 0, 1)
		r.silence(1)
		r.withFarm(time.Minute, 0, 1)
		r.park(provisional(span(0, blockIDs)), 0, 2)
		r.withFarm(time.Minute, 0, 1)
		waits[retired] = r.Status(r.clock).Backlog.Offers > 0
	}
	if waits[false] {
		t.Fatal("the verdicts wait even with no retirement")
	}
	openbug.Expect(t, waits[true], "after a store has been retired in a fill, verdicts that lack boards wait for one dead store")
}
