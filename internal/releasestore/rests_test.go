package releasestore

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestWorkOnAReleaseTakesLessOfABusierMachineAndNeverStops(t *testing.T) {
	const turns = 1000
	for _, c := range []struct {
		busy        float64
		workers     int
		turn        time.Duration
		least, most time.Duration // for a turn and its rest
	}{
		{0.2, 8, 10 * time.Millisecond, 10 * time.Millisecond, 10 * time.Millisecond},
		{0.65, 2, 10 * time.Millisecond, 80 * time.Millisecond, 120 * time.Millisecond},
		{0.9, 64, 10 * time.Millisecond, 180 * time.Millisecond, 220 * time.Millisecond},
		{1, 1, time.Minute, time.Minute, time.Minute + 3*time.Second},
	} {
		synctest.Test(t, func(t *testing.T) {
			began, r := time.Now(), newRests(func() float64 { return ShareUnderBeam(c.busy, c.workers) })
			for range turns {
				if time.Sleep(c.turn); r.take(t.Context()) != nil {
					t.Fatal("the work was stopped")
				}
			}
			if each := time.Since(began) / turns; each < c.least || each > c.most {
				t.Errorf("%+v: a turn and its rest took %v", c, each)
			}
		})
	}
}
