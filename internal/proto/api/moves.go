package api

import (
	"cmp"
	"context"
	"math"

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
	if m.Fill != s.Fill || m.From != s.Menu || s.Block < m.Blocks.First || m.Blocks.End != 0 && s.Block >= m.Blocks.End {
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
				waiting.Menu, s = move.To, s.Restrict(s.IDs().Minus(moving))
				out = append(out, waiting)
			}
		}
		out = append(out, s)
	}
	return out
}

// MoveBacklog asks for a run's backlog to be decided under a stored menu. Run 0 is the newest.
type MoveBacklog struct {
	Run  ids.Run `json:"run"`
	Menu string  `json:"menu"`
	// Force skips control's trial of the menu on a sample of the backlog.
	Force bool `json:"force,omitempty"`
}

// Moved tells what became of each menu in the backlog.
type Moved struct {
	Run  ids.Run  `json:"run"`
	To   string   `json:"to"`
	From []string `json:"from"`
	// Left has, for each menu whose backlog does not move, the reason why.
	Left map[string]string `json:"left,omitempty"`
	// Variants lists the menus of From that have other lines off than To.
	Variants []Variant `json:"variants,omitempty"`
}

// Variant says that one menu's events are decided under a version of the menu asked for, with the same lines off.
type Variant struct {
	From string `json:"from"`
	To   string `json:"to"`
}

// MoveBacklog fails unless some of the backlog can move.
func (c *Client) MoveBacklog(ctx context.Context, request MoveBacklog) (Moved, error) {
	return command(ctx, c, CallMoveBacklog, request, MenuWait)
}
