package parcel

import (
	"slices"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/format/ids"
)

// Mask marks the masked boards of an event as Absent in its offsets, and returns the other boards that are absent. The
// event is whole if it returns none.
func (s Setting) Mask(offsets []uint32) (missing []uint16) {
	for board, at := range offsets {
		if s.Masked.Has(board) {
			offsets[board] = event.Absent
		} else if at == event.Absent {
			missing = append(missing, uint16(board))
		}
	}
	return missing
}

// Boards returns the number of boards of the detector that made a held event. Every board either has a fragment in the
// event, is named in its verdict or is masked, so no record of the run is needed. Boards verifies the whole event, so
// call it once for a sheet and not for each event.
func (s *Sheet) Boards(stored Stored) (boards int) {
	v, _ := s.Find(stored.ID)
	known := s.Masked.Union(SetOf(v.Boards...))
	e, _ := event.Parse(stored.Data, uint32(s.Fill), stored.ID, len(stored.Data)/event.MinFragmentBytes+known.Len())
	for board, at := range slices.Backward(e.Offsets) {
		if at != event.Absent || known.Has(board) {
			return board + 1
		}
	}
	return 0
}

// Finish turns the menu's final outcome for an event into the verdict that is recorded. An event that lacks boards
// becomes Incomplete, and goes to quarantine if the menu would have saved or summarised it. Quarantine keeps it
// whole in the first case, and its summary in the second, so a dead board makes no stream fill the stores faster.
func (v *Verdict) Finish() {
	if v.Held = v.Reason.Decision() == DecisionSaved || v.Reason == Summarised; len(v.Boards) == 0 {
		return
	}
	if v.Streams = v.Streams.Union(v.Summaries); v.Reason != Summarised {
		v.Summaries = ""
	}
	if v.Reason = Incomplete; !v.Held {
		v.Streams, v.Unexamined = "", v.Unexamined.Union(v.Streams) // a prescale kept it from their second stage
	}
}

// ExcuseKeptTables comes before Finish, from site version 4 on. It leaves an event that lacks boards to its summary, if
// only the failure of a kept table would have it saved. A table that needs a dead board fails on every event of its streams.
func (v *Verdict) ExcuseKeptTables() {
	if len(v.Boards) > 0 && v.Reason == Debug && v.Streams.Empty() && !v.Summaries.Empty() && v.OnlyKeptTablesFailed() && !v.TimedOut {
		v.Reason = Summarised
	}
}

// OnlyKeptTablesFailed reports whether every line has judged the event. Those that count as failed have fired, and lack
// only a table that their streams keep.
func (o Outcome) OnlyKeptTablesFailed() bool {
	return !o.Failed.Empty() && o.Failed.Minus(o.Fired).Empty() && !o.Disputed
}

// CutDown reports whether only a summary of the event is kept, be it for its streams or in quarantine.
func (o Outcome) CutDown() bool {
	return o.Reason == Summarised || o.Reason == Incomplete && !o.Summaries.Empty()
}

// WithSamples returns a judged sheet that also quarantines some incomplete events which the menu did not select, as
// samples for the people who repair the boards. The samples take no more bytes than the sheet's saved events. The
// function bytes gives an event's size, or 0 if its data has not been kept.
func (s *Sheet) WithSamples(bytes func(id uint64) int) Sheet {
	if !slices.ContainsFunc(s.Verdicts, func(v Verdict) bool { return v.Reason == Incomplete && !v.Held }) {
		return *s
	}
	budget := 0
	for _, v := range s.Verdicts {
		for id := v.First; v.Reason == Saved && id < v.End; id++ {
			budget += bytes(id)
		}
	}
	out := *s
	out.Verdicts = nil
	for _, v := range s.Verdicts {
		for id := v.First; v.Reason == Incomplete && !v.Held && id < v.End && budget > 0; id++ {
			if size := bytes(id); size > 0 && size <= budget {
				before, sample := v, v
				before.End, sample.Range, sample.Held = id, ids.One(id), true
				out.Add(before)
				out.Add(sample)
				v.First, budget = id+1, budget-size
			}
		}
		out.Add(v)
	}
	return out
}

// formerFragmentBytes is the largest fragment that the first three releases took for intact.
const formerFragmentBytes = 64 << 10

// AsBuilt returns a held event as its builder saw it. Early releases treated a large fragment as damaged, but stored it
// with the rest of the incomplete event. AsBuilt blanks such a fragment in a copy, so that the event still agrees with
// its verdict.
func (s *Sheet) AsBuilt(stored Stored) Stored {
	v, _ := s.Find(stored.ID)
	if len(v.Boards) == 0 || len(stored.Data) <= formerFragmentBytes {
		return stored
	}
	e, _ := event.Parse(slices.Clone(stored.Data), uint32(s.Fill), stored.ID, int(slices.Max(v.Boards))+1)
	for _, board := range v.Boards {
		if fragment := e.Fragment(int(board)); len(fragment) > formerFragmentBytes {
			clear(fragment)
			stored.Data = e.Data
		}
	}
	return stored
}
