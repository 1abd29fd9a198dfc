package builder

import (
	"bytes"
	"slices"
	"sync/atomic"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/farm/fetch"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/wire"
	"valmont.example/kestrel/internal/site"
)

// slice turns fetched events and stage one's outcomes into a parcel.
type slice struct {
	*fetch.Job
	readouts []site.Node
	sheet    parcel.Sheet
	flaws    map[uint64][]fetch.Flaw
	missing  map[uint64][]uint16 // the boards of each event that is not whole
	faults   sliceFaults
	tooLarge []error // one for each event that is dead time for its size
}

// newSlice takes a job that has been fetched. It makes Absent, in the job's offsets,
// the boards that are masked or out of step, so that no algorithm sees them.
func newSlice(job *fetch.Job, readouts []site.Node, heading parcel.Sheet) *slice {
	s := &slice{Job: job, readouts: readouts, sheet: heading, flaws: map[uint64][]fetch.Flaw{}, missing: map[uint64][]uint16{}, faults: sliceFaults{boards: boardFaults{}}}
	// An earlier attempt may have had a board that this one lacks, and been released. A restarted readout cannot tell,
	// so every such sheet is provisional, and the ledger lets the earlier one win.
	s.sheet.Provisional = len(job.Absent) > 0 || heading.Covered
	for _, f := range job.Flaws {
		s.flaws[f.ID] = append(s.flaws[f.ID], f)
		s.sheet.Provisional = s.sheet.Provisional || f.Entry == wire.Lost || f.Entry == wire.Overflow
	}
	for i := range job.Range.Len() {
		id := job.Range.First + i
		inStep := job.Clocks != nil && job.Clocks[i].Agrees()
		if !inStep || len(job.Flaws) > 0 && len(s.flaws[id]) > 0 || len(job.Absent) > 0 || !heading.Masked.Empty() {
			s.inspect(s.event(id), inStep)
		}
	}
	s.faults.unsupplied = s.unsupplied()
	return s
}

// inspect finds the boards that an event lacks, and why.
func (s *slice) inspect(e event.Event, inStep bool) {
	for _, f := range s.flaws[e.ID] {
		s.faults.boards.addFlaw(f, s.readouts[f.Readout], e, s.sheet.Masked)
	}
	missing := s.sheet.Mask(e.Offsets) // first, since a masked board has no vote
	if !inStep {
		outvoted := e.Outvote()
		s.faults.boards.addOutOfStep(outvoted)
		missing = append(missing, outvoted...)
		slices.Sort(missing)
	}
	if len(missing) > 0 {
		s.missing[e.ID] = missing
	}
}

// unsupplied counts the events that no builder could have made whole, because a readout with unmasked boards was not
// to be asked, or had lost its part.
func (s *slice) unsupplied() (events int64) {
	needed := func(readout int) bool {
		return readout < len(s.readouts) && !model.AllMasked(s.readouts[readout], s.sheet.Masked)
	}
	if slices.ContainsFunc(s.Absent, needed) {
		return int64(s.Range.Len())
	}
	gone := func(f fetch.Flaw) bool {
		return (f.Entry == wire.Lost || f.Entry == wire.Overflow) && needed(f.Readout)
	}
	for _, flaws := range s.flaws {
		if slices.ContainsFunc(flaws, gone) {
			events++
		}
	}
	return events
}

// unjudgeable marks the events that stage one is not to see.
func (s *slice) unjudgeable() []bool {
	skip := make([]bool, s.Range.Len())
	for id := range s.flaws {
		skip[id-s.Range.First] = s.lost(s.event(id))
	}
	return skip
}

// lost reports whether an event is dead time: no readout has a byte of it.
func (s *slice) lost(e event.Event) bool {
	flaws := s.flaws[e.ID]
	return len(flaws) > 0 && !slices.ContainsFunc(flaws, func(f fetch.Flaw) bool { return len(f.Record) > 0 }) &&
		!slices.ContainsFunc(e.Offsets, func(at uint32) bool { return at != event.Absent })
}

func (s *slice) event(id uint64) event.Event { return eventOf(s.Job, id) }

func eventOf(j *fetch.Job, id uint64) event.Event {
	boards := len(j.Offsets) / int(j.Range.Len())
	return event.Event{Fill: uint32(j.Fill), ID: id, Data: j.Data, Offsets: j.Offsets[int(id-j.Range.First)*boards:][:boards]}
}

// busyEvents lists the places of the events that have brought half as much again as the median. A search's
// work grows faster than its hits, so parking these spares stage one the most for the room that they take.
func busyEvents(j *fetch.Job, ignored parcel.Set) (busy []int) {
	sizes := make([]int, j.Range.Len())
	for i := range sizes {
		e := eventOf(j, j.Range.First+uint64(i))
		sizes[i] = e.Size()
		for board := range ignored.All() {
			sizes[i] -= len(e.Fragment(board))
		}
	}
	median := slices.Sorted(slices.Values(sizes))[len(sizes)/2]
	for i, size := range sizes {
		if size > median*3/2 {
			busy = append(busy, i)
		}
	}
	return busy
}

// deadParcel records a whole slice as dead time.
func deadParcel(heading parcel.Sheet, r ids.Range) *parcel.Parcel {
	heading.Add(parcel.Verdict{Range: r, Outcome: parcel.Outcome{Reason: parcel.DeadTime}})
	return &parcel.Parcel{Sheet: heading}
}

// pack makes the parcel. The events that it holds are gathered in *held.
func (s *slice) pack(outcomes []parcel.Outcome, held *[]byte, samples *sampleBudget) *parcel.Parcel {
	p := &parcel.Parcel{Sheet: s.sheet}
	*held = slices.Grow((*held)[:0], s.heldBytes(outcomes))
	for id := s.Range.First; id < s.Range.End; {
		e, rest := s.event(id), outcomes[id-s.Range.First:]
		v := s.verdict(&e, rest[0], samples)
		if !v.Held && s.ordinary(id) { // the same verdict holds for ordinary neighbours with the same outcome
			for v.End < s.Range.End && rest[v.Len()] == rest[0] && s.ordinary(v.End) {
				v.End++
			}
		}
		if id = v.End; v.Held {
			start := len(*held)
			*held = s.appendEvent(*held, &e, v)
			p.Events = append(p.Events, parcel.Stored{ID: e.ID, Data: (*held)[start:]})
			if v.Reason == parcel.Parked && len(v.Boards) == 0 {
				samples.earn(len(*held) - start)
			}
		}
		p.Sheet.Provisional = p.Sheet.Provisional || len(v.Boards) > 0
		p.Sheet.Add(v)
	}
	return p
}

// heldBytes estimates the size of the events that stage one has not rejected. Growing that memory step by step would
// delay the first slices that are parked whole by hundreds of milliseconds.
func (s *slice) heldBytes(outcomes []parcel.Outcome) int {
	held := 0
	for i := range outcomes {
		if !outcomes[i].Reason.Final() {
			held++
		}
	}
	return s.Bytes / len(outcomes) * (held + held/8)
}

// ordinary reports whether an event's verdict follows from its outcome alone.
func (s *slice) ordinary(id uint64) bool {
	return !s.mayBeOversized() && (len(s.flaws)+len(s.missing) == 0 || s.flaws[id] == nil && s.missing[id] == nil)
}

func (s *slice) mayBeOversized() bool { return s.Bytes-s.Spread > event.MaxEventBytes }

// verdict is what the sheet says of an event. One that lacks boards is parked or
// rejected as stage one says, unless it is parked as a sample.
func (s *slice) verdict(e *event.Event, outcome parcel.Outcome, samples *sampleBudget) parcel.Verdict {
	v := parcel.Verdict{Range: ids.One(e.ID), Outcome: outcome, Boards: s.missing[e.ID], Held: !outcome.Reason.Final()}
	switch {
	case s.oversized(e, outcome):
		s.tooLarge = append(s.tooLarge, event.TooLarge(e.ID, e.Size()))
		fallthrough
	case s.lost(*e):
		return parcel.Verdict{Range: v.Range, Outcome: parcel.Outcome{Reason: parcel.DeadTime}}
	case v.Held || len(v.Boards) == 0:
	case !outcome.Partly && outcome.Reason != parcel.NoMenu && samples.spend(e):
		v.Outcome, v.Held = parcel.Outcome{Reason: parcel.Parked}, true
	default:
		v.Finish()
	}
	return v
}

// oversized reports whether the event is too large to be parked. Stage one's rejection
// must not count then: whether it is reached in time depends on the clock.
func (s *slice) oversized(e *event.Event, outcome parcel.Outcome) bool {
	return s.mayBeOversized() && outcome.Reason != parcel.NoMenu && e.Size() > event.MaxEventBytes
}

// appendEvent appends the event's fragments in board order. A flawed record goes
// in just as it arrived, provided that readers would find no other fragments for it.
func (s *slice) appendEvent(dst []byte, e *event.Event, v parcel.Verdict) []byte {
	start, flaws := len(dst), s.flaws[e.ID]
	dst = e.AppendTo(dst)
	hasMore := func(f fetch.Flaw) bool { return !bytes.Equal(f.Record, appendPart(nil, e, s.readouts[f.Readout])) }
	if !slices.ContainsFunc(flaws, hasMore) { // as when a board is silent, which spoils every event at once
		return dst
	}
	arrived := make([]byte, 0, len(dst)-start)
	for _, r := range s.readouts {
		if at := slices.IndexFunc(flaws, func(f fetch.Flaw) bool { return f.Readout == r.Index }); at >= 0 {
			arrived = append(arrived, flaws[at].Record...)
			continue
		}
		arrived = appendPart(arrived, e, r)
	}
	alone := parcel.Sheet{Fill: ids.Fill(e.Fill), Setting: s.sheet.Setting, Verdicts: []parcel.Verdict{v}}
	read, _ := event.Parse(arrived, e.Fill, e.ID, len(e.Offsets))
	if len(arrived) > event.MaxEventBytes || !bytes.Equal(read.AppendTo(nil), dst[start:]) ||
		alone.Boards(parcel.Stored{ID: e.ID, Data: arrived}) != len(e.Offsets) {
		return dst
	}
	return append(dst[:start], arrived...)
}

// appendPart appends the fragments that an event has from one readout.
func appendPart(dst []byte, e *event.Event, r site.Node) []byte {
	part := event.Event{Data: e.Data, Offsets: e.Offsets[r.FirstBoard:][:r.Boards]}
	return part.AppendTo(dst)
}

// mostSampleBytes bounds what a sampleBudget saves up. When a board dies, all builders spend their savings at once.
const mostSampleBytes = 1 << 20

// sampleBudget is the bytes that a builder may park of incomplete events which stage
// one rejects: a quarter of those of the whole events that it has lately parked. Stage
// two keeps some of them; see [parcel.Sheet.WithSamples].
type sampleBudget struct{ bytes atomic.Int64 }

func (b *sampleBudget) earn(parkedBytes int) {
	if b.bytes.Load() < mostSampleBytes {
		b.bytes.Add(int64(parkedBytes / 4))
	}
}

// spend may go into debt by one event, which saves measuring any while there is no budget.
func (b *sampleBudget) spend(e *event.Event) bool {
	if b.bytes.Load() <= 0 {
		return false
	}
	b.bytes.Add(-int64(e.Size()))
	return true
}
