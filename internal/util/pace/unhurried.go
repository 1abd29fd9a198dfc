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

// PromiseWakeUps says whether the process is sure to call OfferWakeUp again at about the time that it gives. Long waits on
// Unhurried then set no timer of their own. Go leaves the timer of a wait that has ended early in its queue, where it still wakes
// two threads. To take the promise back ends those waits.
func PromiseWakeUps(promised bool) { unhurried.promise(promised) }

// wakeSlack is how much later than expected the process may wake, and still serve a wait that was due by then.
const wakeSlack = 20 * time.Millisecond

// ridingClock is a clock whose waits ride on the process's other wake-ups.
type ridingClock struct {
	system

	mu       sync.Mutex
	ridden   bool // offer has been called
	promised bool
	waits    map[chan struct{}]rider
}

// rider is a wait. One that has no timer relies on the promise.
type rider struct {
	due   time.Time
	timed bool
}

func newRidingClock() *ridingClock { return &ridingClock{waits: map[chan struct{}]rider{}} }

func (c *ridingClock) Wait(ctx context.Context, d time.Duration, wake <-chan struct{}) bool {
	const mostLate = 2 * wakeSlack
	ride, leeway := make(chan struct{}), min(d/10, mostLate)
	var timer <-chan time.Time
	c.mu.Lock()
	switch {
	case !c.ridden:
		timer = After(d)
	case !c.promised || leeway < mostLate:
		timer = After(d + leeway)
	}
	c.waits[ride] = rider{time.Now().Add(d), timer != nil}
	c.mu.Unlock()
	select {
	case <-ctx.Done():
	case <-timer:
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
	c.end(func(r rider) bool { return r.due.Before(before) })
}

func (c *ridingClock) promise(promised bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.promised && !promised {
		c.end(func(r rider) bool { return !r.timed })
	}
	c.promised = promised
}

// end ends the waits that are over. The caller holds c.mu.
func (c *ridingClock) end(over func(rider) bool) {
	for ride, r := range c.waits {
		if over(r) {
			close(ride)
			delete(c.waits, ride)
		}
	}
}
