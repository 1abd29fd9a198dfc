package model

import (
	"cmp"
	"math"

	"valmont.example/kestrel/internal/format/conditions"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
)

// Move says that a run's undecided events under one menu are to be decided under another,
// whose stage one is identical. Those that are decided keep their version.
type Move struct {
	Fill ids.Fill `json:"run"` // the fill
	From string   `json:"from"`
	To   string   `json:"to"`
	// Blocks, by the boards' marks, and IDs bound the run within its fill. An End of 0 is no bound.
	Blocks ids.Range `json:"blocks,omitzero"`
	IDs    ids.Range `json:"ids,omitzero"`
}

// Covers is the IDs of a sheet to which the move applies, whether they are decided or not.
func (m Move) Covers(s *parcel.Sheet) ids.Set {
	if m.Fill != s.Fill || m.From != conditions.Base(s.Menu) || s.Block < m.Blocks.First || m.Blocks.End != 0 && s.Block >= m.Blocks.End {
		return nil
	}
	return s.IDs().Within(ids.Range{First: m.IDs.First, End: cmp.Or(m.IDs.End, math.MaxUint64)})
}

// AfterMoves gives each undecided verdict the menu to which its backlog has been moved. Final verdicts keep theirs.
func AfterMoves(sheets []parcel.Sheet, moves []Move) (out []parcel.Sheet) {
	for _, s := range sheets {
		undecided := s.Undecided()
		for _, move := range moves {
			if moving := move.Covers(&s).Intersect(undecided); len(moving) > 0 {
				waiting := s.Restrict(moving)
				waiting.Menu, s = conditions.Rebase(s.Menu, move.To), s.Restrict(s.IDs().Minus(moving))
				out = append(out, waiting)
			}
		}
		out = append(out, s)
	}
	return out
}
