package fetch

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// A third of the farm starts, and all its handshakes pass through one queue.
func TestARackThatStartsBuildsNoLongQueueAtTheReadouts(t *testing.T) {
	const readouts, farm, perLink = 48, 2000, 100 * time.Microsecond
	synctest.Test(t, func(t *testing.T) {
		var mu sync.Mutex
		var links sync.WaitGroup
		var busyUntil, longestWait time.Duration
		began := time.Now()
		for i := range farm / 3 {
			builder := newFirstLinks(readouts, farm)
			for range readouts {
				links.Go(func() {
					time.Sleep(time.Duration(i) * perLink)
					defer builder.await(nil)()
					mu.Lock()
					busyUntil = max(busyUntil, time.Since(began)) + perLink
					wait := busyUntil - time.Since(began)
					longestWait = max(longestWait, wait)
					mu.Unlock()
					time.Sleep(wait)
				})
			}
		}
		links.Wait()
		if least := farm / 3 * readouts * perLink; longestWait > 50*time.Millisecond || time.Since(began) > 2*least {
			t.Errorf("the queue reached %v, and the links took %v where %v is the least", longestWait, time.Since(began), least)
		}
	})
}

func TestAReadoutThatNeverAnswersHoldsUpTheOtherLinksOnlyBriefly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began, builder := time.Now(), newFirstLinks(480, 2000)
		builder.await(nil)
		if builder.await(nil); time.Since(began) != longestTurn {
			t.Errorf("the second link waited for %v", time.Since(began))
		}
	})
}
