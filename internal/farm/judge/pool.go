// Package judge runs menus in supervised child processes.
//
// Go can neither stop a goroutine nor survive os.Exit, so no algorithm runs in
// a node's own process. A child is this executable run again. It reads events
// in place from an [Arena] and judges one at a time, so its death or hang costs
// one event, and names it.
package judge

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/harness/scenario"
	"valmont.example/kestrel/internal/selection/menu"
	"valmont.example/kestrel/internal/util/telemetry"
)

// ErrClosed is returned for batches that a closed pool did not finish.
var ErrClosed = errors.New("the judging pool is closed")

const (
	maxWorkers = 1024
	// workerShare is the expected work for which one more child is worth waking.
	// A batch that is still unfinished after spreadAfter gets every idle child.
	workerShare = 2 * time.Millisecond
	spreadAfter = 5 * time.Millisecond
)

// PoolConfig describes a pool.
type PoolConfig struct {
	Arena *Arena
	// Workers is how many children may judge at once.
	Workers int
	Boards  int
	// Idle makes the children yield nearly all of a core to other work.
	Idle bool
	// Quiet leaves the failures of algorithms out of the log.
	Quiet   bool
	Cost    scenario.Cost
	Metrics *telemetry.Set
}

// Batch is events in the arena, to be judged under one menu and level.
type Batch struct {
	Menu  *menu.Menu
	Level int
	Run   uint32
	// Full asks for both stages, and not only the first.
	Full bool
	IDs  []uint64
	// OffsetsAt is the place in the arena, a multiple of 4, of a table with a
	// row for each ID: the event's Offsets, as places in the arena.
	OffsetsAt int
	// Skip, unless nil, marks events to leave out. Their outcomes are not written.
	Skip []bool
}

func (b *Batch) skips(i int) bool { return b.Skip != nil && b.Skip[i] }

// part is the batch of events from up to to.
func (b Batch) part(from, to, boards int) Batch {
	b.IDs, b.OffsetsAt = b.IDs[from:to], b.OffsetsAt+4*boards*from
	if b.Skip != nil {
		b.Skip = b.Skip[from:to]
	}
	return b
}

// Pool is a set of children. It is safe for concurrent use.
type Pool struct {
	config  PoolConfig
	shared  *Arena
	desk    desk
	free    chan int // dockets
	queue   queue
	closed  context.Context
	close   context.CancelFunc
	running sync.WaitGroup
	inUse   sync.RWMutex // shared by each call that touches the desk

	eventCPU atomic.Int64 // a moving average, in ns
	medians  [2]recentMedian
	stageNs  [2]*telemetry.Histogram
}

// NewPool starts the children, and returns once they are ready. One more than
// Workers is kept as a spare, so that no batch waits for a replacement to start.
func NewPool(config PoolConfig) (*Pool, error) { return newPool(config, 1) }

func newPool(config PoolConfig, spares int) (*Pool, error) {
	switch {
	case !childMainCalled.Load():
		return nil, errors.New("the program must call cli.Main or judge.ChildMain before it can judge events")
	case config.Workers < 1 || config.Workers > maxWorkers || config.Boards < 1:
		return nil, fmt.Errorf("a pool needs 1 to %d workers and a board; it was given %d and %d", maxWorkers, config.Workers, config.Boards)
	}
	s := settings{
		seats: config.Workers + spares, dockets: 2*config.Workers + 8, boards: config.Boards,
		idle: config.Idle, quiet: config.Quiet, cost: [2]time.Duration{config.Cost.Stage1, config.Cost.Stage2},
	}
	shared, err := NewArena(deskBytes(s))
	if err != nil {
		return nil, err
	}
	*settingsIn(shared.Bytes) = s
	p := &Pool{config: config, shared: shared, desk: deskIn(shared.Bytes), free: make(chan int, s.dockets)}
	p.queue = queue{limit: config.Workers, free: p.free}
	p.stageNs = [2]*telemetry.Histogram{config.Metrics.Histogram("stage1_ns"), config.Metrics.Histogram("stage2_ns")}
	p.closed, p.close = context.WithCancel(context.Background())
	for docket := range s.dockets {
		p.free <- docket
	}
	started := make(chan error, s.seats)
	for seat := range s.seats {
		p.running.Go(func() { p.supervise(seat, started) })
	}
	p.running.Go(p.watch)
	for range s.seats {
		if err := <-started; err != nil {
			return nil, errors.Join(fmt.Errorf("start a judging process: %w", err), p.Close())
		}
	}
	return p, nil
}

// Close ends the children and any calls of Judge. It leaves the arena open.
func (p *Pool) Close() error {
	p.close()
	p.running.Wait()
	p.inUse.Lock()
	defer p.inUse.Unlock()
	shared := p.shared
	if p.shared = nil; shared == nil {
		return nil
	}
	return shared.Close()
}

// Judge spreads the batch over idle workers, oldest batch first, and sets
// out[i] for IDs[i]. An event that killed its child, or passed the CPU limit,
// is Suspect. cpu is the time that the judged events took.
//
// When ctx ends Judge returns promptly, with no error, and what was not judged
// is Unjudged. However it returns, the batch's place in the arena may be reused.
func (p *Pool) Judge(ctx context.Context, b Batch, out []parcel.Outcome) (cpu time.Duration, err error) {
	if len(out) < len(b.IDs) || b.Skip != nil && len(b.Skip) < len(b.IDs) ||
		b.OffsetsAt < 0 || b.OffsetsAt%4 != 0 || b.OffsetsAt+4*p.config.Boards*len(b.IDs) > len(p.config.Arena.Bytes) {
		return 0, errors.New("a batch needs an outcome, a skip mark and an aligned row of offsets in the arena for each event")
	}
	initial := parcel.Outcome{Reason: parcel.Unjudged}
	if len(b.Menu.Lines) == 0 {
		initial.Reason = parcel.NoMenu
	}
	for i := range b.IDs {
		if !b.skips(i) {
			out[i] = initial
		}
	}
	if initial.Reason.Final() {
		return 0, nil
	}
	p.inUse.RLock()
	defer p.inUse.RUnlock()
	for from := 0; from < len(b.IDs) && ctx.Err() == nil && err == nil; from += docketEntries {
		var used time.Duration
		used, err = p.judgeDocket(ctx, b.part(from, min(from+docketEntries, len(b.IDs)), p.config.Boards), out[from:])
		cpu += used
	}
	return cpu, err
}

func (p *Pool) judgeDocket(ctx context.Context, b Batch, out []parcel.Outcome) (time.Duration, error) {
	if p.closed.Err() != nil {
		return 0, ErrClosed
	}
	j := &job{done: make(chan struct{})}
	select {
	case j.number = <-p.free:
	case <-ctx.Done():
		return 0, nil
	case <-p.closed.Done():
		return 0, ErrClosed
	}
	j.docket = &p.desk.dockets[j.number]
	defer p.queue.leave(j)
	events := j.docket.post(&b)
	if events == 0 {
		return 0, nil
	}
	j.docket.median = [2]uint64{p.medians[0].value.Load(), p.medians[1].value.Load()}
	j.wanted = 1 + int(time.Duration(p.eventCPU.Load())*time.Duration(events)/workerShare)
	p.queue.add(j)
	err := p.await(ctx, j)
	return p.collect(j.docket, &b, out), err
}

func (p *Pool) await(ctx context.Context, j *job) error {
	spread := time.NewTimer(spreadAfter)
	defer spread.Stop()
	for {
		select {
		case <-spread.C:
			p.queue.spread(j)
		case <-j.done:
			return j.err
		case <-ctx.Done():
			return nil
		case <-p.closed.Done():
			return ErrClosed
		}
	}
}

// collect copies out the results that are finished, and takes their measure.
func (p *Pool) collect(d *docket, b *Batch, out []parcel.Outcome) (cpu time.Duration) {
	judged := 0
	for i := range b.IDs {
		if e := &d.entries[i]; !b.skips(i) && e.state.Load() == finished {
			out[i] = e.outcome.expand()
			cpu += e.cpu[0] + e.cpu[1]
			judged++
			p.record(&e.result, b.Full)
		}
	}
	if judged > 0 {
		p.eventCPU.Store((7*p.eventCPU.Load() + int64(cpu)/int64(judged)) / 8)
	}
	return cpu
}

func (p *Pool) record(r *result, full bool) {
	for stage := range r.stages {
		if p.desk.cost[stage] > 0 {
			p.medians[stage].add(r.work[stage])
		}
		// Stage one's second run sees only survivors, which would skew its times.
		if stage == 1 || !full {
			p.stageNs[stage].Record(int64(r.cpu[stage]), 1)
		}
	}
	for _, mass := range r.massesMeV {
		if mass > 0 {
			p.config.Metrics.Histogram("dimuon_mass_mev").Record(int64(mass), 1)
		}
	}
}

// judgeAlone judges a batch's event i in a child that has done nothing else,
// so that Suspect can mean nothing but that the event is to blame.
func (p *Pool) judgeAlone(ctx context.Context, b Batch, i int) (parcel.Outcome, error) {
	alone, err := newPool(PoolConfig{Arena: p.config.Arena, Workers: 1, Boards: p.config.Boards, Idle: p.config.Idle, Quiet: p.config.Quiet}, 0)
	if err != nil {
		return parcel.Outcome{}, err
	}
	b.Skip = nil
	var out [1]parcel.Outcome
	_, err = alone.Judge(ctx, b.part(i, i+1, p.config.Boards), out[:])
	return out[0], errors.Join(err, ctx.Err(), alone.Close())
}
