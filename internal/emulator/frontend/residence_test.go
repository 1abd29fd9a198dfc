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

func TestAGeneratorWaitsForItsTurnAndMarksTheSameTimesAsTheOthers(t *testing.T) {
	const every = 100 * time.Millisecond
	for turn, wait := range map[float64]time.Duration{0: 0, 0.5: mostWaitForTurn / 2, 1: mostWaitForTurn} {
		synctest.Test(t, func(t *testing.T) {
			g := newRigInTurn(t, 8<<20, turn)
			g.Advice.MarkEvery = every
			r := g.welcome(3, 0, 1000, profile.Phase{For: 2 * time.Second, Rate: 1})
			for due := every; due < 2*time.Second; due += every {
				time.Sleep(time.Until(r.Start.Add(due + wait - time.Millisecond)))
				before := g.mark(r)
				time.Sleep(2 * time.Millisecond)
				if after := g.mark(r); before != due-every || after != due {
					t.Fatalf("turn %v: %v after %v the mark moved from %v to %v", turn, wait, due, before, after)
				}
			}
			time.Sleep(time.Second)
			g.want(r, 0, 2000)
		})
	}
}
