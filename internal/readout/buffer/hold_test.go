package buffer

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestTheSpillIsHeldOnlyWhileTheDispatcherKeepsAsking(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 4<<20)
		for range 16 {
			r.HoldSpill()
			r.beam(100 * time.Millisecond)
		}
		if spilled := r.count("spilled_events"); spilled > 0 || r.Spill() || r.SpillFill() > 0 {
			t.Errorf("%d events were spilled while the spill was held, or it promised room", spilled)
		}
		r.beam(300 * time.Millisecond)
		if spilled := r.count("spilled_events"); spilled < 700 || r.SpillFill() == 0 {
			t.Errorf("only %d events were spilled once the requests had stopped", spilled)
		}
		r.wantHeld(0, 1900)
	})
}
