package dispatch

import (
	"testing"
	"time"
)

func TestARecoveredReadoutIsNotHeldToTheWaitsOfAQuieterNetwork(t *testing.T) {
	t.Parallel()
	r := newRig(large(0).with(portBound))
	unevenly := func(d time.Duration) {
		for end := r.now + d; r.now < end; r.run(100 * ms) {
			r.ports[slowMachine].delay = time.Duration((0.5 + r.random.Float64()) * float64(45*ms))
		}
	}
	r.setPorts(1.6)
	r.run(3 * s)
	r.ports[slowMachine].speed, r.spillCost = 0.33, 0
	r.run(react)
	if unevenly(2 * s); len(r.FetchedLast()) == 0 {
		t.Fatal("the slow readout is not fetched last")
	}
	r.ports[slowMachine].speed = 1.6
	if unevenly(10 * s); len(r.FetchedLast()) > 0 || r.dropped+r.lost() > 0 {
		t.Errorf("10 s after its recovery: %v", r)
	}
}
