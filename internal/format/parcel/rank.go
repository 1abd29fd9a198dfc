package parcel

import (
	"cmp"
	"slices"

	"valmont.example/kestrel/internal/format/ids"
)

// Rank orders the verdicts that different attempts give one event. The lowest rank wins: a whole event first, then one
// that is whole only by a mask that reached back, then an incomplete one, and dead time last. Within a grade, the
// attempt that had the most boards wins.
type Rank struct {
	Grade Grade
	// Missing counts the boards that the attempt did without, whether they were lost or masked. It is 0 for the grades
	// Firm and ProvisionalDead.
	Missing int
}

// Compare is negative if r beats o, and positive if o beats r.
func (r Rank) Compare(o Rank) int {
	return cmp.Or(cmp.Compare(r.Grade, o.Grade), cmp.Compare(r.Missing, o.Missing))
}

// RankOf is the rank of one of the sheet's verdicts.
func (s *Sheet) RankOf(v *Verdict) Rank {
	switch {
	case s.Provisional && (v.Reason == Incomplete || len(v.Boards) > 0):
		return Rank{ProvisionalIncomplete, len(v.Boards) + s.Masked.Len()}
	case v.Reason == DeadTime:
		return Rank{Grade: ProvisionalDead}
	case s.Provisional && s.Covered:
		return Rank{ProvisionalMasked, s.Masked.Len()}
	}
	return Rank{}
}

// RankedIDs is the IDs whose verdicts on a sheet have one rank.
type RankedIDs struct {
	Rank
	IDs ids.Set
}

// ByRank groups the sheet's IDs by the rank of their verdicts, best first.
func (s *Sheet) ByRank() []RankedIDs {
	var groups []RankedIDs
	at := 0 // the group of the previous verdict, which nearly always takes the next one too
	for i := range s.Verdicts {
		v := &s.Verdicts[i]
		if rank := s.RankOf(v); len(groups) == 0 || groups[at].Rank != rank {
			var found bool
			at, found = slices.BinarySearchFunc(groups, rank, RankedIDs.Compare)
			if !found {
				groups = slices.Insert(groups, at, RankedIDs{Rank: rank})
			}
		}
		if set := groups[at].IDs; len(set) > 0 && set[len(set)-1].End == v.First {
			set[len(set)-1].End = v.End
		} else {
			groups[at].IDs = append(set, v.Range)
		}
	}
	return groups
}
