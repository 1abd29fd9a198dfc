package planner

import (
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/ids"
)

// A readout that is cut off while the site spills has last said that its memory is over half full.
func TestAReadoutsLastWordBeforeItFellSilentCausesNoDeadTime(t *testing.T) {
	for name, c := range map[string]struct{ age, blocked time.Duration }{
		"its spill kept up":          {1100 * ms, s},
		"its spill was catching up":  {1400 * ms, s},
		"only the dispatcher is cut": {1100 * ms, 0},
	} {
		b, run := forReadouts(8), &idleRun{}
		b.config.SpillBytes, b.run = 1<<40, run
		var last Load
		var lost ids.Set
		for now := 0 * ms; now < 3900*ms; now += tickEvery {
			run.head = uint64(now / ms)
			fresh := Load{Oldest: uint64(max(now-c.age, 0) / ms), Age: min(c.age, now), SpillFill: 0.1}
			if fresh.MemoryFill = fresh.Age.Seconds() / 2; now <= 3*s {
				last = fresh
			}
			b.capacity.blocked = c.blocked
			b.Load(now, 0, last)
			b.Load(now, 1, fresh)
			lost.Add(b.Overflow(now))
			b.Tick(now, tickEvery, 0, 0)
		}
		if len(lost) > 0 {
			t.Errorf("%s: %v are dead time", name, lost)
		}
	}
}
