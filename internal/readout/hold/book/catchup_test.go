package book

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
		k, now := emptyBook(), 1400*tickNs
		k.Add(&Batch{Range: ids.Range{First: 1000, End: 1001}, Parts: []Part{{Lease: &ring.Lease{Reserved: c.waits}}}})
		for tick := range int64(300) {
			if now += tickNs; c.losing {
				k.GiveUp(ids.Of(ids.One(uint64(tick))), now)
			}
			k.Head.BeamNs = int64(c.speed * float64(tick*tickNs))
			if k.NoteLag(now); tick > 20 && k.CatchingUp(now) != c.wants {
				t.Fatalf("%s: wrong after %d ticks", name, tick)
			}
		}
		if k.CatchingUp(now + int64(k.Buffer/2)) {
			t.Errorf("%s: it still counts when the marks have stopped", name)
		}
	}
}
