package parcel

import (
	"slices"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/format/ids"
)

// Mask makes the masked boards of an event Absent, and lists the other boards that
// are. The event is whole if there are none.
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

// Boards is the size of the detector that made a held event. Each board is in the
// event's bytes, named by its verdict or masked, so this needs no record of the run.
// It verifies the event: ask once for a sheet, not for each event.
func (s *Sheet) Boards(stored Stored) (boards int) {
	v, _ := s.Find(stored.ID)
	known := s.Masked.Union(SetOf(v.Boards...))
	e, _ := event.Parse(stored.Data, s.Run, stored.ID, len(stored.Data)/event.MinFragmentBytes+known.Len())
	for board, at := range slices.Backward(e.Offsets) {
		if at != event.Absent || known.Has(board) {
			return board + 1
		}
	}
	return 0
}

// Finish turns what the menu finally made of an event into the verdict that is recorded.
// One that lacks boards is Incomplete, and goes to quarantine if it would have been saved.
func (v *Verdict) Finish() {
	if v.Held = v.Reason.Decision() == DecisionSaved; len(v.Boards) == 0 {
		return
	}
	if v.Reason = Incomplete; !v.Held {
		v.Streams, v.Unexamined = "", v.Unexamined.Union(v.Streams) // a prescale kept it from their second stage
	}
}

// WithSamples is a judged sheet that also quarantines incomplete events which the
// menu did not select, for those who repair the boards. They take no more bytes than
// its saved events do. bytes is the size of an event, or 0 if it was not kept so far.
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
