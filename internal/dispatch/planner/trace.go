package planner

import (
	"fmt"
	"math"
)

// Trace is what the planner believes at its last tick, as keys and values for a log.
func (pl *Planner) Trace() []any {
	c, f, b, g := &pl.capacity, &pl.flow, pl.backlog(pl.ticked), pl.gauges()
	limits := ""
	for _, l := range c.limits {
		limits += fmt.Sprintf("%v:%.2f,", l.resource, c.seconds(l, wholeEvent.times(pl.rate)))
	}
	return []any{
		"rate", math.Round(pl.rate), "delivered", math.Round(c.eventsPerS()), "builders", math.Round(c.builders), "flying", pl.flying,
		"unfinished", b.unfinished, "queued", b.queued, "reach", b.reach, "room", pl.HasRoom(pl.ticked, false),
		"typical_ms", f.typical.Milliseconds(), "waited_ms", f.waited.Milliseconds(), "writing_ms", f.writing.Milliseconds(),
		"short", pl.ladder.short, "step", pl.ladder.at, "floor", pl.floor.height, "taken", math.Round(100*g.inMemory/g.room) / 100,
		"boards_last", pl.ladder.last.Len(), "queueing", pl.Queueing(), "limits", limits,
		"processor", math.Round(100*pl.memory.busy) / 100,
	}
}
