package parcel

import (
	"slices"

	"valmont.example/kestrel/internal/format/ids"
)

// Grade says how much of an event an attempt had, and is the first part of its verdict's Rank. An attempt that began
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
	return s.Select(func(v *Verdict) bool { return s.RankOf(v).Grade == g })
}

// Winners resolves the overlaps between the sheets of one segment. It returns the sheets in the same order, each
// restricted to the IDs on which its verdict counts. If an ID has several verdicts, the first one of the lowest rank
// counts. No verdict counts for the IDs in lost, which is indexed by run.
func Winners(sheets []Sheet, lost map[ids.Fill]ids.Set) []Sheet {
	type candidate struct {
		RankedIDs
		sheet int
	}
	candidates := make([]candidate, 0, len(sheets))
	for i := range sheets {
		for _, group := range sheets[i].ByRank() {
			candidates = append(candidates, candidate{group, i})
		}
	}
	slices.SortStableFunc(candidates, func(a, b candidate) int { return a.Compare(b.Rank) })
	beaten := make([]ids.Set, len(sheets))
	taken := make(map[ids.Fill]ids.Set)
	for _, c := range candidates {
		fill := sheets[c.sheet].Fill
		before := taken[fill]
		won := c.IDs.Minus(before).Minus(lost[fill])
		beaten[c.sheet].AddSet(c.IDs.Minus(won))
		before.AddSet(won)
		taken[fill] = before
	}
	out := make([]Sheet, len(sheets))
	for i, s := range sheets {
		if out[i] = s; len(beaten[i]) > 0 {
			out[i] = s.Restrict(s.IDs().Minus(beaten[i]))
		}
	}
	return out
}
