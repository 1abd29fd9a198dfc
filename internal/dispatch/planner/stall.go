package planner

import (
	"slices"

	"valmont.example/kestrel/internal/proto/model"
)

// ridesOut reports whether the site waits for a machine whose boards every event needs, and the floor has not yet had to rise.
// A prescale saves such a machine only messages, and most of its stalls end before the memory does. So the estimates
// leave it to the memory (journal/riding-out-a-stall.md). A step that is in use is not left for that reason.
func (pl *Planner) ridesOut() bool {
	c, event := &pl.capacity, pl.adjusted(step{}).work(pl.ladder.levels)
	longest := c.time(event)
	return pl.floor.rises == 0 && pl.ladder.at == 0 && slices.ContainsFunc(c.limits, func(l limit) bool {
		m := &c.machines.all[l.machine]
		return l.kind == model.ReadoutResource && m.dedicated && m.start > 0.5 && c.seconds(l, event) >= longest
	})
}
