package dispatch

import "time"

// apart is the factor by which two amounts of work in flight must differ for their waits to be compared.
const apart = 1.25

// waits tells a delay at a readout from a queue. A queue's wait grows with the work in flight, and a delay's does not.
type waits struct {
	recent, earlier waitSample
	// fixed is the wait that would be left with nothing in flight.
	fixed time.Duration
}

// waitSample is the mean wait of some attempts, and the work that was in flight when they were given, in whole events.
type waitSample struct {
	wait  time.Duration
	ahead float64
}

// learn takes an attempt that has ended. A wrong estimate changes the work in flight, which soon corrects it.
func (w *waits) learn(s waitSample) {
	w.recent = waitSample{smooth(w.recent.wait, s.wait), smooth(w.recent.ahead, s.ahead)}
	if a, b := w.earlier, w.recent; b.ahead > apart*a.ahead || a.ahead > apart*b.ahead {
		perEvent := float64(b.wait-a.wait) / (b.ahead - a.ahead)
		w.fixed, w.earlier = max(min(b.wait-time.Duration(perEvent*b.ahead), a.wait), 0), b
	}
	w.fixed = min(w.fixed, w.recent.wait)
}

// delay is the part of the attempts' wait for a readout that holding work back would not shorten.
func (d *Dispatcher) delay() time.Duration {
	if m := &d.capacity.machines; m.all[m.slowest].queues() {
		return 0
	}
	return d.waits.fixed
}
