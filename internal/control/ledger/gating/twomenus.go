package gating

// After a late switch or a move, a block can have events of two menus, of which only one waits for a payload. The block still
// has one payload. So it waits as soon as the ledger learns of that menu. If it has a decision by then, it keeps its payload,
// which for that menu is a fallback.

import (
	"slices"

	"valmont.example/kestrel/internal/control/ledger/timeline"
	"valmont.example/kestrel/internal/format/conditions"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
)

const (
	causeOtherMenu = "stage two had begun the block under a menu that does not wait"
	// causeGivenEarlier marks a range that is carried over only because its blocks have changed runs.
	causeGivenEarlier = "it was given before these blocks became a run of their own"
	// causeReturned marks a range that is known only from its blocks' decisions.
	causeReturned = "these blocks were decided with it before a recovery"
)

// NoteUnforeseen makes a menu that a node has found in a task's segment count for the other segments of the same blocks.
func (gs *Gates) NoteUnforeseen(t *Task, menu string) {
	if t.Unforeseen = append(t.Unforeseen, menu); t.Seg != nil {
		for _, k := range t.Seg.UndecidedBlocks() {
			if w := gs.Fills.Get(k.Fill()).Open[k.Block()]; w != nil && !slices.Contains(w.Unforeseen, menu) {
				w.Unforeseen = append(w.Unforeseen, menu)
			}
		}
	}
	gs.Changed()
}

// missedWait reports whether a block has carried a payload over, although a rule would have had it wait.
func (gs *Gates) missedWait(r model.PayloadRange, rule conditions.Rule) bool {
	if !rule.Wait || r.State != model.CarriedOver || r.Cause == causeGivenEarlier || r.Cause == causeReturned {
		return false
	}
	_, inherits := gs.inherited(gs.Fills.Run(r.Run), r.Name)
	return !inherits
}

// tellMissedWait announces a fallback if any of the menus with which a block has just been judged has missed its wait.
func (gs *Gates) tellMissedWait(at timeline.Spot, r model.PayloadRange, menus []string) {
	for _, menu := range menus {
		if rule, _ := conditions.RuleFor(gs.Menus.Rules[menu], r.Name); gs.missedWait(r, rule) {
			r.Blocks, r.State, r.Cause, r.Added = ids.One(at.Block), model.FellBack, causeOtherMenu, gs.Now.UTC()
			gs.tellFallback(r)
			gs.Payloads.noteFallback(r)
		}
	}
}
