package timeline

import (
	"slices"
	"sync"
	"time"

	"valmont.example/kestrel/internal/proto/model"
)

// ClockSteps is a control member's memory of how its wall clock has been set. If the member comes to lead a fill whose
// readouts have all rebooted, nobody else may know of a step. Its zero value is ready for concurrent use.
type ClockSteps struct {
	mu     sync.Mutex
	spells []clockSpell
	// steady means that the clock has not been set since orders last came. newestStart is the start of their newest fill.
	steady      bool
	newestStart time.Time
	// originAtStart is the clock's origin when that fill was ordered, or zero if this member did not see that happen.
	originAtStart time.Time
}

// clockSpell is the wall times that were seen between two steps.
type clockSpell struct {
	from, until time.Time
	origin      time.Time // the wall time less the uptime
}

// Note takes a reading of the wall clock, and of a clock that is never set.
func (c *ClockSteps) Note(wall time.Time, uptime time.Duration) {
	const mostSpells = 64
	c.mu.Lock()
	defer c.mu.Unlock()
	wall = wall.Round(0)
	spell, n := clockSpell{wall, wall, wall.Add(-uptime)}, len(c.spells)
	if n > 0 && spell.origin.Sub(c.spells[n-1].origin).Abs() <= model.ClockTolerance {
		n--
		spell.from = c.spells[n].from
	} else {
		c.steady = false
	}
	c.spells = append(c.spells[max(n+1-mostSpells, 0):n], spell)
}

// NoteOrders is called with each version of the orders, just after Note. If a new fill's start is just ahead by a clock
// that has not been set lately, the clock agrees with the one that dated the fill. This member then keeps the fill's time.
func (c *ClockSteps) NoteOrders(orders *model.Orders) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if f := orders.Fill; f != nil && !f.Start.Equal(c.newestStart) {
		present := c.spells[len(c.spells)-1]
		c.newestStart, c.originAtStart = f.Start, time.Time{}
		if c.steady && f.JustOrdered(present.until) {
			c.originAtStart = present.origin
		}
	}
	c.steady = true
}

// setBackSinceOrder is how far the clock has been set back since a fill was ordered, if this member keeps that fill's
// time. It is negative after a step forward.
func (c *ClockSteps) setBackSinceOrder(start time.Time) (back time.Duration, kept bool) {
	if c == nil {
		return 0, false
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.originAtStart.IsZero() || !start.Equal(c.newestStart) {
		return 0, false
	}
	return c.originAtStart.Sub(c.spells[len(c.spells)-1].origin), true
}

// setBackSince is how far the clock has been set back since it first showed a time. It is 0 if that time was not seen.
func (c *ClockSteps) setBackSince(wall time.Time) time.Duration {
	if c == nil {
		return 0
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	at := slices.IndexFunc(c.spells, func(s clockSpell) bool { return !wall.Before(s.from) && !wall.After(s.until) })
	if at < 0 {
		return 0
	}
	return c.spells[at].origin.Sub(c.spells[len(c.spells)-1].origin)
}

// RecallSteps lets commands allow for each open fill's start as this member's clock gave it at the time.
func (fs *Fills) RecallSteps(steps *ClockSteps) {
	for _, f := range fs.Open() {
		if back, kept := steps.setBackSinceOrder(f.Start); kept {
			f.Evidence.keptStart = f.Started.Add(-back)
			f.Evidence.allowStart(f.Evidence.keptStart)
		} else if back := steps.setBackSince(f.Start); back > 0 {
			f.Evidence.allowStart(f.Started.Add(-back))
		}
	}
}
