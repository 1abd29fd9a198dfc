package parcel

import "valmont.example/kestrel/internal/format/ids"

// Grade ranks the verdicts that different attempts may give one event, and the lowest grade wins. An attempt that began
// after a readout lost the event has less data than an earlier attempt, whose result may already have been released, so
// it must never replace that result.
type Grade uint8

// The grades. One sheet can have verdicts of several.
const (
	Firm                  Grade = iota // it is whole
	ProvisionalMasked                  // it is whole only by a mask that reached back, on a provisional sheet
	ProvisionalIncomplete              // it lacks boards, on a provisional sheet
	ProvisionalDead                    // DeadTime, on any sheet: an attempt may have done without the readout that had no room
	Grades                             // how many there are
)

// Graded is the set of IDs whose verdict has the grade.
func (s *Sheet) Graded(g Grade) ids.Set {
	if !s.Provisional && g == ProvisionalIncomplete || !s.Covered && g == ProvisionalMasked {
		return nil
	}
	return s.Select(func(v *Verdict) bool {
		switch {
		case s.Provisional && (v.Reason == Incomplete || len(v.Boards) > 0):
			return g == ProvisionalIncomplete
		case v.Reason == DeadTime:
			return g == ProvisionalDead
		case s.Provisional && s.Covered:
			return g == ProvisionalMasked
		}
		return g == Firm
	})
}

// Winners resolves the overlaps between the sheets of one segment. It returns the sheets in the same order, each
// restricted to the IDs on which its verdict counts. If an ID has several verdicts, the first one of the lowest grade
// counts. No verdict counts for the IDs in lost, which is indexed by run.
func Winners(sheets []Sheet, lost map[ids.Fill]ids.Set) []Sheet {
	beaten := make([]ids.Set, len(sheets))
	taken := make(map[ids.Fill]ids.Set)
	for grade := range Grades {
		for i := range sheets {
			s := &sheets[i]
			all, before := s.Graded(grade), taken[s.Fill]
			won := all.Minus(before).Minus(lost[s.Fill])
			beaten[i].AddSet(all.Minus(won))
			before.AddSet(won)
			taken[s.Fill] = before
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
