package ledger

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"valmont.example/kestrel/internal/proto/api"
)

// BacklogMenus lists the menus under which a run's undecided events may have been parked. Number 0 means the current
// run.
func (ls *leases) BacklogMenus(number uint32) (run uint32, versions []string, err error) {
	r, err := ls.answers.findRun(number)
	if err != nil {
		return 0, nil, err
	}
	f := r.fill
	if r.drained() {
		return 0, nil, api.ErrConflict.With("run %d has no backlog: all its events are decided, and a decision never changes", r.Number)
	}
	schedule := f.schedule()
	for i, change := range schedule.Menus[schedule.MenuAt(r.Marked):] {
		if i == 0 || r.next == nil || change.FromBlock < r.next.Marked || r.next.Late {
			versions = append(versions, change.Menu)
		}
	}
	for number := range f.open {
		if b := f.block(number); b != nil && b.Menu != "" && f.runOfBlock(number) == r {
			versions = append(versions, b.Menu)
		}
	}
	slices.Sort(versions)
	return r.Number, slices.Compact(versions), nil
}

// MoveBacklog makes stage two decide a run's events under the menu to, if they were parked under one of the menus in
// from. The caller has checked that their stage one is identical. Open leases on those events are ended, so every later
// commit uses the new menu.
func (ls *leases) MoveBacklog(who string, number uint32, from []string, to string, now time.Time) {
	ls.now = now
	defer ls.answers.awaitAnnouncements(true)
	r, moves := ls.fills.run(number), map[string]string{}
	f := r.fill
	maps.Copy(moves, r.moves())
	for _, version := range from {
		moves[version] = to
		if earlier := r.moves()[version]; earlier != "" {
			moves[earlier] = to // a suspect waits under the menu that it was last moved to
		}
	}
	for version, target := range r.moves() {
		if moves[target] == to {
			moves[version] = to
		}
	}
	if delete(moves, to); maps.Equal(moves, r.moves()) || ls.answers.announce(noRun) != nil {
		return
	}
	if r.Number == f.Number {
		f.Moves = moves
		ls.fills.save(f)
	} else {
		r.Moves = moves
		ls.fills.saveRun(r)
	}
	ls.history.record(who, "stage2 move", fmt.Sprintf("run %d from %s to %s", number, strings.Join(from, ", "), to))
	for id, held := range ls.byNumber {
		if held.seg != nil && slices.ContainsFunc(held.seg.Blocks, func(k blockKey) bool { return k.fill() == f.Number }) {
			delete(ls.byNumber, id)
			ls.takeBack(held)
		}
	}
}

// moves maps each menu under which the run's events were parked to the menu that now decides them.
func (r *run) moves() map[string]string {
	if r.Number == r.Fill {
		return r.fill.Moves
	}
	return r.Moves
}

// movesFor lists the moves of the runs that a segment has events of. Each move is limited to its run: by block numbers,
// or by IDs where a late run begins.
func (fs *fills) movesFor(s *seg) (moves []api.Move) {
	var last *run
	for _, k := range s.Blocks {
		f := fs.get(k.fill())
		if f == nil || f.runOfBlock(k.block()) == last {
			continue
		}
		r := f.runOfBlock(k.block())
		move := api.Move{Run: f.Number}
		if last = r; r.Late {
			move.IDs.First = r.span().First
		} else {
			move.Blocks.First = r.Marked
		}
		if r.next != nil && r.next.Late {
			move.IDs.End = r.span().End
		} else if r.next != nil {
			move.Blocks.End = r.next.Marked
		}
		for _, from := range slices.Sorted(maps.Keys(r.moves())) {
			move.From, move.To = from, r.moves()[from]
			moves = append(moves, move)
		}
	}
	return moves
}
