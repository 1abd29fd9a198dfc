// Package judge runs menus in supervised child processes.
//
// Go can neither stop a goroutine nor survive os.Exit, so no algorithm runs in a node's own process. A child is another
// run of this executable. It reads events in place from an [Arena], and judges one at a time. The invariant is that a
// child's death or hang affects only one event, and that the pool knows which.
package judge

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/selection/menu"
	"valmont.example/kestrel/internal/util/pace"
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
	// Idle makes the children yield nearly all of a core to other work.
	Idle bool
	// Quiet leaves the failures of algorithms out of the log.
	Quiet   bool
	Metrics *telemetry.Set

	papers []*os.File // an Examiner's questions and answers
}

// Batch is events in the arena, to be judged under one setting. Boards that are
// missing or masked must be Absent in their offsets.
type Batch struct {
	Menu    *menu.Menu
	Setting parcel.Setting
	Fill    ids.Fill
	// Boards is the number in the fill's detector.
	Boards int
	// Partly says that some offsets are [event.Unfetched]. An event that stage one does not reject from that part must
	// be built whole and judged again.
	Partly bool
	// Full asks for both stages, and not only the first.
	Full bool
	IDs  []uint64
	// OffsetsAt is the place in the arena, a multiple of 4, of a table with a
	// row for each ID: the event's Offsets, as places in the arena.
	OffsetsAt int
	// Skip, unless nil, marks events to leave out. Their outcomes are not written.
	Skip []bool
	// Progress, unless nil, rises every few hundredths of a second while children
	// work on this batch or on those ahead of it.
	Progress *atomic.Uint64

	alone        bool       // the child does nothing else, and gets its full time
	repeated     bool       // the events have been counted before
	fatal        parcel.Set // instances that fail without running
	unchecked    parcel.Set // instances whose fingerprints the children do not check
	briefs       []brief    // for the children to check themselves by
	fingerprints bool       // the IDs name instances to take the fingerprints of
	places       string     // those fingerprints' Events
	setUpPanic   *string    // unless nil, the one ID names an instance that is only to be set up, and this gets its panic
	papers       []int64    // unless empty, the number of a question about each of at most ChunkEvents events
	reader       *worker    // unless nil, the child that is only to read the menu
	onResult     func(i int, r *result)
}

func (b *Batch) task() task {
	switch {
	case b.reader != nil:
		return readMenu
	case b.fingerprints:
		return fingerprint
	case b.setUpPanic != nil:
		return trySetUp
	case len(b.papers) > 0:
		return examine
	case b.Partly:
		return screen
	case b.Full:
		return bothStages
	}
	return stageOne
}

func (b *Batch) showProgress() {
	if b.Progress != nil {
		b.Progress.Add(1)
	}
}

func (b *Batch) skips(i int) bool { return b.Skip != nil && b.Skip[i] }

// part is the batch of events from up to to.
func (b Batch) part(from, to int) Batch {
	b.IDs, b.OffsetsAt = b.IDs[from:to], b.OffsetsAt+4*b.Boards*from
	if b.Skip != nil {
		b.Skip = b.Skip[from:to]
	}
	if len(b.papers) > 0 {
		b.papers = b.papers[from:to]
	}
	return b
}

// Pool is a set of children. It is safe for concurrent use.
type Pool struct {
	config  PoolConfig
	memory  *Arena
	shared  shared
	free    chan int // slots
	queue   queue
	closed  context.Context
	close   context.CancelFunc
	running sync.WaitGroup
	inUse   sync.RWMutex // shared by each call that touches shared memory

	eventCPU atomic.Int64 // a moving average, in ns
	limits   limits
	measures measures
	costs    costs
	probes   probes
}

// NewPool starts the children, and returns once they are ready. One more than
// Workers is kept as a spare, so that no batch waits for a replacement to start.
func NewPool(config PoolConfig) (*Pool, error) { return newPool(config, 1) }

func newPool(config PoolConfig, spares int) (*Pool, error) {
	switch {
	case !childMainCalled.Load():
		return nil, errors.New("the program must call cli.Main or judge.ChildMain before it can judge events")
	case config.Workers < 1 || config.Workers > maxWorkers:
		return nil, fmt.Errorf("a pool needs 1 to %d workers; it was given %d", maxWorkers, config.Workers)
	}
	s := settings{children: config.Workers + spares, slots: 2*config.Workers + 8, idle: config.Idle, quiet: config.Quiet}
	memory, err := NewArena(sharedBytes(s))
	if err != nil {
		return nil, err
	}
	*settingsIn(memory.Bytes) = s
	p := &Pool{config: config, memory: memory, shared: sharedIn(memory.Bytes), free: make(chan int, s.slots), measures: newMeasures(config.Metrics)}
	p.queue, p.limits.hungAt = queue{limit: config.Workers, free: p.free, watchdog: pace.NewChore()}, map[string]time.Time{}
	p.closed, p.close = context.WithCancel(context.Background())
	for slot := range s.slots {
		p.free <- slot
	}
	started := make(chan error, s.children)
	for number := range s.children {
		p.running.Go(func() { p.supervise(number, started) })
	}
	if p.running.Go(p.watch); spares > 0 { // only the beam's pool has any
		p.probes.next = make(chan probe, 1)
		p.probes.wanted.Store(true)
		p.running.Go(p.runProbes)
	}
	for range s.children {
		if err := <-started; err != nil {
			return nil, errors.Join(fmt.Errorf("start a judging process: %w", err), p.Close())
		}
	}
	return p, nil
}

// Close ends the children and any calls of Judge. It leaves the arena open.
func (p *Pool) Close() error {
	for _, w := range p.queue.children() {
		w.profiler.Close() // while the child lives to give its part of a profile
	}
	p.close()
	p.running.Wait()
	p.costs.report(p.config.Metrics, 0)
	p.inUse.Lock()
	defer p.inUse.Unlock()
	memory := p.memory
	if p.memory = nil; memory == nil {
		return nil
	}
	return memory.Close()
}

// Judge spreads the batch over idle workers, oldest batch first, and sets
// out[i] for IDs[i]. An event that killed its child, or held it up for too long,
// is Suspect. cpu is the time that the judged events took. It fails with a [menu.ChangedError]
// before it would use an algorithm that is not the menu's.
//
// When ctx ends Judge returns promptly, with no error, and what was not judged
// is Unjudged. However it returns, the batch's place in the arena may be reused.
func (p *Pool) Judge(ctx context.Context, b Batch, out []parcel.Outcome) (cpu time.Duration, err error) {
	if len(out) < len(b.IDs) || b.Skip != nil && len(b.Skip) < len(b.IDs) ||
		b.Boards < 1 || b.OffsetsAt < 0 || b.OffsetsAt%4 != 0 || b.OffsetsAt+4*b.Boards*len(b.IDs) > len(p.config.Arena.Bytes) {
		return 0, errors.New("a batch needs its boards, and an outcome, a skip mark and an aligned row of offsets in the arena for each event")
	}
	initial := parcel.Outcome{Reason: parcel.Unjudged}
	if len(b.Menu.Lines) == 0 && b.task() != examine {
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
	return p.runChecked(ctx, b, out)
}

// run gives a batch to the children, a slot at a time.
func (p *Pool) run(ctx context.Context, b Batch, out []parcel.Outcome) (cpu time.Duration, err error) {
	p.inUse.RLock()
	defer p.inUse.RUnlock()
	widths := widthsOf(b.Menu)
	most := min(slotEntries, slotSetBytes/widths.total())
	for from := 0; from < len(b.IDs); from += most {
		part := b.part(from, min(from+most, len(b.IDs)))
		for again := true; again && ctx.Err() == nil && err == nil; again = part.Skip != nil {
			var used time.Duration
			used, part.Skip, err = p.runSlot(ctx, part, out[from:])
			cpu += used
		}
	}
	return cpu, err
}

// runSlot judges a batch that fits in one slot. If frozen children left some events undone, done marks all the other
// events, to be skipped in a retry.
func (p *Pool) runSlot(ctx context.Context, b Batch, out []parcel.Outcome) (cpu time.Duration, done []bool, err error) {
	if p.closed.Err() != nil {
		return 0, nil, ErrClosed
	}
	j := &job{batch: &b, only: b.reader, done: make(chan struct{})}
	select {
	case j.number = <-p.free:
	case <-ctx.Done():
		return 0, nil, nil
	case <-p.closed.Done():
		return 0, nil, ErrClosed
	}
	j.slot = &p.shared.slots[j.number]
	defer p.queue.leave(j)
	events := j.slot.post(&b)
	if events == 0 {
		return 0, nil, nil
	}
	j.wanted = 1 + int(time.Duration(p.eventCPU.Load())*time.Duration(events)/workerShare)
	p.queue.add(j)
	err = p.await(ctx, j)
	cpu, done = p.collect(j.slot, &b, out)
	return cpu, done, err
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

// incomplete reports whether an event lacks a board that is not masked. No line could save it, and the
// board may be why an algorithm fails on it, so that counts against no algorithm.
func (p *Pool) incomplete(b *Batch, i int) bool {
	if b.task() != stageOne && b.task() != bothStages {
		return false
	}
	for board, at := range p.config.Arena.Offsets(b.OffsetsAt+4*b.Boards*i, b.Boards) {
		if at == event.Absent && !b.Setting.Masked.Has(board) {
			return true
		}
	}
	return false
}

// collect copies out the finished results, and adds them to the metrics.
func (p *Pool) collect(s *slot, b *Batch, out []parcel.Outcome) (cpu time.Duration, done []bool) {
	var (
		judged  int64
		longest time.Duration
		sets    strings.Builder
	)
	for i := range b.IDs {
		e := &s.entries[i]
		switch {
		case b.skips(i) || e.state.Load() != finished:
			continue
		case e.death == frozen:
			if done == nil {
				done = slices.Repeat([]bool{true}, len(b.IDs))
			}
			done[i] = false
			continue
		case b.reader != nil:
			continue
		case (e.death != alive || len(e.failures.all()) > 0) && p.incomplete(b, i):
			e.failures = result{}.failures
		case e.death != alive:
			p.measures.recordDeath(&e.result, b)
			p.offerProbe(b.part(i, i+1))
		}
		if out[i] = (parcel.Outcome{Reason: e.reason, Partly: e.partly}); e.hasSets {
			s.widths.read(s.setsOf(i), &out[i], &sets)
		}
		cpu, longest, judged = cpu+e.cpu[0]+e.cpu[1], max(longest, e.longest), judged+1
		if b.alone || !b.repeated {
			p.measures.record(&e.result, b)
			p.measures.recordPoints(b.Menu, s.plots.points[e.points.from:e.points.to])
		}
		if b.onResult != nil {
			b.onResult(i, &e.result)
		}
	}
	if b.setUpPanic != nil {
		*b.setUpPanic = string(s.setUpPanic[:s.setUpPanicBytes])
	}
	p.costs.add(&s.costs, b.Menu)
	if judged > 0 {
		p.eventCPU.Store((7*p.eventCPU.Load() + int64(cpu)/judged) / 8)
		p.limits.noteStage(longest)
		b.showProgress()
	}
	return cpu, done
}
