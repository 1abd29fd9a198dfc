package planner

import (
	"testing"

	"valmont.example/kestrel/internal/proto/wire"
)

// Slices of the top level overtake the whole ones that a narrow port still owes, so few events are unfinished though those are old.
func TestOldWholeSlicesAreTakenBackThoughLaterOnesHaveEnded(t *testing.T) {
	for reach, recalled := range map[float64]bool{1000: false, 1300: true} {
		pl := forReadouts(6)
		pl.Follow(wire.MenuCosts{Levels: []wire.LevelCost{{Examined: 1, Fetched: 1}, {Fetched: startShare}}})
		pl.ladder.at, pl.rate = firstEarlyStep+1, 1000
		pl.capacity.measured, pl.capacity.recent = true, sums{elapsed: 1, done: wholeEvent.times(400)}
		pl.floor.read, pl.floor.earlier = gauges{room: 2000, inMemory: 900, unfinished: 900, reach: reach, rate: 1000}, 900
		if got := pl.MayRecall() && pl.Outlast(300); got != recalled {
			t.Errorf("with the oldest at %v of 2,000 events, they are taken back: %v", reach, got)
		}
	}
}
