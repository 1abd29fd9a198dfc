package dispatch

import (
	"testing"
	"time"
)

// backlogForSlowStores fills the spill with the farm away, and brings the farm back to stores with twice the speed that the beam needs.
func backlogForSlowStores(load float64) *rig {
	m := newRig(small(12, len(charmPrescales), 20, 60).with(func(sh *shape) { sh.nominal = 100 }))
	m.stores = 2
	m.run(3 * s)
	m.farm = 0
	m.run(20 * s)
	m.farm, m.load, m.Retried = 20, load, 0
	return m
}

func TestABacklogDrainsThroughSlowStoresAndIsWrittenAboutOnce(t *testing.T) {
	for load, within := range map[float64]time.Duration{0: 14 * s, 1: 35 * s} {
		m := backlogForSlowStores(load)
		m.run(within)
		again := float64(m.Retried) / m.nominal
		if t.Log(again, m); m.waiting() > 0.5 || again > 5 || m.dropped > 0 || m.lost() > 0 {
			t.Errorf("with a load of %v, %.1f s still wait and %.1f s were given out again: %v", load, m.waiting(), again, m)
		}
	}
}
