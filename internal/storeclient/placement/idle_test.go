package placement

import (
	"testing"
	"time"
)

func TestAMachineIsIdleOnceItsLastSegmentIsSealed(t *testing.T) {
	w := newWorld(t, 1, 6, 1)
	for _, phase := range []struct {
		lasts       time.Duration
		parcelBytes int64
		idle        bool
	}{{0, 0, false}, {100 * ms, 0, true}, {100 * ms, 1000, false}, {100 * ms, 0, false}, {time.Second, 0, true}} {
		if w.run(phase.lasts, phase.parcelBytes); w.writers[0].Idle() != phase.idle {
			t.Errorf("at %v, idle is %v", w.now, !phase.idle)
		}
	}
}
