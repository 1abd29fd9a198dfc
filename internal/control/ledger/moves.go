package ledger

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"valmont.example/kestrel/internal/control/commitlog"
	"valmont.example/kestrel/internal/format/conditions"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
)

// moveRecord says which menus decide a run's parked events. Its invariant is that the later command holds: a move covers
// all of the run's blocks, and a switch to a menu ends any move away from that menu at the block where it begins.
type moveRecord struct {
	// Moves maps the menu under which events were parked to the menu that now decides them.
	Moves map[string]string `json:"moves,omitempty"`
	// MoveEnds has, for each of those moves that has been ended, the first block that it does not cover.
	MoveEnds map[string]uint64 `json:"move_ends,omitempty"`
	// Former lists the menus that earlier moves had led to. Some events may have been decided under them.
	Former []string `json:"former_moves,omitempty"`
}

// BacklogMenus lists the menus under which a run's undecided events may have been parked. Number 0 means the current
// run.
func (ls *leases) BacklogMenus(number ids.Run) (run ids.Run, versions []string, err error) {
	r, err := ls.answers.findRun(number)
	if err != nil {
		return 0, nil, err
	}
	if r.drained() {
		return 0, nil, errNoBacklog(r.Number)
	}
	return r.Number, r.withOpenMenus(r.scheduledMenus(r.Marked)), nil
}

// MenusToTry lists those of [leases.BacklogMenus] that have an open or a coming block. A move must be tried on each of them.
func (ls *leases) MenusToTry(number ids.Run) []string {
	r, err := ls.answers.findRun(number)
	if err != nil {
		return nil // the move itself is refused
	}
	return r.withOpenMenus(r.comingMenus())
}

// scheduledMenus lists the menus that are scheduled for the run and its tail, from a marked block on.
func (r *run) scheduledMenus(from uint64) (versions []string) {
	schedule := r.fill.schedule()
	for i, change := range schedule.Menus[schedule.MenuAt(from):] {
		if i == 0 || r.next == nil || change.FromBlock < r.next.Marked || r.next.Late {
			versions = append(versions, conditions.Base(change.Menu))
		}
	}
	slices.Sort(versions)
	return slices.Compact(versions)
}

// comingMenus lists the menus of the blocks that the run, or its tail, has yet to show.
func (r *run) comingMenus() []string {
	shown := r.Marked + r.blocks().Len()
	if r.drained() || r.next != nil && !r.next.Late && shown >= r.next.Marked {
		return nil
	}
	return r.scheduledMenus(shown)
}

// withOpenMenus adds the menus of the run's open blocks to a list, and sorts it.
func (r *run) withOpenMenus(versions []string) []string {
	f := r.fill
	for number, b := range f.blocks {
		if menu := conditions.Base(b.Menu); menu != "" && !slices.Contains(versions, menu) && (f.open[number] != nil || f.paged.Has(number)) && f.runOfBlock(number) == r {
			versions = append(versions, menu)
		}
	}
	slices.Sort(versions)
	return versions
}

// MoveBacklog makes stage two decide a run's events under the menu to, if they were parked under one of the menus in
// from. The caller has checked that their stage one is identical. Open leases on those events are ended, so every later
// commit uses the new menu. The move also covers the run's sequels.
func (ls *leases) MoveBacklog(who string, number ids.Run, from []string, to string, now time.Time) {
	ls.now = now
	defer ls.answers.awaitAnnouncements(true)
	f, runs := ls.fills.run(number).fill, ls.fills.run(number).withSequels()
	runs = slices.DeleteFunc(runs, func(r *run) bool { return r.ownMoves().equal(new(r.ownMoves().moved(from, to))) })
	if len(runs) == 0 || ls.answers.announce(commitlog.NoRun) != nil {
		return
	}
	for _, r := range runs {
		ls.fills.saveMoves(r, r.ownMoves().moved(from, to))
	}
	ls.gates.changed()
	ls.history.record(who, "stage2 move", fmt.Sprintf("run %d from %s to %s", number, strings.Join(from, ", "), to))
	for id, held := range ls.byNumber {
		if held.seg != nil && slices.ContainsFunc(held.seg.Blocks, func(k blockKey) bool { return k.fill() == f.Number }) {
			delete(ls.byNumber, id)
			ls.takeBack(held)
		}
	}
}

// moved returns the record as it is after a further move.
func (m *moveRecord) moved(from []string, to string) moveRecord {
	changed := m.clone()
	moves := changed.Moves
	for _, version := range from {
		moves[version] = to
		if earlier := m.Moves[version]; earlier != "" {
			moves[earlier] = to // a suspect waits under the menu that it was last moved to
		}
	}
	for version, target := range m.Moves {
		if moves[target] == to {
			moves[version] = to
		}
	}
	delete(moves, to)
	maps.DeleteFunc(changed.MoveEnds, func(version string, _ uint64) bool { return version == to || moves[version] == to })
	return changed
}

func (r *run) ownMoves() *moveRecord {
	if r.Number == r.Fill.FirstRun() {
		return &r.fill.moveRecord
	}
	return &r.moveRecord
}

// moves maps each menu under which the run's events were parked to the menu that now decides them.
func (r *run) moves() map[string]string { return r.ownMoves().Moves }

func (m *moveRecord) clone() moveRecord {
	c := moveRecord{Moves: map[string]string{}, MoveEnds: map[string]uint64{}}
	maps.Copy(c.Moves, m.Moves)
	maps.Copy(c.MoveEnds, m.MoveEnds)
	return c
}

func (m *moveRecord) equal(other *moveRecord) bool {
	return maps.Equal(m.Moves, other.Moves) && maps.Equal(m.MoveEnds, other.MoveEnds)
}

// lasting is the menu to which another is moved for the rest of the run, or "".
func (m *moveRecord) lasting(version string) string {
	if _, ended := m.MoveEnds[version]; ended {
		return ""
	}
	return m.Moves[version]
}

// end has a menu decide its own events from a block on.
func (m *moveRecord) end(version string, block uint64) {
	switch {
	case m.lasting(version) == "":
	case block == 0:
		delete(m.Moves, version)
	default:
		m.MoveEnds[version] = block
	}
}

// targets lists the menus to which events are moved, or once were.
func (m *moveRecord) targets() []string {
	return slices.Compact(slices.Sorted(slices.Values(slices.AppendSeq(slices.Clone(m.Former), maps.Values(m.Moves)))))
}

func (fs *fills) saveMoves(r *run, m moveRecord) {
	m.Former = r.ownMoves().targets()
	if *r.ownMoves() = m; r.Number == r.Fill.FirstRun() {
		fs.save(r.fill)
	} else {
		fs.saveRun(r)
	}
}

// runsAhead lists the runs that a change of menu given now would reach.
func (sd *schedules) runsAhead() (runs []*run) {
	for _, f := range sd.fills.open() {
		for _, r := range f.runs {
			if r.next == nil || r.next.Marked > sd.dueBlock(f) {
				runs = append(runs, r)
			}
		}
	}
	return runs
}

// MovedTo lists the menus that are to decide, in stage two, what the menu in force has yet to park.
func (sd *schedules) MovedTo(now time.Time) (versions []string) {
	sd.now = now
	for _, r := range sd.runsAhead() {
		if to := r.ownMoves().lasting(conditions.Base(sd.head.Menu)); to != "" {
			versions = append(versions, to)
		}
	}
	return versions
}

// followMoves says what decides the events of a menu that is about to be put in force. If the menu that it replaces is
// moved to one of the keys of successors, that is the key's value. Otherwise it is the menu itself.
func (sd *schedules) followMoves(who, version string, successors map[string]model.Menu) {
	for _, r := range sd.runsAhead() {
		changed, block := r.ownMoves().clone(), sd.dueBlock(r.fill)
		detail := fmt.Sprintf("run %d: ends for the coming blocks of %s", r.Number, version)
		if to, follows := successors[changed.lasting(conditions.Base(sd.head.Menu))]; follows {
			sd.menus.PutMenu(who, to, sd.now)
			changed.Moves[version], detail = to.Version, fmt.Sprintf("run %d from %s to %s", r.Number, version, to.Version)
			delete(changed.MoveEnds, version)
			changed.end(to.Version, block) // its suspects
		} else {
			changed.end(version, block)
		}
		if !changed.equal(r.ownMoves()) {
			sd.fills.saveMoves(r, changed)
			sd.history.record(who, "stage2 move", detail)
		}
	}
}

// movesFor lists the moves of the runs that a segment has events of. Each move is limited to its run: by block numbers,
// or by IDs where a late run begins.
func (fs *fills) movesFor(s *seg) (moves []model.Move) {
	var last *run
	for _, k := range s.Blocks {
		f := fs.get(k.fill())
		if f == nil || f.runOfBlock(k.block()) == last {
			continue
		}
		last = f.runOfBlock(k.block())
		moves = append(moves, last.listMoves()...)
	}
	return moves
}

func (r *run) listMoves() (moves []model.Move) {
	move := model.Move{Fill: r.fill.Number}
	if r.Late {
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
		one := move
		one.From, one.To = from, r.moves()[from]
		if end, ended := r.ownMoves().MoveEnds[from]; ended {
			one.Blocks.End = min(end, cmp.Or(move.Blocks.End, end))
		}
		moves = append(moves, one)
	}
	return moves
}
