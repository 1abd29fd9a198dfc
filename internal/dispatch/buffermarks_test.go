package dispatch

import (
	"math"
	"testing"
	"time"
)

// The rig's buffer holds 200 s of beam, or 1,000 s of its protected streams.
func TestPrescalesBeginWhenTheProtectedStreamsHaveOnlyTheirReserveLeft(t *testing.T) {
	for reserve, want := range map[time.Duration]float64{time.Hour: shedAbove, 130 * s: 0.8, 5 * s: mostShedAbove} {
		r := newRig(small(2, len(charmPrescales), 2, 0).with(func(sh *shape) { sh.fillIn = 0.005 }))
		r.config.ProtectedReserve = reserve
		r.takeOver()
		for r.fill < want-0.02 {
			r.run(100 * ms)
		}
		if r.takeOver(); r.dropped > 0 { // a successor knows nothing of the protected streams at first
			t.Errorf("with a reserve of %v: %v", reserve, r)
		}
		for r.Ladder().Level == 0 && r.fill < 1 {
			r.run(10 * ms)
		}
		if math.Abs(r.fill-want) > 0.005 || math.Abs(r.PrescalesAt()-want) > 0.002 {
			t.Errorf("with a reserve of %v, prescales were announced for %.3f and began at %.3f", reserve, r.PrescalesAt(), r.fill)
		}
		r.fillOut = 0.0025 // stage two takes half of the beam
		if r.run(120 * s); r.peakFill >= bufferBlocked || r.deadTime > 0 || r.dropped > 0.7*120 {
			t.Errorf("with a reserve of %v: %v", reserve, r)
		}
	}
}
