package frontend

import (
	"testing"
	"testing/synctest"
	"time"

	"valmont.example/kestrel/internal/site/profile"
)

// Readouts count residence from the times in the packets, so the generator's delay is part of it.
func TestEventsThatAreWrittenLateKeepTheTimesOfTheirCollisions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newRig(t, 8<<20)
		time.Sleep(time.Hour)
		r := g.welcome(3, -1500*time.Millisecond, 1000, profile.Phase{For: time.Second, Rate: 1})
		var events uint64
		for _, p := range g.Got().Packets {
			if p.FirstNs != r.schedule.TimeOf(p.First) || p.LastNs != r.schedule.TimeOf(p.End-1) {
				t.Fatalf("events %v have the times %d to %d ns", p.Range, p.FirstNs, p.LastNs)
			}
			events += p.Len()
		}
		if events != 1000 {
			t.Errorf("%d events were written", events)
		}
	})
}
