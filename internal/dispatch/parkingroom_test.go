package dispatch

import "testing"

func TestAllThatMayBeParkedFitsInTheBuffer(t *testing.T) {
	allowed := false
	for _, fillIn := range []float64{0.05, 0.2, 1} { // the buffer holds from 0.7 s to 33 ms of whole events
		sh := small(2, len(charmPrescales), 2, 0)
		sh.fillIn = fillIn
		r := newRig(sh)
		for r.judging = 0.9; r.now < 8*s; r.run(ms) {
			if r.fill = 0.4; r.now < 3*s {
				continue
			}
			r.farm = 0.3
			bytes := 0.0
			for _, a := range r.attempts {
				if a.plan.ParkAfter > 0 && !a.takenBack {
					bytes, allowed = bytes+float64(a.slice.Len())*rigEventBytes, true
				}
			}
			if fill := r.fill + bytes/float64(r.config.BufferBytes); fill >= bufferBlocked {
				t.Fatalf("at %v, the slices that may be parked would fill a buffer of %d bytes to %.2f", r.now, r.config.BufferBytes, fill)
			}
		}
	}
	if !allowed {
		t.Error("no slice was allowed to be parked")
	}
}
