package dispatch

import (
	"time"

	"valmont.example/kestrel/internal/format/ids"
)

// giveUpOldest is the ladder's last step. It names the oldest events in memory as dead time
// before any readout overflows, so that all lose the same ones. An attempt that has them already may still win.
func (d *Dispatcher) giveUpOldest(now time.Duration) {
	if over := d.planner.Overflow(now); !over.Empty() {
		d.giveUp(now, ids.Set{over})
		d.urgent = true
	}
}

func (d *Dispatcher) giveUp(now time.Duration, s ids.Set) {
	for _, r := range s.Minus(d.released).Minus(d.givenUp) {
		d.givenUp.Add(r)
		queued := append(d.fresh.Within(r), d.again.Within(r)...)
		d.dequeue(r)
		d.dead.AddSet(queued)
		d.note(now)
	}
}

// GivenUp is a copy of the set of IDs that are named as dead time, and have no durable record yet.
func (d *Dispatcher) GivenUp() ids.Set { return d.givenUp.Clone() }
