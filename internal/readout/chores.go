package readout

// Waking a sleeping process costs more than all of a readout's periodic work does. So that work has no timer that
// wakes it. It is done when a feeder's mark or a dispatcher's call has woken the process anyway. A kernel timer, which
// each round sets back, fires only when those stop coming (journal/idle-readouts.md).

import (
	"context"
	"sync"
	"time"

	"valmont.example/kestrel/internal/readout/follower"
	"valmont.example/kestrel/internal/util/pace"
)

// markSlack is how late a mark or call may be before the timer fires in its place.
const markSlack = 20 * time.Millisecond

// alarmClock is what chores use of a rawio.Clock.
type alarmClock interface {
	Set(time.Duration) error
	Wait() error
	Close() error
}

// chores runs a readout's periodic work. It is safe for concurrent use.
type chores struct {
	// do is one round of the work. It is told for how long the process has run since the last round, and returns the time
	// within which the next mark or call is expected.
	do    func(elapsed time.Duration) (next time.Duration)
	alarm alarmClock

	mu      sync.Mutex
	last    time.Time
	longest time.Duration // what the alarm was set to at that time
	closed  bool
}

// offer does a round, unless there has just been one or one is under way.
func (c *chores) offer() {
	if !c.mu.TryLock() {
		return
	}
	defer c.mu.Unlock()
	if time.Since(c.last) >= follower.StepEvery {
		c.round()
	}
}

// demand does a round now.
func (c *chores) demand() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.round()
}

func (c *chores) round() {
	if c.closed {
		return
	}
	now := time.Now()
	elapsed := min(now.Sub(c.last), c.longest) // the process was not running for the rest of that time
	c.last, c.longest = now, max(c.do(elapsed), follower.StepEvery)+markSlack
	_ = c.alarm.Set(c.longest) // fails only for a closed timer
}

// run does a round whenever none has been offered in time, until ctx ends.
func (c *chores) run(ctx context.Context) {
	context.AfterFunc(ctx, func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.closed = true
		_ = c.alarm.Close() // it holds no data
	})
	for c.demand(); c.alarm.Wait() == nil; {
		c.demand()
	}
}

// doChores advances the time of the follower and of the feed. During a fill it also starts the periodic work of other
// goroutines, such as the spill's check and the heartbeat, if that would be due before the next mark.
func (r *readout) doChores(elapsed time.Duration) (next time.Duration) {
	r.intake.heed(r.duty.step())
	r.intake.standBy(r.duty.ousted(), time.Now())
	r.intake.boards.Tick(elapsed)
	_, heldUp := r.duty.strain.Read()
	r.duty.heldUp.SetFlag(heldUp)
	if len(*r.intake.taking.Load()) == 0 {
		return r.duty.calls.Every
	}
	pace.OfferWakeUp(r.intake.boards.MarkEvery)
	return r.intake.boards.MarkEvery
}
