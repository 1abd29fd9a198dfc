package judge

import (
	"context"
	"errors"
	"sync"
	"time"

	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/selection/engine"
)

// judgeAlone judges one event in a worker that has done nothing else, so that only the event can have caused the worker's
// death. If the worker dies, it tries again without the instance that the worker died in, so that all other lines judge
// the event as usual. The outcome is TimedOut if the watchdog ended a worker.
func judgeAlone(ctx context.Context, config PoolConfig, b Batch, panicked *bool) (_ parcel.Outcome, fatal bool, err error) {
	var t trials
	defer t.close()
	return t.judge(ctx, config, b, panicked)
}

// trials judges suspects alone. Most suspects are merely slow, and it takes a fresh worker only to blame an event. So
// a worker that was slow to start is kept for the next suspect, for as long as nothing fails in it. It is safe for
// concurrent use.
type trials struct {
	mu     sync.Mutex
	kept   []*Pool
	expiry *time.Timer
}

// trial is what became of an event that had a worker to itself.
type trial struct {
	parcel.Outcome
	fatal, panicked bool
}

// judge gives the same results as judgeAlone. Every call must have the same config.
func (t *trials) judge(ctx context.Context, config PoolConfig, b Batch, panicked *bool) (_ parcel.Outcome, fatal bool, err error) {
	config.Workers = 1
	for pool := t.take(); ; pool = nil {
		fresh := pool == nil
		if fresh {
			if pool, err = newPool(config, 0); err != nil {
				return parcel.Outcome{}, false, err
			}
		}
		result, err := pool.tryAlone(ctx, b, fresh)
		sound := err == nil && !result.fatal && !result.panicked
		if sound && pool.slowToReplace() {
			t.keep(pool)
		} else if err = errors.Join(err, pool.Close()); err != nil {
			return parcel.Outcome{}, false, err
		}
		if sound || fresh {
			pool.measures.recordTrial(b.Menu)
			*panicked = result.panicked
			return result.Outcome, result.fatal, nil
		}
	}
}

// tryAlone judges a batch of one event. Unless the pool's workers are fresh, it gives up at the first death.
func (p *Pool) tryAlone(ctx context.Context, b Batch, fresh bool) (t trial, _ error) {
	var culprit int
	var timedOut bool
	onProbe := b.onProbe
	b.Skip, b.alone, b.usedWorker, b.onResult = nil, true, !fresh, func(_ int, r *result) {
		if onProbe != nil {
			onProbe(r.longest)
		}
		culprit, t.panicked, timedOut = r.culprit, r.panicked, timedOut || r.death == engine.Hung
	}
	for {
		var out [1]parcel.Outcome
		_, err := p.Judge(ctx, b, out[:])
		if err = errors.Join(err, ctx.Err()); err != nil {
			return trial{}, err
		}
		if t.Outcome = out[0]; t.Reason != parcel.Suspect {
			t.TimedOut, t.fatal = timedOut && t.Reason == parcel.Debug, !b.fatal.Empty()
			return t, nil
		} else if !fresh {
			return trial{fatal: true}, nil
		}
		b.fatal = b.fatal.Union(parcel.SetOf(culprit))
	}
}

func (p *Pool) slowToReplace() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, c := range p.crews {
		if len(c.idle) > 0 && c.idle[0].ReplacementTime() > setAsideLimit {
			return true
		}
	}
	return false
}

func (t *trials) take() *Pool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(t.kept) == 0 {
		return nil
	}
	return pop(&t.kept)
}

func (t *trials) keep(pool *Pool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.kept = append(t.kept, pool); t.expiry != nil {
		t.expiry.Stop()
	}
	t.expiry = time.AfterFunc(linger, t.close)
}

// close ends the workers that are kept.
func (t *trials) close() {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, pool := range t.kept {
		_ = pool.Close() // it has no batch, so nothing is lost
	}
	t.kept = nil
}
