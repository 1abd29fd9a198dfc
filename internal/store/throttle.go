package store

import (
	"context"
	"io"
	"math"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/storeclient/placement"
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
	// shortMemory is that of the length of the beam's syncs, so that a reserve shrinks before the beam has fallen behind.
	shortMemory = 100 * time.Millisecond
	// burstBytes may be moved at once after a pause.
	burstBytes = 2 << 20
)

// These shares of the disk's speed are reserved, whatever stage two and users ask for. They hold in full while the beam's
// syncs take less than promptSync on average. From there they shrink, down to floorRate at lateSync, which is when
// builders begin to look for another store.
var reservedShares = [...]float64{repairing: model.RepairShare / leftByPlannedBeam, archiving: 0.05, background: model.ScrubShare / leftByPlannedBeam}

// leftByPlannedBeam allows for the fact that other work waits behind the beam's writes, and so measures less than the
// disk's whole speed. In a site that `kestrel plan` has sized, those writes take up to 40% of a disk.
const leftByPlannedBeam = 0.55

const promptSync, lateSync = 40 * time.Millisecond, placement.MinPatience / 2

// throttle gives stage two, repair and users one budget: the share of the disk's speed that the beam's writes leave.
//
// The beam's share is the part of its writers' time that they spend waiting for syncs. It reaches 1 when every writer
// always has a sync under way, which means that the disk is holding the beam up. The disk's speed is the bytes that
// other work moves per second in which any of that work is at the disk. So a read from the page cache costs next to
// nothing, and a read that has to seek costs the time that it takes.
//
// Requests queue for the budget in the order in which they come, so four copiers would get little beside twenty of stage
// two's readers. Repair, archiving and the background scrub therefore each have a *reserve*, and take from it whenever
// that is sooner than their turn in the queue. The budget is charged for that too, as far as its floor allows, so it is
// stage two that yields.
type throttle struct {
	clock         pace.Clock
	budget, scrub *rate.Limiter
	reserves      [len(reservedShares)]*rate.Limiter
	stepping      chan struct{} // holds a token while a step of a large segment is synced, so that the beam waits behind one at most

	mu                       sync.Mutex
	syncingS, writingS       float64 // summed over the beam's writers
	recentSyncs, recentSyncS float64 // the number and the length of the beam's last few syncs
	otherBytes, otherS       float64
	syncedAt, workedAt       time.Time // when the beam's sums, and the other work's, last changed
}

func newThrottle(clock pace.Clock) *throttle {
	p := &throttle{clock: clock, budget: rate.NewLimiter(rate.Inf, burstBytes), scrub: rate.NewLimiter(leastScrubRate, burstBytes)}
	p.stepping = make(chan struct{}, 1)
	for u := range p.reserves {
		p.reserves[u] = rate.NewLimiter(floorRate, burstBytes)
	}
	return p
}

// faded is the weight that is left of a measurement of that age.
func faded(age time.Duration) float64 { return math.Exp(-max(age, 0).Seconds() / memory.Seconds()) }

// liveSync records that a builder's segment waited for data from idleFrom until began, and was then being synced until
// now.
func (p *throttle) liveSync(idleFrom, began, now time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	kept := faded(now.Sub(p.syncedAt))
	recent := faded(now.Sub(p.syncedAt) * (memory / shortMemory))
	p.recentSyncs, p.recentSyncS = p.recentSyncs*recent+1, p.recentSyncS*recent+now.Sub(began).Seconds()
	p.syncingS, p.writingS, p.syncedAt = p.syncingS*kept+now.Sub(began).Seconds(), p.writingS*kept+now.Sub(idleFrom).Seconds(), now
}

// beamWaits reports whether the beam's last few syncs took so long that each was due before the previous one had ended.
func (p *throttle) beamWaits(now time.Time) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return now.Sub(p.syncedAt) <= memory && p.recentSyncS > p.recentSyncs*syncGap.Seconds()
}

// reserve books up to burstBytes, and returns how long their mover must wait.
func (p *throttle) reserve(now time.Time, u urgency, bytes int) time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	if now.Sub(p.syncedAt) > memory || p.otherS == 0 || p.otherBytes == 0 {
		return 0 // there is no beam to protect, or the disk's speed is not known yet
	}
	speed := p.otherBytes / p.otherS
	beam := p.syncingS / max(p.writingS, memory.Seconds()) // a lone short segment does not fill the disk's time
	floor := max(floorShare*speed, floorRate)
	budget := max((1-beam)*speed, floor)
	p.budget.SetLimitAt(now, rate.Limit(budget))
	if int(u) < len(p.reserves) {
		health := (lateSync.Seconds() - p.recentSyncS/p.recentSyncs) / (lateSync - promptSync).Seconds()
		reserved, own := max(reservedShares[u]*speed*min(health, 1), floorRate), p.reserves[u]
		own.SetLimitAt(now, rate.Limit(reserved))
		if delayOf(own, now, bytes) < delayOf(p.budget, now, bytes) {
			p.budget.ReserveN(now, int(float64(bytes)*min((budget-floor)/allReserved(speed), 1)))
			return own.ReserveN(now, bytes).DelayFrom(now)
		}
	}
	return p.budget.ReserveN(now, bytes).DelayFrom(now)
}

// allReserved is the most bytes a second that the reserves can take together.
func allReserved(speed float64) (sum float64) {
	for _, share := range reservedShares {
		sum += max(share*speed, floorRate)
	}
	return sum
}

// delayOf is the seconds until a limiter would allow the given bytes.
func delayOf(limiter *rate.Limiter, now time.Time, bytes int) float64 {
	return max(float64(bytes)-limiter.TokensAt(now), 0) / float64(limiter.Limit())
}

// admit waits until work of this urgency may move the given number of bytes.
func (p *throttle) admit(ctx context.Context, u urgency, bytes int) error {
	for ; bytes > 0 && ctx.Err() == nil; bytes -= burstBytes {
		now, part := p.clock.Now(), min(bytes, burstBytes)
		delay := p.reserve(now, u, part)
		if u == background {
			delay = max(delay, p.scrub.ReserveN(now, part).DelayFrom(now))
		}
		if delay > 0 {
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
func (p *throttle) spend(ctx context.Context, u urgency, bytes int, move func() error) error {
	if err := p.admit(ctx, u, bytes); err != nil {
		return err
	}
	defer p.worked(p.clock.Now(), bytes)
	return move()
}

// urgency says which limits a read must wait for.
type urgency int

const (
	background urgency = iota // the budget or its reserve, and the background scrub's pace
	repairing                 // the budget or its reserve
	archiving                 // the budget or its reserve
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
	if p.urgency == urgent {
		return p.file.ReadAt(b, offset)
	}
	err = p.spend(p.ctx, p.urgency, len(b), func() (err error) { n, err = p.file.ReadAt(b, offset); return err })
	return n, err
}
