package judge

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"log/slog"
	"time"

	"github.com/zeebo/xxh3"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/selection/engine"
	"valmont.example/kestrel/internal/util/pace"
)

const (
	// spotOneIn is the share of the events that are sampled, by a hash of their IDs.
	spotOneIn = 16
	// spotRest is how many times as long as it has worked the checker of a node with one worker rests. So it takes 1% of
	// the workers' time at most.
	spotRest = 100
	// spotOverhead stands for the cost of copying an event and waking the worker.
	spotOverhead = 100 * time.Microsecond
	spotQueue    = 8
	// spotLinger is how long the worker is kept without an event.
	spotLinger = time.Minute
)

// SpotChecker runs stage one on a small sample of the events that a builder parks unjudged. That decides nothing. It
// only shows the control room whether each line still passes events, which stage two would show hours later if it lags
// or is held. The checker has a worker of its own, while it needs one, so no slice ever waits for it.
type SpotChecker struct {
	host    *engine.Host
	workers int
	report  func(Case, parcel.Outcome)
	next    chan Case
}

// NewSpotChecker returns a checker for a node with that many workers. It gives report each outcome of stage one.
func NewSpotChecker(host *engine.Host, workers int, report func(Case, parcel.Outcome)) *SpotChecker {
	return &SpotChecker{host, workers, report, make(chan Case, spotQueue)}
}

// Offer copies the event if it is in the sample and the checker has room. It never waits. Neither condition depends on
// what the event holds, so the sample is fair.
func (s *SpotChecker) Offer(c Case) {
	var id [8]byte
	if binary.LittleEndian.PutUint64(id[:], c.ID); xxh3.HashSeed(id[:], uint64(c.Fill))%spotOneIn != 0 || len(s.next) == cap(s.next) {
		return
	}
	c.Data = bytes.Clone(c.Data)
	select {
	case s.next <- c:
	default:
	}
}

// Run checks events until ctx ends.
func (s *SpotChecker) Run(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case first := <-s.next:
			if err := s.checkFrom(ctx, first); err != nil && ctx.Err() == nil {
				slog.Warn("cannot judge a sample of the events that are parked unjudged", "error", err)
				pace.Sleep(ctx, spotLinger)
			}
		}
	}
}

// checkFrom starts a worker, and checks events until none has come for spotLinger.
func (s *SpotChecker) checkFrom(ctx context.Context, c Case) (err error) {
	arena, err := engine.NewArena(tableBytes + event.MaxEventBytes)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, arena.Close()) }()
	pool, err := newPool(PoolConfig{Arena: arena, Host: s.host, Workers: 1, Quiet: true}, 0)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, pool.Close()) }()
	for {
		cost, err := s.check(ctx, pool, c)
		if err != nil {
			return err
		}
		pace.Sleep(ctx, cost*spotRest/time.Duration(s.workers))
		select {
		case c = <-s.next:
		case <-time.After(spotLinger):
			return nil
		case <-ctx.Done():
			return nil
		}
	}
}

// check judges one event, and returns the processor time that this cost.
func (s *SpotChecker) check(ctx context.Context, pool *Pool, c Case) (time.Duration, error) {
	arena, began := pool.config.Arena, time.Now()
	offsets := arena.Offsets(0, c.Boards)
	event.Index(arena.Bytes, tableBytes, tableBytes+copy(arena.Bytes[tableBytes:], c.Data), uint32(c.Fill), c.ID, 0, offsets)
	if missing := c.Setting.Mask(offsets); len(missing) > 0 { // a line is not to blame for missing such an event
		return spotOverhead, nil
	}
	var out [1]parcel.Outcome
	cpu, err := pool.Judge(ctx, Batch{Menu: c.Menu, Setting: c.Setting, Fill: c.Fill, Boards: c.Boards, IDs: []uint64{c.ID}}, out[:])
	switch out[0].Reason {
	case parcel.Suspect: // the worker has died on it, and its time was not measured
		cpu = max(time.Since(began), setAsideLimit)
	case parcel.Unjudged:
	default:
		s.report(c, out[0])
	}
	return cpu + spotOverhead, err
}
