package ledger

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"valmont.example/kestrel/internal/proto/api"
)

// BacklogMenus lists the menus that the undecided events of a run, or with 0 of the
// newest, may have been parked under.
func (ls *leases) BacklogMenus(number uint32) (run uint32, versions []string, err error) {
	r, err := ls.answers.findRun(cmp.Or(number, uint32(len(ls.runs.list))))
	if err != nil {
		return 0, nil, err
	}
	if r.drained() {
		return 0, nil, api.ErrConflict.With("run %d has no backlog: all its events are decided, and a decision never changes", r.Number)
	}
	for _, change := range r.schedule().Menus {
		versions = append(versions, change.Menu)
	}
	for number := range r.open {
		if b := r.block(number); b != nil && b.Menu != "" {
			versions = append(versions, b.Menu)
		}
	}
	slices.Sort(versions)
	return r.Number, slices.Compact(versions), nil
}

// MoveBacklog has a run's events that were parked under some menus decided under another, whose
// stage one the caller has found identical. It ends the leases on them, so every later commit obeys.
func (ls *leases) MoveBacklog(who string, number uint32, from []string, to string, now time.Time) {
	ls.now = now
	defer ls.answers.awaitAnnouncements(true)
	r, moves := ls.runs.get(number), map[string]string{}
	maps.Copy(moves, r.Moves)
	for _, version := range from {
		moves[version] = to
		if earlier := r.Moves[version]; earlier != "" {
			moves[earlier] = to // a suspect waits under the menu that it was last moved to
		}
	}
	for version, target := range r.Moves {
		if moves[target] == to {
			moves[version] = to
		}
	}
	if delete(moves, to); maps.Equal(moves, r.Moves) || ls.answers.announce(noRun) != nil {
		return
	}
	r.Moves = moves
	ls.runs.save(r)
	ls.history.record(who, "stage2 move", fmt.Sprintf("run %d from %s to %s", number, strings.Join(from, ", "), to))
	for id, held := range ls.byNumber {
		if held.seg != nil && slices.ContainsFunc(held.seg.Blocks, func(k blockKey) bool { return k.run() == number }) {
			delete(ls.byNumber, id)
			ls.tasks.add(held.task)
		}
	}
}
