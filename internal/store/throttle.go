package store

import (
	"context"
	"io"
	"math"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"valmont.example/kestrel/internal/util/pace"
)

const (
	// floorShare of the disk's speed is left to other work, however busy the beam's writes are. Only stage two frees
	// room, and only repair restores lost copies, so neither may stop.
	floorShare = 0.1
	// floorRate is the least bytes a second that other work gets. One stalled read makes the disk seem far slower than
	// it is, and a wait that began at such a rate is not shortened afterwards.
	floorRate = 8 << 20
	// memory is the time over which the throttle's measurements fade.
	memory = time.Second
	// burstBytes may be moved at once after a pause.
	burstBytes = 2 << 20
	// scrubRate is the bytes a second of the background scrub, which is never in a hurry.
	scrubRate = 8 << 20
)

// throttle gives stage two, repair and users one budget: the share of the disk's speed that the beam's writes leave.
//
// The beam's share is the part of its writers' time that they spend waiting for syncs. It reaches 1 when every writer
// always has a sync under way, which means that the disk is holding the beam up. The disk's speed is the bytes that
// other work moves per second in which any of that work is at the disk. So a read from the page cache costs next to
// nothing, and a read that has to seek costs the time that it takes.
type throttle struct {
	clock         pace.Clock
	budget, scrub *rate.Limiter

	mu                 sync.Mutex
	syncingS, writingS float64 // summed over the beam's writers
	otherBytes, otherS float64
	syncedAt, workedAt time.Time // when those two pairs last changed
}

func newThrottle(clock pace.Clock) *throttle {
	return &throttle{clock: clock, budget: rate.NewLimiter(rate.Inf, burstBytes), scrub: rate.NewLimiter(scrubRate, burstBytes)}
}

// faded is the weight that is left of a measurement of that age.
func faded(age time.Duration) float64 { return math.Exp(-max(age, 0).Seconds() / memory.Seconds()) }

// liveSync records that a builder's segment waited for data from idleFrom until began, and was then being synced until
// now.
func (p *throttle) liveSync(idleFrom, began, now time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	kept := faded(now.Sub(p.syncedAt))
	p.syncingS, p.writingS, p.syncedAt = p.syncingS*kept+now.Sub(began).Seconds(), p.writingS*kept+now.Sub(idleFrom).Seconds(), now
}

// limit is the bytes a second that other work may move.
func (p *throttle) limit(now time.Time) rate.Limit {
	p.mu.Lock()
	defer p.mu.Unlock()
	if now.Sub(p.syncedAt) > memory || p.otherS == 0 || p.otherBytes == 0 {
		return rate.Inf
	}
	beam := p.syncingS / max(p.writingS, memory.Seconds()) // a lone short segment does not fill the disk's time
	return rate.Limit(max(max(1-beam, floorShare)*p.otherBytes/p.otherS, floorRate))
}

// admit waits until the budget allows the given number of bytes.
func (p *throttle) admit(ctx context.Context, bytes int) error {
	now := p.clock.Now()
	p.budget.SetLimitAt(now, p.limit(now))
	return p.wait(ctx, p.budget, bytes)
}

func (p *throttle) wait(ctx context.Context, limiter *rate.Limiter, bytes int) error {
	for ; bytes > 0 && ctx.Err() == nil; bytes -= burstBytes {
		now := p.clock.Now()
		if delay := limiter.ReserveN(now, min(bytes, burstBytes)).DelayFrom(now); delay > 0 {
			p.clock.Wait(ctx, delay, nil)
		}
	}
	return ctx.Err()
}

// worked records that other work was at the disk from began until now. Time that overlaps earlier work counts only
// once.
func (p *throttle) worked(began time.Time, bytes int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	now := p.clock.Now()
	took := max(min(now.Sub(began), now.Sub(p.workedAt)), 0)
	// These fade only while there is work, so that the speed is still known after a pause.
	kept := faded(min(now.Sub(p.workedAt), memory))
	p.otherBytes, p.otherS, p.workedAt = p.otherBytes*kept+float64(bytes), p.otherS*kept+took.Seconds(), now
}

// spend calls move, which transfers the given number of bytes, within the budget.
func (p *throttle) spend(ctx context.Context, bytes int, move func() error) error {
	if err := p.admit(ctx, bytes); err != nil {
		return err
	}
	defer p.worked(p.clock.Now(), bytes)
	return move()
}

// urgency says which limits a read must wait for.
type urgency int

const (
	background urgency = iota // the budget, and the background scrub's slow pace
	ordered                   // the budget
	urgent                    // nothing
)

// paced is a file on this store's disk that is read within the budget.
type paced struct {
	ctx context.Context
	*throttle
	urgency
	file io.ReaderAt
}

func (p paced) ReadAt(b []byte, offset int64) (n int, err error) {
	switch p.urgency {
	case urgent:
		return p.file.ReadAt(b, offset)
	case ordered:
	case background:
		if err := p.wait(p.ctx, p.scrub, len(b)); err != nil {
			return 0, err
		}
	}
	err = p.spend(p.ctx, len(b), func() (err error) { n, err = p.file.ReadAt(b, offset); return err })
	return n, err
}
