package feed

import (
	"sync"
	"time"
)

// clock counts the time for which the process has been running, and all timeouts on feeders use it. It stands still
// while the process is paused, so feeders whose messages were waiting meanwhile are not blamed.
type clock struct {
	mu     sync.Mutex
	now    time.Duration
	timers map[*timer]struct{}
}

type timer struct {
	due  time.Duration
	call func()
}

// after calls f in a goroutine of its own once the process has run for longer than d, unless stop is called first.
func (c *clock) after(d time.Duration, f func()) (stop func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	t := &timer{c.now + d, f}
	c.timers[t] = struct{}{}
	return func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		delete(c.timers, t)
	}
}

func (c *clock) tick(elapsed time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.now += elapsed
	for t := range c.timers {
		if c.now > t.due {
			delete(c.timers, t)
			go t.call()
		}
	}
}
