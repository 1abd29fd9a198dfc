package store

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

// Rates in bytes a second. Copies and ordered scrubs share one, which depends on
// how the live writes are doing, and is never zero: repair must not starve.
const (
	idleRate    = 1 << 30
	beamRate    = 96 << 20
	strainRate  = 16 << 20
	scrubRate   = 8 << 20   // the background scrub
	userRate    = 400 << 20 // all users' reads together, under beam
	yieldRate   = 48 << 20  // stage two's and users' reads, while the disk is strained
	burstBytes  = 2 << 20
	strainedLag = 60 * time.Millisecond // a live sync that takes this long shows a strained disk
	memory      = time.Second
)

// throttle keeps other work on the disk behind the live writes.
type throttle struct {
	start                       time.Time
	liveUntil, tightUntil       atomic.Int64 // since start
	repair, scrub, users, yield *rate.Limiter
}

func newThrottle() *throttle {
	return &throttle{
		start: time.Now(), repair: rate.NewLimiter(idleRate, burstBytes),
		scrub: rate.NewLimiter(scrubRate, burstBytes), users: rate.NewLimiter(userRate, burstBytes),
		yield: rate.NewLimiter(yieldRate, burstBytes),
	}
}

// liveSync notes a sync of a builder's segment.
func (p *throttle) liveSync(began time.Time, took time.Duration) {
	until := int64(began.Sub(p.start) + took + memory)
	p.liveUntil.Store(until)
	if took >= strainedLag {
		p.tightUntil.Store(until)
	}
}

// repairRead waits until a copy or an ordered scrub may move that many bytes.
func (p *throttle) repairRead(ctx context.Context, bytes int) error {
	switch now := int64(time.Since(p.start)); {
	case now < p.tightUntil.Load():
		p.repair.SetLimit(strainRate)
	case now < p.liveUntil.Load():
		p.repair.SetLimit(beamRate)
	default:
		p.repair.SetLimit(idleRate)
	}
	return wait(ctx, p.repair, bytes)
}

func (p *throttle) scrubRead(ctx context.Context, bytes int) error {
	return wait(ctx, p.scrub, bytes)
}

// userRead waits only while there are live writes.
func (p *throttle) userRead(ctx context.Context, bytes int) error {
	if int64(time.Since(p.start)) >= p.liveUntil.Load() {
		return nil
	}
	return wait(ctx, p.users, bytes)
}

// clientRead waits only while the live writes are slow: a backlog that has left the page cache shares their disk.
func (p *throttle) clientRead(ctx context.Context, bytes int) error {
	if int64(time.Since(p.start)) >= p.tightUntil.Load() {
		return nil
	}
	return wait(ctx, p.yield, bytes)
}

func wait(ctx context.Context, limiter *rate.Limiter, bytes int) error {
	for ; bytes > 0; bytes -= burstBytes {
		if err := limiter.WaitN(ctx, min(bytes, burstBytes)); err != nil {
			return err
		}
	}
	return nil
}
