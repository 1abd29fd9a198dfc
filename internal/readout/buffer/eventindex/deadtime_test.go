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
