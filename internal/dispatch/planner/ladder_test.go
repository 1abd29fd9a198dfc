package planner

import (
	"testing"
	"time"

	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/wire"
)

// A starved machine can be short of time for its messages, which the estimate for fetching it last leaves out.
func TestResultsOutweighAnEstimateBeforeTheMemoryRunsOut(t *testing.T) {
	for filled, sheds := range map[float64]bool{0.4: false, 0.7: true} {
		pl := busyLargeSite()
		pl.Follow(wire.MenuCosts{Levels: []wire.LevelCost{{Examined: 1, Fetched: 1}, {Fetched: startShare}}})
		c, room := &pl.capacity, pl.rate*pl.timing.Buffer.Seconds()
		c.limits = []limit{{resource: resource{model.ReadoutResource, 7}, perS: 1.5 * pl.rate}}
		c.resuming, c.recent = false, sums{elapsed: 1, done: wholeEvent.times(pl.rate / 2)}
		g := gauges{room: room, inMemory: filled * room, unfinished: filled * room, rate: pl.rate, moved: time.Minute}
		pl.floor.follow(pl.timing, time.Minute, tickEvery, g, len(pl.ladder.levels))
		pl.climb(time.Minute, tickEvery, backlog{unfinished: filled * room, queued: filled * room / 2, reach: filled * room, room: room})
		if pl.Ladder().Early != sheds {
			t.Errorf("half of the beam gets through, the memory is %v full, and the rung is %+v", filled, pl.Ladder())
		}
	}
}
