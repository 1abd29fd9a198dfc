// Package pace has waits that end with their context.
package pace

import (
	"context"
	"time"
)

// Sleep waits for d, and reports whether ctx is still alive.
func Sleep(ctx context.Context, d time.Duration) bool { return system{}.Wait(ctx, d, nil) }

// After is time.After for a wait that may be over already. It then makes no timer, since Go's race detector can crash
// when a goroutine of a synctest bubble finds its timer already due.
func After(d time.Duration) <-chan time.Time {
	if d <= 0 {
		return over
	}
	return time.After(d)
}

var over = func() chan time.Time {
	c := make(chan time.Time)
	close(c)
	return c
}()

// epoch is where this process counts its beats from.
var epoch = time.Now()

// UntilBeat is the time to the next multiple of period. Chores that all wait for
// their beats share one wake-up of the process, which costs more than most of them do.
func UntilBeat(period time.Duration) time.Duration {
	return period - (time.Since(epoch)%period+period)%period
}

// Repeat calls fn until ctx ends, with a pause between calls. Each call gets a
// context that ends when it returns.
func Repeat(ctx context.Context, pause time.Duration, fn func(context.Context)) {
	for alive := ctx.Err() == nil; alive; alive = Sleep(ctx, pause) {
		call, done := context.WithCancel(ctx)
		fn(call)
		done()
	}
}
