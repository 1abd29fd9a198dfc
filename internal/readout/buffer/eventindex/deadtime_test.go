package eventindex

import (
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/ids"
)

const tickNs = int64(10 * time.Millisecond)

func emptyIndex() *Index {
	ix := New(Marks{Block: time.Second}, nil, Hooks{Unspill: func(Place) {}, Residence: func(time.Duration, uint64) {}})
	ix.Depth = 2 * time.Second
	return ix
}

// Each tick brings 100 events. The first 20 are spilled unless the spill rests, some of those are
// given up with all that is not built, and the builders take the last ones.
func TestASpillRestsOnlyWhileItIsWastedAndSlicesGetThrough(t *testing.T) {
	for name, c := range map[string]struct {
		wasted, built uint64
		least, most   int // ticks at rest, of 2,000
	}{
		"mostly given up":           {18, 50, 1990, 1999},
		"mostly kept":               {5, 50, 0, 0},
		"nothing else gets through": {18, 0, 0, 0},
	} {
		ix, rested := emptyIndex(), 0
		const ticks = 2000
		for tick := range int64(ticks) {
			first, now := 100*uint64(tick), tick*tickNs
			if r := (ids.Range{First: first, End: first + 20}); ix.SpillRests(now) {
				rested++
			} else {
				ix.Add(&Batch{Range: r})
				ix.Spilled(r, Place{File: 1}, now)
			}
			ix.GiveUp(ids.Of(ids.Range{First: first + 20 - c.wasted, End: first + 100 - c.built}), now)
			ix.Release(ids.Of(ids.Range{First: first + 100 - c.built, End: first + 100}), now)
		}
		if rested < c.least || rested > c.most {
			t.Errorf("%s: it rested for %d ticks", name, rested)
		}
		if ix.SpillRests((ticks + 50) * tickNs) {
			t.Errorf("%s: it still rests after the dead time", name)
		}
	}
}

func TestOverflowIsGivenUpOnlyDuringDeadTime(t *testing.T) {
	named, lost := ids.Of(ids.Range{End: 10}), ids.Range{First: 200, End: 204}
	for after, want := range map[int64]bool{-100: false, -10: true, 10: true, 100: false} {
		ix := emptyIndex()
		if after < 0 {
			ix.Overflowed(lost, (200+after)*tickNs)
		}
		dead := ix.GiveUp(named, 200*tickNs)
		if after > 0 {
			ix.Overflowed(lost, (200+after)*tickNs)
		}
		if ix.GivenUp.Covers(lost) != want || ix.Overflow.Covers(lost) == want || dead != named.Len() {
			t.Errorf("%d ticks after the word, %v is given up and %v overflowed", after, ix.GivenUp, ix.Overflow)
		}
	}
}
