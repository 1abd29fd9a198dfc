package judge

import (
	"context"
	"errors"
	"log/slog"
	"maps"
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
	// benched says until when each algorithm is left out that has killed or hung the process. Only Run uses it.
	benched map[benchedInstance]time.Time
}

type benchedInstance struct {
	menu     string
	instance int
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
		pace.Sleep(ctx, s.restAfter(cost))
		select {
		case c = <-s.next:
		case <-time.After(sideLinger):
			return nil
		case <-ctx.Done():
			return nil
		}
	}
}

func (s *sideWorker) restAfter(cost time.Duration) time.Duration {
	return cost * sideRest / time.Duration(s.workers)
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
		cpu, err := s.examine(ctx, pool, b)
		return cpu + 2*sideOverhead, err // its algorithms are often so cheap that the rest is most of the cost
	}
	cpu, err := pool.Judge(ctx, b, out[:])
	switch reason := out[0].Reason; {
	case reason == parcel.Suspect: // the worker has died on it, and its time was not measured
		cpu = max(time.Since(began), setAsideLimit)
	case reason != parcel.Unjudged && c.report != nil:
		c.report(out[0])
	}
	return cpu + sideOverhead, err
}

// examine gives each algorithm its full time for one event, and tries again without any that kills or hangs the process.
// Otherwise a histogram would lack just the busy events, or those on which another histogram's algorithm fails. Such an
// algorithm takes the rest for the time that it has wasted, and the others go on. Only their time is returned.
func (s *sideWorker) examine(ctx context.Context, pool *Pool, b Batch) (time.Duration, error) {
	now, version := time.Now(), b.Menu.BaseVersion()
	maps.DeleteFunc(s.benched, func(_ benchedInstance, until time.Time) bool { return until.Before(now) })
	for benched := range s.benched {
		if benched.menu == version {
			b.fatal = b.fatal.Union(parcel.SetOf(benched.instance))
		}
	}
	var culprit int
	b.alone, b.onResult = true, func(_ int, r *result) { culprit = r.culprit }
	for began := now; ; began = time.Now() {
		var out [1]parcel.Outcome
		cpu, err := pool.Judge(ctx, b, out[:])
		if err != nil || out[0].Reason != parcel.Suspect {
			return cpu, err
		}
		wasted := max(time.Since(began), setAsideLimit)
		if culprit < 0 || b.fatal.Has(culprit) {
			return wasted, nil
		}
		b.fatal = b.fatal.Union(parcel.SetOf(culprit))
		s.benched[benchedInstance{version, culprit}] = time.Now().Add(s.restAfter(wasted) * time.Duration(1+len(s.benched)))
	}
}
