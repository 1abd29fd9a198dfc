// Package judge judges batches of events by a menu.
//
// No algorithm runs in a node's own process, since Go can neither stop a goroutine nor survive os.Exit. The menu's
// evaluator runs here, and asks the workers of package engine for the tables that it needs. The invariant is that a
// worker's death or hang costs only one event, and that the pool knows which.
package judge

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/selection/engine"
	"valmont.example/kestrel/internal/util/telemetry"
)

// ErrClosed is returned for batches that a closed pool did not finish.
var ErrClosed = errors.New("the judging pool is closed")

const (
	maxWorkers = 1024
	// workerShare is the expected work for which one more worker is worth waking.
	// A batch that is still unfinished after spreadAfter gets every idle worker.
	workerShare = 4 * time.Millisecond
	spreadAfter = 8 * time.Millisecond
	// progressPeriod is how often a batch of stage two shows progress while its algorithms are being set up.
	progressPeriod = 100 * time.Millisecond
)

// ChildMain must be called first in main, and in TestMain, by any program that judges events. It returns at once, unless
// this process was started to run algorithms.
func ChildMain() { engine.ChildMain() }

// PoolConfig describes a pool.
type PoolConfig struct {
	Arena *engine.Arena
	// Host supplies the releases. If it is nil, the pool can run only this program's own algorithms.
	Host *engine.Host
	// Workers is how many processes may compute at once.
	Workers int
	// Booths may be empty.
	Booths Booths
	// Priority is that of the workers.
	Priority engine.Priority
	// Quiet leaves the failures of algorithms out of the log.
	Quiet bool
	// BufferShort, unless it is nil, reports whether suspects can no longer wait for a fresh worker each.
	BufferShort func() bool
	Metrics     *telemetry.Set
	// Histograms, unless it is nil, is filled from the events that the pool judges.
	Histograms *Histograms

	copies bool // its workers come from [engine.Engine.StartCopy] where they can
}

// Pool judges batches with a fixed number of workers. It is safe for concurrent use.
type Pool struct {
	config  PoolConfig
	spares  int
	closed  context.Context
	close   context.CancelCauseFunc
	running sync.WaitGroup

	mu     sync.Mutex
	jobs   []*job   // oldest first
	lanes  []*lane  // those that are free
	plans  []*plan  // the most recently used is last
	latest *plan    // of the last batch
	wanted []string // see Want
	crews  map[*engine.Engine]*crew

	booths    []*booth // those that are free
	borrowers int      // counts the jobs with mayBorrow

	eventCPU atomic.Int64  // a moving average, in ns
	streams  atomic.Uint64 // counts the calls of Pipeline.Judge
	logged   atomic.Int64  // events that went to debug
	limits   limits
	measures measures
	costs    costs
	probes   probes
	panics   panicLot
	tried    int // events, if the pool is for trials
}

// NewPool returns a pool for the beam. It keeps one worker more than Workers as a spare, so that no batch waits for a
// dead worker to be replaced.
func NewPool(config PoolConfig) (*Pool, error) { return newPool(config, 1) }

func newPool(config PoolConfig, spares int) (*Pool, error) {
	if config.Workers < 1 || config.Workers > maxWorkers {
		return nil, fmt.Errorf("a pool needs 1 to %d workers; it was given %d", maxWorkers, config.Workers)
	}
	config.Host = cmp.Or(config.Host, engine.NewHost(nil))
	p := &Pool{config: config, spares: spares, crews: map[*engine.Engine]*crew{}, measures: newMeasures(config.Metrics)}
	p.closed, p.close = context.WithCancelCause(context.Background())
	p.eventCPU.Store(int64(workerShare)) // until they prove cheap, events are shared out one by one
	for range config.Workers {
		p.lanes = append(p.lanes, &lane{Pool: p})
	}
	for i := range config.Booths.Count {
		p.booths = append(p.booths, &booth{config.Booths.At + i*BoothBytes})
	}
	if p.running.Go(p.retirePlans); spares > 0 {
		p.probes.next = make(chan probe, 1)
		p.probes.wanted.Store(true)
		p.running.Go(p.runProbes)
	}
	return p, nil
}

// Close ends the workers and any calls of Judge. It leaves the arena open.
func (p *Pool) Close() error {
	p.mu.Lock()
	p.close(ErrClosed)
	p.mu.Unlock()
	p.running.Wait()
	p.costs.report(p.config.Metrics, 0)
	return nil
}

// Judge spreads the batch over idle workers, oldest batch first, and sets out[i] for IDs[i]. An event that killed its
// worker, or held it up for too long, is Suspect. cpu is the time that the judged events took. Judge fails with a
// [CannotRunError] if this machine cannot run the menu.
//
// When ctx ends Judge returns promptly, with no error, and what was not judged
// is Unjudged. However it returns, the batch's place in the arena may be reused.
func (p *Pool) Judge(ctx context.Context, b Batch, out []parcel.Outcome) (cpu time.Duration, err error) {
	if len(out) < len(b.IDs) || b.Skip != nil && len(b.Skip) < len(b.IDs) ||
		b.Boards < 1 || b.OffsetsAt < 0 || b.OffsetsAt%4 != 0 || b.offsetsAt(len(b.IDs)) > len(p.config.Arena.Bytes) {
		return 0, errors.New("a batch needs its boards, and an outcome, a skip mark and an aligned row of offsets in the arena for each event")
	}
	initial := parcel.Outcome{Reason: parcel.Unjudged}
	if len(b.Menu.Lines) == 0 && len(b.examine) == 0 {
		initial.Reason = parcel.NoMenu
	}
	j := &job{Batch: b, out: out, todo: make([]int, 0, len(b.IDs)), done: make(chan struct{})}
	for i := range b.IDs {
		if !b.skips(i) {
			out[i], j.todo = initial, append(j.todo, i)
		}
	}
	if initial.Reason.Final() || len(j.todo) == 0 || ctx.Err() != nil {
		return 0, nil
	}
	if h := p.config.Histograms; h != nil && b.countedStage() == 1 {
		h.awaitDeclared(ctx, &b)
	}
	if err := p.add(j); err != nil {
		return 0, err
	}
	p.await(ctx, j)
	cpu, err = p.leave(j)
	if damage := p.soundness(j.plan); damage != nil {
		for i := range b.IDs {
			if !b.skips(i) {
				out[i] = initial
			}
		}
		return cpu, cmp.Or(err, damage)
	}
	return cpu, err
}

// soundness fails if one of a plan's releases has changed under its workers.
func (p *Pool) soundness(pl *plan) error {
	for _, c := range pl.crews {
		if err := c.engine.Sound(); err != nil {
			p.mu.Lock()
			defer p.mu.Unlock()
			c.end(err)
			return pl.failure()
		}
	}
	return nil
}

func (p *Pool) await(ctx context.Context, j *job) {
	timer := time.NewTimer(spreadAfter)
	defer timer.Stop()
	for {
		select {
		case <-timer.C:
			// Stage two can wait for a set-up. The beam cannot, so its slice should be seen to stall.
			if ready := p.spread(j); !ready && j.Full {
				j.showProgress()
			}
			if j.Full && j.Progress != nil {
				timer.Reset(progressPeriod)
			}
		case <-j.done:
			return
		case <-ctx.Done():
			return
		}
	}
}
