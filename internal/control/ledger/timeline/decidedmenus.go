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
	parked, from := conditions.AsParked(menu), -1
	var due []model.MenuChange
	for i, change := range f.Schedule.Menus {
		if change.Due() > marked {
			continue
		} else if !takenBack(change, f.Schedule.Menus[i+1:]) {
			due = append(due, change)
		}
		if change.Menu == parked || conditions.Rebase(change.Menu, moves.Moves[conditions.Base(change.Menu)]) == parked {
			from = len(due)
		}
	}
	if len(due) == 0 || slices.Contains(moves.Former, conditions.Base(menu)) { // an earlier move could have led from any menu to this one
		return false
	} else if from < 0 { // the schedule no longer has the menu
		from = len(due) - 1
	}
	lacked := due[from:]
	for _, change := range lacked {
		at := slices.IndexFunc(f.LateMenus, func(l LateMenu) bool { return l.Menu == change.Menu && l.Due == change.Due() })
		if at < 0 {
			at, f.LateMenus = len(f.LateMenus), append(f.LateMenus, LateMenu{Menu: change.Menu, Due: change.Due()})
		}
		f.LateMenus[at].Began = max(f.LateMenus[at].Began, block+1)
	}
	return len(lacked) > 0
}

// takenBack reports whether the next change was ordered for the block at which this one was to begin.
func takenBack(change model.MenuChange, later []model.MenuChange) bool {
	return len(later) > 0 && (later[0].Due() == change.Due() || later[0].Due() == change.FromBlock)
}

// MenusNotOver returns the changes whose menus a dispatcher may still need. A change is over only once a closed block
// has shown that a later one has begun, since that may have come late.
func (f *Fill) MenusNotOver() []model.MenuChange {
	schedule, shown := f.FullSchedule(), f.FirstOpen
	for _, late := range f.LateMenus {
		shown = min(shown, late.Due)
	}
	if shown == 0 {
		return schedule.Menus
	}
	return schedule.Menus[schedule.MenuAt(shown-1):]
}
