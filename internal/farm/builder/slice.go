package builder

import (
	"slices"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/farm/fetch"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/proto/wire"
	"valmont.example/kestrel/internal/site"
)

// slice turns fetched events and stage one's outcomes into a parcel.
type slice struct {
	*fetch.Job
	readouts []site.Node
	flaws    map[uint64][]fetch.Flaw
	sheet    parcel.Sheet
}

func newSlice(job *fetch.Job, readouts []site.Node, heading parcel.Sheet) *slice {
	s := &slice{Job: job, readouts: readouts, sheet: heading, flaws: map[uint64][]fetch.Flaw{}}
	// An earlier attempt may have had what a restarted or absent readout now
	// lacks, and been released. The ledger lets such a sheet win over a weak one.
	s.sheet.Weak = len(job.Absent) > 0
	for _, f := range job.Flaws {
		s.flaws[f.ID] = append(s.flaws[f.ID], f)
		s.sheet.Weak = s.sheet.Weak || f.Entry == wire.Lost
	}
	return s
}

// flawed marks the events that stage one is not to see.
func (s *slice) flawed() []bool {
	skip := make([]bool, s.Range.Len())
	for id := range s.flaws {
		skip[id-s.Range.First] = true
	}
	return skip
}

func (s *slice) event(id uint64) event.Event {
	boards := len(s.Offsets) / int(s.Range.Len())
	return event.Event{Run: s.Run, ID: id, Data: s.Data, Offsets: s.Offsets[int(id-s.Range.First)*boards:][:boards]}
}

// dead is the parcel that records the whole slice as dead time.
func (s *slice) dead() *parcel.Parcel {
	s.sheet.Add(parcel.Verdict{Range: s.Range, Outcome: parcel.Outcome{Reason: parcel.DeadTime}})
	return &parcel.Parcel{Sheet: s.sheet}
}

// pack makes the parcel. The events that it holds are gathered in *held.
func (s *slice) pack(outcomes []parcel.Outcome, held *[]byte) *parcel.Parcel {
	p := &parcel.Parcel{Sheet: s.sheet}
	*held = (*held)[:0]
	for i, outcome := range outcomes {
		e := s.event(s.Range.First + uint64(i))
		flaws := s.flaws[e.ID]
		v := s.verdict(&e, flaws, outcome)
		if v.Held {
			start := len(*held)
			*held = s.appendEvent(*held, &e, flaws)
			if data := (*held)[start:]; len(data) == 0 || len(data) > event.MaxEventBytes {
				v = parcel.Verdict{Range: v.Range, Outcome: parcel.Outcome{Reason: parcel.DeadTime}}
			} else {
				p.Events = append(p.Events, parcel.Stored{ID: e.ID, Data: data})
			}
		}
		p.Sheet.Add(v)
	}
	return p
}

// verdict is what the sheet says of an event. Without an absent readout's boards
// it cannot be saved, so it is kept, in quarantine, only if stage one would have parked it.
func (s *slice) verdict(e *event.Event, flaws []fetch.Flaw, outcome parcel.Outcome) parcel.Verdict {
	v := parcel.Verdict{Range: ids.One(e.ID), Outcome: outcome, Held: !outcome.Reason.Final()}
	switch {
	case slices.ContainsFunc(flaws, func(f fetch.Flaw) bool { return f.Entry == wire.Overflow }), s.oversized(e, outcome):
		v.Outcome, v.Held = parcel.Outcome{Reason: parcel.DeadTime}, false
	case len(flaws) > 0 || len(s.Absent) > 0:
		v.Outcome, v.Boards, v.Held = parcel.Outcome{Reason: parcel.Incomplete}, e.Missing(), v.Held || len(flaws) > 0
	}
	return v
}

// oversized reports whether the event is too large to be parked. Stage one's rejection
// must not count then: whether it is reached in time depends on the clock.
func (s *slice) oversized(e *event.Event, outcome parcel.Outcome) bool {
	return s.Bytes-s.Spread > event.MaxEventBytes && outcome.Reason != parcel.NoMenu && e.Size() > event.MaxEventBytes
}

// appendEvent appends the event's fragments in board order, and a flawed record just as it arrived.
func (s *slice) appendEvent(dst []byte, e *event.Event, flaws []fetch.Flaw) []byte {
	if len(flaws) == 0 {
		return e.AppendTo(dst)
	}
	for _, r := range s.readouts {
		if at := slices.IndexFunc(flaws, func(f fetch.Flaw) bool { return f.Readout == r.Index }); at >= 0 {
			dst = append(dst, flaws[at].Record...)
			continue
		}
		part := event.Event{Data: e.Data, Offsets: e.Offsets[r.FirstBoard:][:r.Boards]}
		dst = part.AppendTo(dst)
	}
	return dst
}

// Pack makes the parcel of a fetched slice from stage one's outcomes. heading
// gives its run, block and setting. It does no I/O, so a simulation can call it.
func Pack(job *fetch.Job, readouts []site.Node, heading parcel.Sheet, outcomes []parcel.Outcome) *parcel.Parcel {
	return newSlice(job, readouts, heading).pack(outcomes, new([]byte))
}
