package ledger

// After a late switch or a move, a block can have events of two menus, of which only one waits for a payload. The block still
// has one payload. So it waits as soon as the ledger learns of that menu. If it has a decision by then, it keeps its payload,
// which for that menu is a fallback.

import (
	"slices"

	"valmont.example/kestrel/internal/format/conditions"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
)

const (
	causeOtherMenu = "stage two had begun the block under a menu that does not wait"
	// causeGivenEarlier marks a range that is carried over only because its blocks have changed runs.
	causeGivenEarlier = "it was given before these blocks became a run of their own"
)

// noteUnforeseen makes a menu that a node has found in a task's segment count for the other segments of the same blocks.
func (gs *gates) noteUnforeseen(t *task, menu string) {
	if t.unforeseen = append(t.unforeseen, menu); t.seg != nil {
		for _, k := range t.seg.undecidedBlocks() {
			if w := gs.fills.get(k.fill()).open[k.block()]; w != nil && !slices.Contains(w.unforeseen, menu) {
				w.unforeseen = append(w.unforeseen, menu)
			}
		}
	}
	gs.changed()
}

// withUnforeseen adds to some menus those that nodes have found in any of a block's segments.
func (f *fill) withUnforeseen(number uint64, menus []string) []string {
	if w := f.open[number]; w != nil && len(w.unforeseen) > 0 {
		return slices.Compact(slices.Sorted(slices.Values(slices.Concat(menus, w.unforeseen))))
	}
	return menus
}

// missedWait reports whether a block has carried a payload over, although a rule would have had it wait.
func (gs *gates) missedWait(r model.PayloadRange, rule conditions.Rule) bool {
	if !rule.Wait || r.State != model.CarriedOver || r.Cause == causeGivenEarlier {
		return false
	}
	_, inherits := gs.inherited(gs.fills.run(r.Run), r.Name)
	return !inherits
}

// tellMissedWait announces a fallback if any of the menus with which a block has just been judged has missed its wait.
func (gs *gates) tellMissedWait(at spot, r model.PayloadRange, menus []string) {
	for _, menu := range menus {
		if rule, _ := conditions.RuleFor(gs.menus.rules[menu], r.Name); gs.missedWait(r, rule) {
			r.Blocks, r.State, r.Cause, r.Added = ids.One(at.block), model.FellBack, causeOtherMenu, gs.now.UTC()
			gs.tellFallback(r)
			gs.payloads.noteFallback(r)
		}
	}
}
