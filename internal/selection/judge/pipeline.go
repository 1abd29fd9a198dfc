package judge

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/format/summary"
	"valmont.example/kestrel/internal/selection/engine"
	"valmont.example/kestrel/internal/selection/menu"
	"valmont.example/kestrel/internal/util/hugepage"
)

// A chunk is sent off once it has ChunkEvents events or chunkFill bytes, or its table is full. If an algorithm wants larger
// batches, the chunk takes as many events as fit.
const (
	ChunkEvents = 32
	chunkFill   = hugepage.Bytes - 2*tableBytes // so that ordinary events stay on its first page
	tableBytes  = 4 * (parcel.MaxMember + 1)    // one event of the largest detector
	chunkBytes  = hugepage.Bytes + event.MaxEventBytes
)

// Case is a stored event to be judged in full.
type Case struct {
	parcel.Stored
	Fill    ids.Fill
	Menu    *menu.Menu
	Setting parcel.Setting
	// Block is as in a [Batch].
	Block uint64
	// Boards is the number in the fill's detector.
	Boards int
	// Suspect sends the event straight to a worker of its own.
	Suspect bool
	// Failing holds the algorithms that fail without running, by their indexes in the menu.
	Failing parcel.Set
	// Examine, unless it is nil, is called in place of judging the event, for tools that need more than an outcome. It gets
	// an evaluator with the event loaded. If it asks for a table that has yet to be computed, it is called again later, so
	// only its last call counts. An algorithm that kills or hangs its process on the event is among the evaluator's failures.
	Examine func(*menu.Evaluator)
	// KeepSummary, unless it is nil, gets the event's summary as soon as that is made, in place of [Judged.Summary]. So the
	// pipeline holds no summaries, which can be far larger than their events. It is called from another goroutine for each
	// judgement, with nil if that made none, and only its last call counts. All cases of one menu must have it, or none.
	KeepSummary func(summary []byte)
}

// Judged is the outcome of a Case. The verdict is the menu's judgement of the boards that are present, and its Boards
// field lists those that are missing.
type Judged struct {
	parcel.Verdict
	Fill  ids.Fill
	Menu  *menu.Menu
	Bytes int // of the event
	// Fatal means that an algorithm killed or hung a worker that had done nothing else.
	// The verdict is the one that holds if that algorithm is to blame.
	Fatal bool
	// Panicked means that an algorithm panicked on the event. The same holds for the verdict.
	Panicked bool
	// Summary is the event's encoded summary, if its verdict has Summaries.
	Summary []byte

	beamNs int64
}

// Pipeline judges a stream of stored events in bounded memory. It copies each
// into a chunk in the arena, and keeps several chunks with the pool at once.
// One goroutine may use it at a time.
type Pipeline struct {
	// Isolate makes the pipeline judge an event again, alone, if it is Suspect or an algorithm panics on it, since
	// its worker may be to blame. Each chunk does so for one event at a time. Its events have been judged before, so only
	// those that are judged alone count in the metrics.
	Isolate bool
	// Progress rises while the pipeline's events are being judged.
	Progress atomic.Uint64

	waiting atomic.Bool
	pool    *Pool
	trials  trials
	chunks  []chunk // a ring
	next    int
}

// chunk is a batch's place in the arena: its table of offsets, then its events.
type chunk struct {
	Batch
	end    int
	out    []parcel.Outcome
	judged []Judged
	done   chan error // nil unless the chunk is with the pool
}

// Pipelines is a pool with an arena of its own, divided among pipelines.
type Pipelines struct {
	All  []*Pipeline
	Pool *Pool
}

// NewPipelines makes its own arena, and ignores the one in config. Each chunk reserves about 10 MB, of which events of
// ordinary size touch a fifth.
func NewPipelines(config PoolConfig, chunksOfEach ...int) (_ *Pipelines, err error) {
	total := 0
	for _, chunks := range chunksOfEach {
		total += chunks
	}
	if config.Arena, err = engine.NewArena(total * chunkBytes); err != nil {
		return nil, err
	}
	for i := range total {
		config.Arena.Populate(i*chunkBytes, hugepage.Bytes)
	}
	ps := &Pipelines{}
	if ps.Pool, err = newPool(config, 0); err != nil {
		return nil, errors.Join(err, config.Arena.Close())
	}
	at := 0
	for _, chunks := range chunksOfEach {
		p := &Pipeline{pool: ps.Pool, chunks: make([]chunk, chunks)}
		for j := range p.chunks {
			c := &p.chunks[j]
			c.OffsetsAt, c.Full, c.Progress, at = at, true, &p.Progress, at+chunkBytes
			c.empty()
		}
		ps.All = append(ps.All, p)
	}
	return ps, nil
}

// Close ends the workers. No pipeline may be in use.
func (ps *Pipelines) Close() error {
	for _, p := range ps.All {
		p.trials.close()
	}
	return errors.Join(ps.Pool.Close(), ps.Pool.config.Arena.Close())
}

func (c *chunk) empty() {
	c.IDs, c.Skip, c.out, c.judged = c.IDs[:0], c.Skip[:0], c.out[:0], c.judged[:0]
	c.examine, c.summaryTo, c.blocks = c.examine[:0], c.summaryTo[:0], c.blocks[:0]
	c.end, c.done = c.OffsetsAt+tableBytes, nil
}

// Judge calls produce, which adds events, and gives a verdict on each to consume
// in the same order and goroutine. An event's bytes are free when add returns.
func (p *Pipeline) Judge(ctx context.Context, produce func(add func(Case) error) error, consume func(Judged)) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream := p.pool.streams.Add(1)
	advance := func() error {
		p.chunks[p.next].stream = stream
		p.send(ctx, &p.chunks[p.next])
		p.next = (p.next + 1) % len(p.chunks)
		p.waiting.Store(true)
		defer p.waiting.Store(false)
		return p.chunks[p.next].unload(consume)
	}
	err := produce(func(next Case) error {
		if len(next.Data) > event.MaxEventBytes {
			return fmt.Errorf("event %d of run %d has %d bytes, more than any event may", next.ID, next.Fill, len(next.Data))
		}
		if next.Boards < 1 || 4*next.Boards > tableBytes {
			return fmt.Errorf("event %d of run %d is of a detector with %d boards, which none can have", next.ID, next.Fill, next.Boards)
		}
		if !p.chunks[p.next].takes(&next) {
			if err := advance(); err != nil {
				return err
			}
		}
		p.load(&p.chunks[p.next], &next)
		return nil
	})
	for range p.chunks {
		if err != nil {
			cancel()
			_ = advance() // only to get the chunk back
		} else {
			err = advance()
		}
	}
	return err
}

// Waiting reports whether Judge is waiting for the workers, and not for events. Any goroutine may call it.
func (p *Pipeline) Waiting() bool { return p.waiting.Load() }

func (c *chunk) takes(next *Case) bool {
	n := len(c.IDs)
	wanted := n < ChunkEvents && c.end < c.OffsetsAt+tableBytes+chunkFill || n < next.Menu.Batch
	return n == 0 || wanted && 4*c.Boards*(n+1) <= tableBytes && c.end+len(next.Data) <= c.OffsetsAt+chunkBytes &&
		c.Fill == next.Fill && c.Menu == next.Menu && c.Setting == next.Setting && c.Boards == next.Boards && c.fatal == next.Menu.Instances(next.Failing)
}

func (p *Pipeline) load(c *chunk, next *Case) {
	arena, from := p.pool.config.Arena, c.end
	to := from + copy(arena.Bytes[from:], next.Data)
	c.end = (to + 7) &^ 7
	offsets := arena.Offsets(c.OffsetsAt+4*next.Boards*len(c.IDs), next.Boards)
	event.Index(arena.Bytes, from, to, uint32(next.Fill), next.ID, 0, offsets)
	missing := next.Setting.Mask(offsets)
	c.Fill, c.Menu, c.Setting, c.Boards = next.Fill, next.Menu, next.Setting, next.Boards
	if c.fatal = next.Menu.Instances(next.Failing); next.Examine != nil {
		c.examine = append(c.examine, next.Examine)
	}
	beamNs := (&event.Event{Data: arena.Bytes, Offsets: offsets}).BeamTime()
	if keep := next.KeepSummary; keep != nil {
		c.summaryTo = append(c.summaryTo, func(made []byte) {
			if made != nil {
				summary.SetBeamTime(made, beamNs)
			}
			keep(made)
		})
	}
	c.IDs, c.Skip, c.out = append(c.IDs, next.ID), append(c.Skip, next.Suspect), append(c.out, parcel.Outcome{Reason: parcel.Suspect})
	c.blocks = append(c.blocks, next.Block)
	c.judged = append(c.judged, Judged{
		Verdict: parcel.Verdict{Range: ids.One(next.ID), Boards: missing}, Fill: next.Fill, Menu: next.Menu, Bytes: len(next.Data),
		beamNs: beamNs,
	})
}

func (p *Pipeline) send(ctx context.Context, c *chunk) {
	if len(c.IDs) == 0 {
		return
	}
	c.done, c.repeated = make(chan error, 1), p.Isolate
	c.onResult = func(i int, r *result) { c.judged[i].Panicked, c.judged[i].Summary = r.panicked, r.summary }
	go func() {
		_, err := p.pool.Judge(ctx, c.Batch, c.out)
		err = errors.Join(err, ctx.Err())
		for i := range c.out {
			j := &c.judged[i]
			if j.Outcome = c.out[i]; err == nil && (j.Reason == parcel.Suspect || j.Panicked) && p.Isolate {
				alone := c.part(i, i+1)
				alone.onSummary = func(summary []byte) { j.Summary = summary }
				j.Outcome, j.Fatal, err = p.trials.judge(ctx, p.pool.config, alone, &j.Panicked)
			}
			if j.Summary != nil {
				summary.SetBeamTime(j.Summary, j.beamNs)
			}
		}
		c.done <- err
	}()
}

// unload waits for the chunk to come back from the pool, and empties it.
func (c *chunk) unload(consume func(Judged)) error {
	if c.done == nil {
		return nil
	}
	defer c.empty()
	if err := <-c.done; err != nil {
		return err
	}
	for _, j := range c.judged {
		consume(j)
	}
	return nil
}
