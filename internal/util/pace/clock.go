package pace

import (
	"context"
	"sync"
	"time"
)

// Clock is a node's time and goroutines. Code that waits in no other way can run in the simulation.
type Clock interface {
	Now() time.Time
	UntilBeat(period time.Duration) time.Duration
	// Wait lasts for d, or until it receives from wake. It reports whether ctx is still alive.
	Wait(ctx context.Context, d time.Duration, wake <-chan struct{}) bool
	Group() Group
}

// Group is a sync.WaitGroup.
type Group interface {
	Go(func())
	Wait()
}

// System is the real Clock.
var System Clock = system{}

type system struct{}

func (system) Now() time.Time                               { return time.Now() }
func (system) UntilBeat(period time.Duration) time.Duration { return UntilBeat(period) }
func (system) Group() Group                                 { return new(sync.WaitGroup) }

func (system) Wait(ctx context.Context, d time.Duration, wake <-chan struct{}) bool {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	case <-wake:
	}
	return ctx.Err() == nil
}
