package builder

import (
	"context"
	"errors"
	"fmt"
	"time"

	"valmont.example/kestrel/internal/farm/fetch"
	"valmont.example/kestrel/internal/farm/judge"
	"valmont.example/kestrel/internal/farm/tally"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/proto/wire"
)

type stage uint8

const (
	fetching stage = iota
	judging
	writing
	ended
)

// attempt is this builder's try at one slice.
type attempt struct {
	wire.Assign
	terms    *terms
	collided time.Time // the slice's first event
	cancel   context.CancelFunc
	trace    trace

	// The shift's lock guards these.
	stage stage
	since time.Time
}

// try takes an attempt to its end. Cancelling building stops it until its parcel
// is handed to the writer; after that only the end of the shift does.
func (s *shift) try(shift, building context.Context, a *attempt) wire.Result {
	result := wire.Result{Attempt: a.Attempt, Ending: wire.Dropped}
	durable, err := s.build(building, a, &result)
	switch {
	case err == nil:
		select {
		case err := <-durable:
			if err == nil {
				result.Ending = wire.Durable
			}
		case <-shift.Done():
		}
	case errors.Is(err, fetch.ErrTooLarge):
		result.Ending = wire.TooLarge
	case errors.Is(err, fetch.ErrDeposed):
		s.out.Close()
	case building.Err() == nil && !errors.Is(err, fetch.ErrReleased) && !errors.Is(err, fetch.ErrSourceLost):
		s.Log.Error("dropped a slice", "ids", a.Range, "error", err)
	}
	return result
}

// build fetches and judges the slice, and hands its parcel to the writer.
func (s *shift) build(ctx context.Context, a *attempt, result *wire.Result) (<-chan error, error) {
	slot, err := s.slots.take(ctx)
	if err != nil {
		return nil, err
	}
	defer s.slots.give(slot)

	boards := s.Site.Scenario.Detector.Boards
	entries := int(a.Range.Len()) * boards
	if result.Bytes = 4 * entries; result.Bytes > s.sliceBytes {
		return nil, fetch.ErrTooLarge
	}
	heading := parcel.Sheet{Run: a.terms.Run, Block: a.Block, Setting: a.Setting}
	heading.Masked = heading.Masked.Intersect(parcel.SetBelow(boards))
	job := &fetch.Job{
		Term: a.terms.Session, Run: a.terms.Run, Range: a.Range, Release: a.Release, Absent: a.Skip, Masked: heading.Masked,
		Data: s.slots.arena.Bytes, From: slot.from + (4*entries+63)&^63, To: slot.to, Offsets: s.slots.arena.Offsets(slot.from, entries),
	}
	err = s.fetcher.Fetch(ctx, job)
	a.trace.slowest, a.trace.waited = job.Slowest, job.Waited
	result.Bytes, result.Released = result.Bytes+job.Bytes, job.Released
	if err == nil && int64(job.Bytes) > int64(s.Site.Scenario.BufferBytes/2) {
		err = fetch.ErrTooLarge // no store could ever take its parcel, were all its events parked
	}
	if errors.Is(err, fetch.ErrTooLarge) && a.Range.Len() == 1 {
		s.Log.Error("an event is too large to build, and is dead time", "id", a.Range.First, "bytes", job.Bytes)
		p := deadParcel(heading, a.Range)
		tally.StageOne(s.Metrics, nil, &p.Sheet)
		return s.write(a, p), nil
	} else if err != nil {
		return nil, err
	}

	built := newSlice(job, s.readouts, heading)
	s.advance(a, judging)
	began := time.Now()
	outcomes, err := s.judge(ctx, a, built, slot.from)
	if err != nil {
		return nil, err
	}
	result.Judging = time.Since(began)
	p := built.pack(outcomes, &slot.held, &s.samples)
	built.faults.report(s.Metrics)
	s.count(job, outcomes, p)
	tally.StageOne(s.Metrics, a.terms.menus[p.Sheet.Menu], &p.Sheet)
	return s.write(a, p), nil
}

// write hands the parcel over. That waits while the stores take nothing, and the
// dispatcher must not hear meanwhile that the slice is making progress in stage one.
func (s *shift) write(a *attempt, p *parcel.Parcel) <-chan error {
	s.advance(a, writing)
	return s.writer.Write(p)
}

// judge runs stage one. What it has not reached by the slice's deadline stays Unjudged.
func (s *shift) judge(ctx context.Context, a *attempt, built *slice, offsetsAt int) ([]parcel.Outcome, error) {
	m := a.terms.menus[built.sheet.Menu]
	if m == nil {
		return nil, fmt.Errorf("the dispatcher sent no menu for block %d", a.Block)
	}
	outcomes := make([]parcel.Outcome, a.Range.Len())
	if len(m.Lines) == 0 {
		for i := range outcomes {
			outcomes[i].Reason = parcel.NoMenu
		}
		return outcomes, nil
	}
	batch := judge.Batch{Menu: m, Level: built.sheet.Level, Run: built.Run, OffsetsAt: offsetsAt, Skip: built.unjudgeable()}
	batch.IDs = make([]uint64, len(outcomes))
	for i := range batch.IDs {
		batch.IDs[i] = a.Range.First + uint64(i)
	}
	return outcomes, s.untilParking(ctx, a, batch.Skip, outcomes, func(ctx context.Context) error {
		_, err := s.pool.Judge(ctx, batch, outcomes)
		return err
	})
}

func (b *Builder) count(job *fetch.Job, outcomes []parcel.Outcome, p *parcel.Parcel) {
	b.built.Add(int64(len(outcomes)))
	b.builtBytes.Add(int64(job.Bytes))
	b.parked.Add(int64(len(p.Events)))
	for _, v := range p.Sheet.Verdicts {
		if v.Reason == parcel.Unjudged {
			b.unjudged.Add(int64(v.Len()))
		}
	}
}
