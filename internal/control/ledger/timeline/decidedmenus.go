package timeline

// Each closed block lists the menus that decided it. This file writes in the history when those show that a change of
// menu began late.

import (
	"slices"

	"valmont.example/kestrel/internal/format/conditions"
	"valmont.example/kestrel/internal/proto/model"
)

// LateMenu is a change of menu that some closed block lacks, and of which the history has yet to be told.
type LateMenu struct {
	Menu  string `json:"menu"`
	Due   uint64 `json:"due"`
	Began uint64 `json:"began"` // the block after the last one that lacks it
}

// NoteMenu records the changes that a block lacks, given a menu that decided some of it. It reports whether there are any.
func (f *Fill) NoteMenu(block uint64, menu string) (late bool) {
	marked, moves := f.Marked(block), f.RunOfBlock(block).OwnMoves()
	due := slices.DeleteFunc(slices.Clone(f.Schedule.Menus), func(c model.MenuChange) bool { return c.Due() > marked })
	if len(due) == 0 || slices.Contains(moves.Former, conditions.Base(menu)) { // an earlier move could have led from any menu to this one
		return false
	}
	lacked := due[len(due)-1:] // if the schedule no longer has the menu
	for i, change := range due {
		if parked := conditions.AsParked(menu); change.Menu == parked || conditions.Rebase(change.Menu, moves.Moves[conditions.Base(change.Menu)]) == parked {
			lacked = due[i+1:]
		}
	}
	for _, change := range lacked {
		at := slices.IndexFunc(f.LateMenus, func(l LateMenu) bool { return l.Menu == change.Menu && l.Due == change.Due() })
		if at < 0 {
			at, f.LateMenus = len(f.LateMenus), append(f.LateMenus, LateMenu{Menu: change.Menu, Due: change.Due()})
		}
		f.LateMenus[at].Began = max(f.LateMenus[at].Began, block+1)
	}
	return len(lacked) > 0
}
