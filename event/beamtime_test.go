package event

import (
	"math"
	"slices"
	"testing"
)

func TestBoardsOutOfStepAreOutvotedHoweverTheyAreCabled(t *testing.T) {
	const silent = -1
	for name, c := range map[string]struct {
		times []int64
		odd   []uint16
	}{
		"in step":             {[]int64{7, 7, 7, 7, 7, 7}, nil},
		"at the run's start":  {[]int64{0, 0, 0, 0, 0, 0}, nil},
		"the first":           {[]int64{8, 7, 7, 7, 7, 7}, []uint16{0}},
		"the last":            {[]int64{7, 7, 7, 7, 7, 0}, []uint16{5}},
		"in the high word":    {[]int64{7, 7 + 1<<32, 7, 7, 7, 7}, []uint16{1}},
		"two alike":           {[]int64{8, 8, 6, 6, 8, 8}, []uint16{2, 3}},
		"no majority":         {[]int64{1, 2, 9, 9, 9, 3}, []uint16{0, 1, 5}},
		"a tie":               {[]int64{8, 8, 8, 7, 7, 7}, []uint16{0, 1, 2}},
		"beside a silent one": {[]int64{7, silent, 8, 7, 7, 7}, []uint16{2}},
		"only a silent one":   {[]int64{7, silent, 7, 7, 7, 7}, nil},
		"the least time":      {[]int64{math.MinInt64, 7, 7, 7, 7, 7}, []uint16{0}},
	} {
		for _, each := range []int{1, 2, 3, 6} {
			var clock Clock
			e := Event{Offsets: make([]uint32, len(c.times))}
			for first := 0; first < len(c.times); first += each {
				from := len(e.Data)
				for board := first; board < first+each; board++ {
					if c.times[board] != silent {
						e.Data = AppendFragment(e.Data, uint16(board), testRun, testID, c.times[board], []byte("hits"))
					}
				}
				checkKernels(t, e.Data, from, first, each)
				clock.Index(e.Data, from, len(e.Data), testRun, testID, first, e.Offsets[first:][:each])
			}
			odd := e.Outvote()
			if !slices.Equal(odd, c.odd) || clock.Agrees() != (odd == nil) {
				t.Errorf("%s, %d boards to a readout: outvoted %v, and the clock agrees: %v", name, each, odd, clock.Agrees())
			}
			for board, beamNs := range c.times {
				if (e.Fragment(board) != nil) != (beamNs == e.BeamTime()) {
					t.Errorf("%s: board %d at %d ns in an event at %d ns", name, board, beamNs, e.BeamTime())
				}
			}
		}
	}
}
