package frontend

import (
	"testing"
	"testing/synctest"
	"time"

	"valmont.example/kestrel/internal/site/profile"
)

// largeSite has the generator work in step with the others, and so ahead of its marks.
func largeSite(t *testing.T) rig {
	g := newRig(t, 4<<20)
	g.Advice.MarkEvery = 100 * time.Millisecond
	return g
}

func TestARoundThatIsWrittenAheadIsMarkedOnTimeAndNotSeenBefore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := largeSite(t)
		r := g.welcome(3, 0, 1000, profile.Phase{For: 2250 * time.Millisecond, Rate: 1})
		for range 320 {
			time.Sleep(7 * time.Millisecond)
			synctest.Wait()
			due := time.Since(r.Start).Truncate(g.Advice.MarkEvery)
			if mark, written := g.mark(r), g.written(r).Len(); mark != due || written != r.schedule.IDAt(int64(due)) {
				t.Fatalf("at %v the mark is at %v, and %d events have come", time.Since(r.Start), mark, written)
			}
		}
		time.Sleep(tick)
		g.want(r, 0, 2250)
	})
}

func TestARunThatIsWrittenAheadGivesWayToTheNextInMidRound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := largeSite(t)
		first := g.welcome(3, 0, 500)
		time.Sleep(time.Second)
		next := g.welcome(4, 1050*time.Millisecond, 500, profile.Phase{For: time.Second, Rate: 1})
		time.Sleep(3 * time.Second)
		g.want(first, 0, 1025)
		g.want(next, 0, 500)
	})
}
