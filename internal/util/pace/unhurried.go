package pace

import (
	"context"
	"sync"
	"time"
)

// Unhurried is the real clock, for periodic work whose exact time does not matter. Waking a sleeping process costs more
// than most such work does. So a wait on this clock ends early if the process announces, with OfferWakeUp, that it is running
// anyway and will not be again before the wait is due. In a process that never calls OfferWakeUp, Unhurried is the same as System.
var Unhurried Clock = unhurried

var unhurried = newRidingClock()

// OfferWakeUp ends the waits on Unhurried that are due before the process next expects to wake, which is after the given time.
func OfferWakeUp(next time.Duration) { unhurried.offer(next) }

// wakeSlack is how much later than expected the process may wake, and still serve a wait that was due by then.
const wakeSlack = 20 * time.Millisecond

// ridingClock is a clock whose waits ride on the process's other wake-ups.
type ridingClock struct {
	system

	mu     sync.Mutex
	ridden bool                        // offer has been called
	waits  map[chan struct{}]time.Time // when each is due
}

func newRidingClock() *ridingClock { return &ridingClock{waits: map[chan struct{}]time.Time{}} }

func (c *ridingClock) Wait(ctx context.Context, d time.Duration, wake <-chan struct{}) bool {
	ride := make(chan struct{})
	c.mu.Lock()
	if c.waits[ride] = time.Now().Add(d); c.ridden {
		d += min(d/10, 2*wakeSlack)
	}
	c.mu.Unlock()
	select {
	case <-ctx.Done():
	case <-After(d):
	case <-wake:
	case <-ride:
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	delete(c.waits, ride)
	return ctx.Err() == nil
}

func (c *ridingClock) offer(next time.Duration) {
	before := time.Now().Add(next - wakeSlack)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.ridden = true
	for ride, due := range c.waits {
		if due.Before(before) {
			close(ride)
			delete(c.waits, ride)
		}
	}
}
