package dispatch

import (
	"testing"
	"time"

	"valmont.example/kestrel/internal/proto/wire"
)

// returningFarm fills the spill with the farm away, and brings back far more farm than the readout can serve.
// It returns the longest that a slice of the live beam then waited for the readout.
func returningFarm(readout float64) (m *rig, waited time.Duration) {
	m = newRig(small(72, len(charmPrescales), 20, 10))
	m.ports[0].speed = readout
	m.run(3 * s)
	m.farm = 0
	m.run(5 * s)
	m.farm = 20
	for m.run(3 * s); m.now < 20*s; m.run(10 * ms) {
		for _, j := range m.jobs() {
			if j.Age < m.timing.Live && j.stage == wire.Fetching {
				waited = max(waited, m.now-j.since)
			}
		}
	}
	return m, waited
}

// The dispatcher's calls share that queue, and its successor takes over after half a second without one.
func TestBacklogLeavesTheBeamAShortQueueAtASlowReadout(t *testing.T) {
	m, waited := returningFarm(1.6)
	if t.Log(waited, m); waited > m.timing.Patience || m.deadTime > 0 || m.readout.overflow {
		t.Errorf("the beam waited %v: %v", waited, m)
	}
	if m.run(15 * s); m.built < m.now.Seconds()-0.1 {
		t.Errorf("the readout's spare capacity has not drained the backlog: %v", m)
	}
}

func TestBacklogDrainsQuicklyFromReadoutsWithRoom(t *testing.T) {
	if m, _ := returningFarm(20); m.built < m.now.Seconds()-0.1 {
		t.Error(m)
	}
}
