package ledger

import (
	"math"
	"testing"

	"valmont.example/kestrel/internal/format/ids"
)

func TestAnOpenRangeFitsTheAPIsSignedIntegers(t *testing.T) {
	r := newGateRig(t, waitForever)
	given := r.give("a", 1, ids.Range{})
	r.give("b", 1, given.Blocks) // a client may send it back
	ranges, err := r.PayloadRanges(1)
	if r.must(err); given.Blocks.End != math.MaxInt64 || len(ranges) != 1 || ranges[0].Blocks != given.Blocks {
		t.Errorf("the replies have %v and %+v", given.Blocks, ranges)
	}
}
