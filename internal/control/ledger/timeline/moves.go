package timeline

import (
	"cmp"
	"maps"
	"slices"

	"valmont.example/kestrel/internal/control/ledger/tracker"
	"valmont.example/kestrel/internal/format/conditions"
	"valmont.example/kestrel/internal/proto/model"
)

// MoveRecord says which menus decide a run's parked events. Its invariant is that the later command holds: a move covers
// all of the run's blocks, and a switch to a menu ends any move away from that menu at the block where it begins.
type MoveRecord struct {
	// Moves maps the menu under which events were parked to the menu that now decides them.
	Moves map[string]string `json:"moves,omitempty"`
	// MoveEnds has, for each of those moves that has been ended, the first block that it does not cover.
	MoveEnds map[string]uint64 `json:"move_ends,omitempty"`
	// Former lists the menus that earlier moves had led to. Some events may have been decided under them.
	Former []string `json:"former_moves,omitempty"`
}

// ScheduledMenus lists the menus that are scheduled for the run and its tail, from a marked block on.
func (r *Run) ScheduledMenus(from uint64) (versions []string) {
	schedule := r.OwnFill.FullSchedule()
	first := schedule.MenuAt(from)
	for i, change := range schedule.Menus[first:] {
		if !schedule.Superseded(first+i) && (i == 0 || r.Next == nil || change.FromBlock < r.Next.Marked || r.Next.Late) {
			versions = append(versions, conditions.Base(change.Menu))
		}
	}
	slices.Sort(versions)
	return slices.Compact(versions)
}

// ComingMenus lists the menus of the blocks that the run, or its tail, has yet to show.
func (r *Run) ComingMenus() []string {
	shown := r.Marked + r.Blocks().Len()
	if r.Drained() || r.Next != nil && !r.Next.Late && shown >= r.Next.Marked {
		return nil
	}
	return r.ScheduledMenus(shown)
}

// WithOpenMenus adds the menus of the run's open blocks to a list, and sorts it.
func (r *Run) WithOpenMenus(versions []string) []string {
	f := r.OwnFill
	for number, b := range f.Blocks {
		if menu := conditions.Base(b.Menu); menu != "" && !slices.Contains(versions, menu) && (f.Open[number] != nil || f.Paged.Has(number)) && f.RunOfBlock(number) == r {
			versions = append(versions, menu)
		}
	}
	slices.Sort(versions)
	return versions
}

// Moved returns the record as it is after a further move.
func (m *MoveRecord) Moved(from []string, to string) MoveRecord {
	changed := m.Clone()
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

func (r *Run) OwnMoves() *MoveRecord {
	if r.Number == r.Fill.FirstRun() {
		return &r.OwnFill.MoveRecord
	}
	return &r.MoveRecord
}

// MovedMenus maps each menu under which the run's events were parked to the menu that now decides them.
func (r *Run) MovedMenus() map[string]string { return r.OwnMoves().Moves }

func (m *MoveRecord) Clone() MoveRecord {
	c := MoveRecord{Moves: map[string]string{}, MoveEnds: map[string]uint64{}}
	maps.Copy(c.Moves, m.Moves)
	maps.Copy(c.MoveEnds, m.MoveEnds)
	return c
}

func (m *MoveRecord) Equal(other *MoveRecord) bool {
	return maps.Equal(m.Moves, other.Moves) && maps.Equal(m.MoveEnds, other.MoveEnds)
}

// Lasting is the menu to which another is moved for the rest of the run, or "".
func (m *MoveRecord) Lasting(version string) string {
	if _, ended := m.MoveEnds[version]; ended {
		return ""
	}
	return m.Moves[version]
}

// End has a menu decide its own events from a block on.
func (m *MoveRecord) End(version string, block uint64) {
	switch {
	case m.Lasting(version) == "":
	case block == 0:
		delete(m.Moves, version)
	default:
		m.MoveEnds[version] = block
	}
}

// Targets lists the menus to which events are moved, or once were.
func (m *MoveRecord) Targets() []string {
	return slices.Compact(slices.Sorted(slices.Values(slices.AppendSeq(slices.Clone(m.Former), maps.Values(m.Moves)))))
}

func (fs *Fills) SaveMoves(r *Run, m MoveRecord) {
	m.Former = r.OwnMoves().Targets()
	if *r.OwnMoves() = m; r.Number == r.Fill.FirstRun() {
		fs.Save(r.OwnFill)
	} else {
		fs.SaveRun(r)
	}
}

// MovesFor lists the moves of the runs that a segment has events of. Each move is limited to its run: by block numbers,
// or by IDs where a late run begins.
func (fs *Fills) MovesFor(s *tracker.Segment) (moves []model.Move) {
	var last *Run
	for _, k := range s.Blocks {
		f := fs.Get(k.Fill())
		if f == nil || f.RunOfBlock(k.Block()) == last {
			continue
		}
		last = f.RunOfBlock(k.Block())
		moves = append(moves, last.ListMoves()...)
	}
	return moves
}

func (r *Run) ListMoves() (moves []model.Move) {
	move := model.Move{Fill: r.OwnFill.Number}
	if r.Late {
		move.IDs.First = r.Span().First
	} else {
		move.Blocks.First = r.Marked
	}
	if r.Next != nil && r.Next.Late {
		move.IDs.End = r.Span().End
	} else if r.Next != nil {
		move.Blocks.End = r.Next.Marked
	}
	for _, from := range slices.Sorted(maps.Keys(r.MovedMenus())) {
		one := move
		one.From, one.To = from, r.MovedMenus()[from]
		if end, ended := r.OwnMoves().MoveEnds[from]; ended {
			one.Blocks.End = min(end, cmp.Or(move.Blocks.End, end))
		}
		moves = append(moves, one)
	}
	return moves
}

// WithSequels lists the run and its sequels.
func (r *Run) WithSequels() []*Run {
	runs, next := []*Run{r}, r.Next
	for later := next; later != nil && later.First == r.Next.First; later = later.Next {
		if r.losesBlocksTo(&later.RunRecord) {
			next = later
		}
	}
	for ; next != nil && next.Unasked(); next = next.Next {
		runs = append(runs, next)
	}
	return runs
}

// losesBlocksTo reports whether a tail begins before the block at which `run next` was to end the run.
func (r *Run) losesBlocksTo(tail *RunRecord) bool {
	return tail.Tail && r.FollowedByNext() && tail.Marked < r.Next.Marked
}

// Forerunners lists the runs of which a run that control is about to open will be a sequel.
func (f *Fill) Forerunners(sequel *RunRecord) []*Run {
	return slices.DeleteFunc(slices.Clone(f.Runs), func(r *Run) bool { return r.Next != nil && !r.losesBlocksTo(sequel) })
}
