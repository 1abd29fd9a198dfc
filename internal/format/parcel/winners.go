package parcel

import "valmont.example/kestrel/internal/format/ids"

// Grade ranks the verdicts that attempts may give one event. An attempt made
// after a readout has lost the event can only do worse than one made before,
// which may have been released, so the lowest grade must win.
type Grade uint8

// The grades. A provisional sheet can have all three.
const (
	Firm                  Grade = iota // it rests on no readout's restart or absence
	ProvisionalIncomplete              // it lacks boards, on a provisional sheet
	ProvisionalDead                    // DeadTime, on any sheet: an attempt may have done without the readout that had no room
	Grades                             // how many there are
)

// Graded is the set of IDs whose verdict has the grade.
func (s *Sheet) Graded(g Grade) ids.Set {
	if !s.Provisional && g == ProvisionalIncomplete {
		return nil
	}
	return s.Select(func(v *Verdict) bool {
		switch {
		case s.Provisional && (v.Reason == Incomplete || len(v.Boards) > 0):
			return g == ProvisionalIncomplete
		case v.Reason == DeadTime:
			return g == ProvisionalDead
		}
		return g == Firm
	})
}

// Winners restricts each sheet of one segment to the IDs on which it counts,
// and returns them in the same order. Those in lost, by run, count on none. Of
// several verdicts on an ID, the first of the lowest grade counts.
func Winners(sheets []Sheet, lost map[uint32]ids.Set) []Sheet {
	beaten := make([]ids.Set, len(sheets))
	taken := make(map[uint32]ids.Set)
	for grade := range Grades {
		for i := range sheets {
			s := &sheets[i]
			all, before := s.Graded(grade), taken[s.Run]
			won := all.Minus(before).Minus(lost[s.Run])
			beaten[i].AddSet(all.Minus(won))
			before.AddSet(won)
			taken[s.Run] = before
		}
	}
	out := make([]Sheet, len(sheets))
	for i, s := range sheets {
		if out[i] = s; len(beaten[i]) > 0 {
			out[i] = s.Restrict(s.IDs().Minus(beaten[i]))
		}
	}
	return out
}
