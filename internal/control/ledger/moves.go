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
func (l *Ledger) BacklogMenus(number uint32) (run uint32, versions []string, err error) {
	r, err := l.findRun(cmp.Or(number, uint32(len(l.runs))))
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
func (l *Ledger) MoveBacklog(who string, number uint32, from []string, to string, now time.Time) {
	l.now = now
	defer l.restOnAnnouncements(true)
	r, moves := l.run(number), map[string]string{}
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
	if delete(moves, to); maps.Equal(moves, r.Moves) {
		return
	}
	r.Moves = moves
	l.saveRun(r)
	l.announce(noRun)
	l.record(who, "stage2 move", fmt.Sprintf("run %d from %s to %s", number, strings.Join(from, ", "), to))
	for id, held := range l.tasks.leases {
		if held.seg != nil && slices.ContainsFunc(held.seg.Blocks, func(k blockKey) bool { return k.run() == number }) {
			delete(l.tasks.leases, id)
			l.tasks.add(held.task)
		}
	}
}

// movesFor is those of the runs in a segment.
func (l *Ledger) movesFor(s *seg) (moves []api.Move) {
	for i, k := range s.Blocks {
		if r := l.run(k.run()); r != nil && (i == 0 || s.Blocks[i-1].run() != k.run()) {
			for _, from := range slices.Sorted(maps.Keys(r.Moves)) {
				moves = append(moves, api.Move{Run: r.Number, From: from, To: r.Moves[from]})
			}
		}
	}
	return moves
}
