package pace

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestAnUnhurriedWaitEndsAtTheLastWakeUpBeforeItIsDue(t *testing.T) {
	const ms, every = time.Millisecond, 100 * time.Millisecond
	for name, c := range map[string]struct {
		wakeUps    int
		wait, want time.Duration
	}{
		"with no wake-ups, it ends on time":          {0, 450 * ms, 450 * ms},
		"it is due between two":                      {10, 450 * ms, 400 * ms},
		"it is due with one":                         {10, 500 * ms, 500 * ms},
		"it is due just before one":                  {10, 490 * ms, 500 * ms},
		"the wake-ups stop, and it is a little late": {2, 450 * ms, 490 * ms},
		"it is shorter than the time between two":    {10, 50 * ms, 55 * ms},
	} {
		synctest.Test(t, func(t *testing.T) {
			clock, began := newRidingClock(), time.Now()
			go func() {
				for range c.wakeUps {
					if clock.offer(every); !Sleep(t.Context(), every) {
						return
					}
				}
			}()
			synctest.Wait()
			if !clock.Wait(t.Context(), c.wait, nil) || time.Since(began) != c.want || len(clock.waits) > 0 {
				t.Errorf("%s: the wait took %v, want %v; %d waits are left", name, time.Since(began), c.want, len(clock.waits))
			}
		})
	}
}
