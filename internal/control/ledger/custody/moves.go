package custody

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"valmont.example/kestrel/internal/control/commitlog"
	"valmont.example/kestrel/internal/control/ledger/persist"
	"valmont.example/kestrel/internal/control/ledger/timeline"
	"valmont.example/kestrel/internal/format/ids"
)

// BacklogMenus lists the menus under which a run's undecided events may have been parked. Number 0 means the current
// run.
func (ls *Leases) BacklogMenus(number ids.Run) (run ids.Run, versions []string, err error) {
	r, err := ls.answers.FindRun(number)
	if err != nil {
		return 0, nil, err
	}
	if r.Drained() {
		return 0, nil, ErrNoBacklog(r.Number)
	}
	return r.Number, r.WithOpenMenus(r.ScheduledMenus(r.Marked)), nil
}

// MenusToTry lists those of [leases.BacklogMenus] that have an open or a coming block. A move must be tried on each of them.
func (ls *Leases) MenusToTry(number ids.Run) []string {
	r, err := ls.answers.FindRun(number)
	if err != nil {
		return nil // the move itself is refused
	}
	return r.WithOpenMenus(r.ComingMenus())
}

// MoveBacklog makes stage two decide a run's events under the menu to, if they were parked under one of the menus in
// from. The caller has checked that their stage one is identical. Open leases on those events are ended, so every later
// commit uses the new menu. The move also covers the run's sequels.
func (ls *Leases) MoveBacklog(who string, number ids.Run, from []string, to string, now time.Time) {
	ls.Now = now
	defer ls.answers.AwaitAnnouncements(true)
	f, runs := ls.fills.Run(number).OwnFill, ls.fills.Run(number).WithSequels()
	runs = slices.DeleteFunc(runs, func(r *timeline.Run) bool { return r.OwnMoves().Equal(new(r.OwnMoves().Moved(from, to))) })
	if len(runs) == 0 || ls.answers.Announce(commitlog.NoRun) != nil {
		return
	}
	for _, r := range runs {
		ls.fills.SaveMoves(r, r.OwnMoves().Moved(from, to))
	}
	ls.gates.Changed()
	ls.history.Record(who, "stage2 move", fmt.Sprintf("run %d from %s to %s", number, strings.Join(from, ", "), to))
	for id, held := range ls.ByNumber {
		if held.Seg != nil && slices.ContainsFunc(held.Seg.Blocks, func(k persist.BlockKey) bool { return k.Fill() == f.Number }) {
			delete(ls.ByNumber, id)
			ls.TakeBack(held)
		}
	}
}
