package judge

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/selection/engine"
	"valmont.example/kestrel/internal/util/pace"
)

const (
	// sideRest is how many times as long as it has worked the side worker of a node with one worker rests. So it takes 1% of
	// the workers' time at most.
	sideRest = 100
	// sideOverhead stands for the cost of copying an event and waking the worker.
	sideOverhead = 100 * time.Microsecond
	// sideLinger is how long the worker is kept without an event.
	sideLinger = time.Minute
)

// sideCase is an event for a sideWorker.
type sideCase struct {
	Case
	full bool // both stages are to judge it
	// report, if it is set, gets the outcome, unless the event lacks a board or the worker has died on it.
	report func(parcel.Outcome)
	// reuse, if it is set, takes the event's bytes back once they have been copied, if it has room.
	reuse chan<- []byte
}

// sideWorker judges a small sample of events, and decides nothing. It has a process of its own, while it needs one, so no
// slice or task ever waits for it.
type sideWorker struct {
	host     *engine.Host
	workers  int // of the node
	priority engine.Priority
	next     chan sideCase
}

// offer drops the event if the worker has no room.
func (s *sideWorker) offer(c sideCase) {
	select {
	case s.next <- c:
	default:
	}
}

func (s *sideWorker) hasRoom() bool { return len(s.next) < cap(s.next) }

// Run judges events until ctx ends.
func (s *sideWorker) Run(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case first := <-s.next:
			if err := s.judgeFrom(ctx, first); err != nil && ctx.Err() == nil {
				slog.Warn("cannot judge a sample of events on the side", "error", err)
				pace.Sleep(ctx, sideLinger)
			}
		}
	}
}

// judgeFrom starts a worker, and judges events until none has come for sideLinger.
func (s *sideWorker) judgeFrom(ctx context.Context, c sideCase) (err error) {
	arena, err := engine.NewArena(tableBytes + event.MaxEventBytes)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, arena.Close()) }()
	pool, err := newPool(PoolConfig{Arena: arena, Host: s.host, Workers: 1, Priority: s.priority, Quiet: true}, 0)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, pool.Close()) }()
	for {
		cost, err := s.judge(ctx, pool, c)
		if err != nil {
			return err
		}
		pace.Sleep(ctx, cost*sideRest/time.Duration(s.workers))
		select {
		case c = <-s.next:
		case <-time.After(sideLinger):
			return nil
		case <-ctx.Done():
			return nil
		}
	}
}

// judge returns the processor time that an event has cost.
func (s *sideWorker) judge(ctx context.Context, pool *Pool, c sideCase) (time.Duration, error) {
	arena, began := pool.config.Arena, time.Now()
	offsets := arena.Offsets(0, c.Boards)
	event.Index(arena.Bytes, tableBytes, tableBytes+copy(arena.Bytes[tableBytes:], c.Data), uint32(c.Fill), c.ID, 0, offsets)
	select {
	case c.reuse <- c.Data:
	default:
	}
	if missing := c.Setting.Mask(offsets); len(missing) > 0 { // a line is not to blame for missing such an event
		return sideOverhead, nil
	}
	var out [1]parcel.Outcome
	b := Batch{Menu: c.Menu, Setting: c.Setting, Fill: c.Fill, Boards: c.Boards, IDs: []uint64{c.ID}, Full: c.full}
	if c.Examine != nil {
		b.examine = append(b.examine, c.Examine)
	}
	cpu, err := pool.Judge(ctx, b, out[:])
	switch reason := out[0].Reason; {
	case reason == parcel.Suspect: // the worker has died on it, and its time was not measured
		cpu = max(time.Since(began), setAsideLimit)
	case reason != parcel.Unjudged && c.report != nil:
		c.report(out[0])
	}
	if c.Examine != nil { // its algorithms are often so cheap that the rest is most of the cost
		cpu += sideOverhead
	}
	return cpu + sideOverhead, err
}
