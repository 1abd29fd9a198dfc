package eventindex

import (
	"testing"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/ring"
)

func TestOnlyAFeederThatWaitsAndGainsOnTheClockIsCatchingUp(t *testing.T) {
	for name, c := range map[string]struct {
		speed                float64 // of the marks, against the clock
		waits, losing, wants bool
	}{
		"a backlog over TCP":   {3, true, false, true},
		"a live beam":          {1, true, false, false},
		"a spill that is slow": {0.7, true, false, false},
		"a ring":               {3, false, false, false},
		"gaining by dead time": {3, true, true, false},
	} {
		ix, now := emptyIndex(), 1400*tickNs
		ix.Add(&Batch{Range: ids.Range{First: 1000, End: 1001}, Parts: []Part{{Lease: &ring.Lease{Reserved: c.waits}}}})
		for tick := range int64(300) {
			if now += tickNs; c.losing {
				ix.GiveUp(ids.Of(ids.One(uint64(tick))), now)
			}
			ix.Head.BeamNs = int64(c.speed * float64(tick*tickNs))
			if ix.NoteLag(now); tick > 20 && ix.CatchingUp(now) != c.wants {
				t.Fatalf("%s: wrong after %d ticks", name, tick)
			}
		}
		if ix.CatchingUp(now + int64(ix.Depth/2)) {
			t.Errorf("%s: it still counts when the marks have stopped", name)
		}
	}
}

func TestAFeederThatWaitsIsHeldBackInABurst(t *testing.T) {
	for speed, wants := range map[float64]bool{1: false, 1.8: false, 3: true, 100: true} {
		ix, now := emptyIndex(), int64(0)
		ix.Add(&Batch{Range: ids.Range{First: 1000, End: 1001}, Parts: []Part{{Lease: &ring.Lease{Reserved: true}}}})
		for filled := 0.0; filled < 0.5; filled += speed * float64(tickNs) / float64(ix.Depth) {
			now += tickNs
			ix.noteFlow(speed*float64(tickNs)/float64(ix.Depth), tickNs, now)
		}
		if ix.CatchingUp(now) != wants {
			t.Errorf("at %v times the rate for which memory lasts, it is held back: %v", speed, !wants)
		}
	}
}
