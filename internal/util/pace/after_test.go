package pace

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// With timers, this crashes the race detector if there are two cores.
func TestWaitsThatAreOverAlreadyEndAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		var all sync.WaitGroup
		for _, clock := range []Clock{System, System, newRidingClock()} {
			all.Go(func() {
				for i := range 100_000 {
					clock.Wait(t.Context(), -time.Duration(i%2), nil)
				}
			})
		}
		if all.Wait(); time.Since(began) != 0 {
			t.Errorf("they took %v", time.Since(began))
		}
	})
}
