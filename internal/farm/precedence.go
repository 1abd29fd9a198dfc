package farm

import (
	"context"
	"time"

	"golang.org/x/time/rate"

	"valmont.example/kestrel/internal/util/pace"
)

const (
	// crowdedShare of the processors' time in use means that other work delays the builder's.
	crowdedShare = 0.5
	// mostDeferredFill is the buffer's fill up to which stage two may be put off. The rest is kept for outages and for parking.
	mostDeferredFill = 0.25
	// shortFill is the fill from which suspects may share a worker. Soon after it, the dispatcher would begin to shed events.
	shortFill = 0.5
	// leaseEvery is how often a node takes a lease however late its slices are, so that stage two never stops.
	leaseEvery = 5 * time.Second
	lookEvery  = 100 * time.Millisecond
)

// precedence puts stage two off while the beam waits for this node's processors. Only its judging runs at a low
// priority. Its reading, unpacking and writing do not, and all of it competes for memory (journal/parking-and-waking.md).
type precedence struct {
	late       func() bool // whether slices have to wait for a builder
	busy       func() float64
	bufferFill func() float64
	floor      *rate.Limiter
}

func newPrecedence(late func() bool, busy, bufferFill func() float64) *precedence {
	return &precedence{late: late, busy: busy, bufferFill: bufferFill, floor: rate.NewLimiter(rate.Every(leaseEvery), 1)}
}

// await returns when stage two may take its next lease, or ctx ends.
func (p *precedence) await(ctx context.Context) {
	for p.late() && p.busy() > crowdedShare && p.bufferFill() < mostDeferredFill && !p.floor.Allow() && pace.Sleep(ctx, lookEvery) {
	}
}

func (p *precedence) bufferShort() bool { return p.bufferFill() >= shortFill }
