package judge

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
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
	// repeats counts the reported failures that fresh workers have repeated, by the menu's base version. It is negative once
	// one was not repeated.
	repeats map[string]int
	strain  strain
	// panics counts the events that have come with a reported failure, and deadCopies the last trials in a row whose copies died.
	panics, deadCopies atomic.Int64
}

// After stormRepeats panics, trials use copies of a Go worker, unless mostDeadCopies in a row have died.
const mostDeadCopies = 3

// A broken algorithm can report a failure on most events. If its program cannot be forked, a set-up for each can take far longer
// than the events did to arrive. They wait for that all the same, until the buffer is short. Then, if fresh workers have repeated
// stormRepeats failures without exception, and further ones strain the trials, one worker may take youngEvents events. Its later
// failures are no verdicts, so they are recorded as a time limit is (journal/decisions-that-depended-on-the-worker.md).
const stormRepeats, youngEvents = 8, 32

// noteRepeat records whether a reported failure came again.
func (t *trials) noteRepeat(version string, repeated bool, took time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.repeats == nil {
		t.repeats = map[string]int{}
	}
	if !repeated {
		t.repeats[version] = -1
	} else if t.repeats[version] >= 0 {
		t.repeats[version]++
	}
	if t.repeats[version] > stormRepeats {
		t.strain.spend(took)
	}
}

// isYoung reports whether a failure that a pool's workers report next would count.
func (t *trials) isYoung(pool *Pool, version string) bool {
	separate := pool.hasWorker(func(w *engine.Worker) bool { return !w.Forked() })
	short := pool.config.BufferShort != nil && pool.config.BufferShort()
	t.mu.Lock()
	defer t.mu.Unlock()
	return separate && pool.tried < youngEvents && t.repeats[version] >= stormRepeats && short && t.strain.high
}

// trial is what became of an event that had a worker to itself.
type trial struct {
	parcel.Outcome
	fatal, panicked bool
}

// judge gives the same results as judgeAlone. Every call must have the same config. If panicked is set already, the
// event and its panic have been counted before.
func (t *trials) judge(ctx context.Context, config PoolConfig, b Batch, panicked *bool) (_ parcel.Outcome, fatal bool, err error) {
	config.Workers, b.repeated = 1, *panicked
	version := b.Menu.BaseVersion()
	t.note(t.strain.begin)
	defer t.note(t.strain.end)
	storm := *panicked && t.panics.Add(1) > stormRepeats
	config.Quiet = config.Quiet || storm // the pool that found the panics has logged enough of them
	config.copies = storm && t.deadCopies.Load() < mostDeadCopies
	for pool := t.take(); ; pool = nil {
		fresh, began := pool == nil, time.Now()
		if fresh {
			if pool, err = newPool(config, 0); err != nil {
				return parcel.Outcome{}, false, err
			}
		}
		young := *panicked && t.isYoung(pool, version)
		result, err := pool.tryAlone(ctx, b, fresh && !config.copies)
		lives := err == nil && !result.fatal
		sound, counts := lives && !result.panicked, fresh || young && lives
		if fresh && config.copies && lives {
			t.deadCopies.Store(0)
		} else if fresh && config.copies && err == nil { // a copy can die for no fault of its event
			t.deadCopies.Add(1)
			config.copies, counts = false, false
		}
		if pool.tried++; *panicked && (sound || lives && fresh) {
			t.noteRepeat(version, !sound, time.Since(began))
		}
		if sound && pool.hasWorker(slowToReplace) || lives && t.isYoung(pool, version) {
			t.keep(pool)
		} else if err = errors.Join(err, pool.Close()); err != nil {
			return parcel.Outcome{}, false, err
		}
		if !sound && counts && !result.TimedOut {
			if err := engine.Cramped(len(b.Menu.Releases()) > 0); err != nil {
				return parcel.Outcome{}, false, fmt.Errorf("an algorithm fails on event %d, perhaps only because %w", b.IDs[0], err)
			}
		}
		if sound || counts {
			if result.fatal || !*panicked {
				pool.measures.recordTrial(b.Menu)
			}
			*panicked, result.TimedOut = result.panicked, result.TimedOut || !sound && !fresh && result.Reason == parcel.Debug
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
		if b.onSummary != nil {
			b.onSummary(r.summary)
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

func slowToReplace(w *engine.Worker) bool { return w.ReplacementTime() > setAsideLimit }

func (p *Pool) hasWorker(condition func(*engine.Worker) bool) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, c := range p.crews {
		if len(c.idle) > 0 && condition(c.idle[0]) {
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
