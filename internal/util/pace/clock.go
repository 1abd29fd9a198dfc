package pace

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"
)

// Clock gives a node its time, goroutines and random numbers. Code that takes all three from a Clock can run in the
// simulation.
type Clock interface {
	rand.Source
	Now() time.Time
	UntilBeat(period time.Duration) time.Duration
	// Wait lasts for d, or until it receives from wake. It reports whether ctx is still alive.
	Wait(ctx context.Context, d time.Duration, wake <-chan struct{}) bool
	Group() Group
	// AfterFunc is context.AfterFunc.
	AfterFunc(ctx context.Context, f func()) (stop func() bool)
}

// Group is a sync.WaitGroup.
type Group interface {
	Go(func())
	Wait()
}

// System is the real Clock.
var System Clock = system{}

type system struct{}

func (system) Uint64() uint64                               { return rand.Uint64() }
func (system) Now() time.Time                               { return time.Now() }
func (system) UntilBeat(period time.Duration) time.Duration { return UntilBeat(period) }
func (system) Group() Group                                 { return new(sync.WaitGroup) }

func (system) AfterFunc(ctx context.Context, f func()) func() bool { return context.AfterFunc(ctx, f) }

func (system) Wait(ctx context.Context, d time.Duration, wake <-chan struct{}) bool {
	select {
	case <-ctx.Done():
	case <-After(d):
	case <-wake:
	}
	return ctx.Err() == nil
}
