package dispatch

import (
	"testing"
	"time"
)

// A readout that is cut off while the site spills has last said that its memory is over half full.
func TestAReadoutsLastWordBeforeItFellSilentCausesNoDeadTime(t *testing.T) {
	for name, c := range map[string]struct{ age, blocked time.Duration }{
		"its spill kept up":          {1100 * ms, s},
		"its spill was catching up":  {1400 * ms, s},
		"only the dispatcher is cut": {1100 * ms, 0},
	} {
		b := newBench(0)
		b.config.SpillBytes = 1 << 40
		var last Load
		for ; b.now < 3900*ms; b.run(TickEvery) {
			fresh := Load{Oldest: uint64(max(b.now-c.age, 0) / ms), Age: min(c.age, b.now), SpillFill: 0.1}
			if fresh.MemoryFill = fresh.Age.Seconds() / 2; b.now <= 3*s {
				last = fresh
			}
			b.capacity.blocked = c.blocked
			b.Load(b.now, 0, last)
			b.Load(b.now, 1, fresh)
		}
		if lost := b.GivenUp(); len(lost) > 0 {
			t.Errorf("%s: %v are dead time", name, lost)
		}
	}
}
