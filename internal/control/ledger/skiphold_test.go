package ledger

import (
	"slices"
	"testing"

	"valmont.example/kestrel/internal/format/ids"
)

func TestASkipOfRunNumbersHandsOnWhatWasOrderedForComingRuns(t *testing.T) {
	r := newGateRig(t, waitForever)
	r.give("a", 2, ids.Range{})
	r.must(r.HoldRun("op", 2, true, r.clock))
	r.must(r.HoldRun("op", 4, true, r.clock))
	r.history.SkipTo(4, "a test says so")
	table := r.gates.Payloads.Table
	if held := r.gates.Order.HeldRuns; !slices.Equal(held, []ids.Run{4, 6}) || len(table.InRun(table.Names()[0], 4)) == 0 {
		t.Errorf("runs %v are held, and the payloads are %v", held, table)
	}
}
