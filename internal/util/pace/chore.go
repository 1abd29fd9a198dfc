package pace

import (
	"context"
	"time"
)

// RestPeriod is how often a chore runs while it has no work.
const RestPeriod = 250 * time.Millisecond

// Chore paces a loop that must run often, but only while there is work. Waking a process
// costs more than such a loop does, so all of its resting chores wake together.
// A chore is made by NewChore, and must be roused whenever work begins.
type Chore chan struct{}

// NewChore returns a Chore.
func NewChore() Chore { return make(Chore, 1) }

// Rouse says that there is work. It never blocks, and wakes nobody unless the chore rests.
func (c Chore) Rouse() { WakeUp(c).Ask() }

// Wait lasts for pause if the chore is busy, or has been roused since the last call. Otherwise the chore rests until
// the next multiple of RestPeriod. If it is roused meanwhile, it waits for pause from then. Wait reports whether ctx is
// still alive.
func (c Chore) Wait(ctx context.Context, clock Clock, pause time.Duration, busy bool) bool {
	select {
	case <-c:
		busy = true
	default:
	}
	if !busy {
		rest := clock.UntilBeat(RestPeriod)
		due := clock.Now().Add(rest)
		if alive := clock.Wait(ctx, rest, c); !alive || !clock.Now().Before(due) {
			return alive
		}
	}
	return clock.Wait(ctx, pause, nil)
}
