package stuck_test

import (
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/ids"
)

func TestAFewNoiseHitsDoNotMakeADeadBoardAQuietOne(t *testing.T) {
	for _, noise := range [][]time.Duration{{14, 16}, {14, 15, 17, 20}, {14, 20, 30, 45, 60, 80, 100}} {
		r := newRig(t, second, 1, 1, 1, 1)
		r.faulty = func(board int, at time.Duration) bool {
			for _, hit := range noise {
				if at >= hit*second+8*tick && at < hit*second+10*tick {
					return false
				}
			}
			return board == 2 && at >= 8500*time.Millisecond
		}
		r.ends(120 * second)
		r.wantBad(2, ids.Range{First: 8, End: 120}, 0)
		r.wantNeverGood(ids.Range{First: 9, End: 120})
	}
}

func TestABoardThatComesBackQuieterIsLearntAfresh(t *testing.T) {
	r := newRig(t, second, 1, 1, 1, 1)
	r.until(10 * second)
	r.occupancy[2] = 0.02
	r.ends(200 * second)
	for block := range uint64(200) {
		if good := r.everGood.Has(block); !good && block > 60 {
			t.Fatalf("block %d is not good, and the flags are %v", block, r.flags.Bad)
		}
	}
	t.Log(r.flags.Bad)
}
