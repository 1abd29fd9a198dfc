package changes

import (
	"slices"
	"sync"
	"time"

	"valmont.example/kestrel/internal/format/histogram"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/proto/model"
)

const (
	// The shortest window lasts at least shortestWindow, and has at least leastEvents.
	shortestWindow, leastEvents = 4 * time.Second, 100
	// persistence is how many windows in a row must differ, so that a train of busy events or a step in the luminosity passes.
	persistence = 3
	// cleared is the strength below which a finding ends.
	cleared = 0.25
)

// windowLengths are multiples of the shortest. The longer windows find changes that take more events to show.
var windowLengths = [...]int{1, 8, 64}

// track follows one histogram.
type track struct {
	trackRecord
	layout
	usual sample
	// first is the earliest of the usual counts, which are each row's own (usual.go).
	first   sample
	windows [len(windowLengths)]window
	judged  time.Time // when a window was last full, or a change was taken as usual
	// unjudged means that no window has been full since the restart. referred means that the histogram has a reference.
	unjudged, referred bool
	// settled means that no backlog's usual counts may replace these in this run, because it has taken a change as usual,
	// or because an earlier leader has begun it.
	settled bool
	// meant has the rows whose changes were taken as usual, until the [Backlog] has taken them so too.
	meant []int
	// blocks are those of the run that is taking beam from which stage two has given counts, since the windows were restarted.
	blocks      ids.Set
	blockLength time.Duration
}

// trackRecord is what the next leader needs of a track.
type trackRecord struct {
	// Menu is the version under which the usual counts were learnt.
	Menu string `json:"menu"`
	// Counts and Events are the usual ones, as in packed. They and First are filled in only for a record.
	Counts []byte   `json:"counts"`
	Events []uint64 `json:"events"`
	First  packed   `json:"first,omitzero"`
	// Windows is how many of the shortest the usual counts are made of.
	Windows int `json:"windows"`
	// Levels are the usual counts at other luminosities, the oldest first.
	Levels []level `json:"levels,omitempty"`
	// Apart has the boards that are meant to differ from the others of their kind.
	Apart []int `json:"apart,omitempty"`
	// Found is by row.
	Found map[int]*Finding `json:"found,omitempty"`
}

// isOf reports whether the record has usual counts under a menu.
func (r trackRecord) isOf(menu string) bool { return r.Menu == menu && r.Windows > 0 }

// window is the period whose counts are being gathered.
type window struct {
	began  time.Time
	blocks uint64 // as in the Moment when it began
	// cells and events are the run's counts when it began.
	cells  []uint64
	events uint64
	// start is where the beam was then, and before where it was when the last window began.
	start, before Place
	excused       parcel.Set
	streaks       map[int]streak // by row
	// pieces are those of a backlog's counts (lasting.go). The first earlierPieces of them came in the last window.
	pieces        []Piece
	earlierPieces int
}

// beamUpTo is the least beam time that the window's counts cover. The run's first block and its latest may have given only
// a few events.
func (w *window) beamUpTo(at Moment) time.Duration {
	return max(time.Duration(at.blocks)-time.Duration(max(w.blocks, 1))-1, 0) * at.blockLength
}

// streak counts the latest windows in which a row has differed.
type streak struct {
	windows int
	since   Place
}

func newTrack(s histogram.Spec, r trackRecord) *track {
	t := &track{trackRecord: r, layout: layoutOf(s)}
	usual := packed{r.Counts, r.Events}
	var sound bool
	if t.first, sound = t.unpack(r.First); !sound { // as in a record of site version 3
		t.first, _ = t.unpack(usual)
	}
	if t.usual, sound = t.unpack(usual); !sound {
		t.Levels, t.Found = nil, nil
		t.learnAfresh()
	}
	if t.Found == nil {
		t.Found = map[int]*Finding{}
	}
	return t
}

func (t *track) record() trackRecord {
	r := t.trackRecord
	usual := pack(t.usual)
	r.Counts, r.Events, r.First = usual.Counts, usual.Events, pack(t.first)
	return r
}

// packed is a sample as it is stored. Counts is encoded as package histogram says.
type packed struct {
	Counts []byte   `json:"counts"`
	Events []uint64 `json:"events"`
}

func pack(s sample) packed {
	return packed{histogram.Append(nil, 0, 1, 1, s.cells), slices.Clone(s.events)}
}

// size is about that of its JSON.
func (p packed) size() int { return len(p.Counts)*4/3 + 6*len(p.Events) }

// unpack returns an empty sample, and false, for one that does not fit the layout.
func (l *layout) unpack(p packed) (_ sample, sound bool) {
	s := l.emptySample()
	if entries, _ := histogram.Entries(p.Counts); len(entries) != 1 || len(p.Events) != l.rows || entries[0].AddTo(s.cells) != nil {
		return l.emptySample(), false
	}
	copy(s.events, p.Events)
	return s, true
}

// restart begins all windows at these counts of the run.
func (t *track) restart(cells []uint64, events uint64, at Moment) {
	before := at.Place
	t.blocks, t.unjudged = nil, true
	if t.windows[0].streaks == nil { // a new leader cannot tell when a change began that shows from its first window on
		before.Block = 0
	}
	for i := range t.windows {
		t.windows[i] = window{began: at.Time, cells: cells, events: events, start: at.Place, before: before, streaks: map[int]streak{}}
	}
}

// takes reports whether counts under a menu may be judged with the others. Another menu's cuts or constants may rightly give
// other counts than the usual ones. But it must still agree with a reference, and it may have repaired a change.
func (t *track) takes(menu string) bool { return menu == t.Menu || t.referred || len(t.Found) > 0 }

// expect takes note of counts that the run is about to gain in stage two. That may be far behind the beam, so they have
// their own blocks and excused boards.
func (t *track) expect(g Growth) {
	t.blocks.AddSet(g.Blocks)
	t.windows[0].keepPieces(g)
	for i := range t.windows {
		w, first := &t.windows[i], g.Blocks.Span().First
		w.start.Block, w.before.Block, w.excused = min(w.start.Block, first), min(w.before.Block, first), w.excused.Union(g.excusedThen)
	}
}

// setAside keeps counts that the run is about to gain out of the windows.
func (t *track) setAside(h model.Histogram) {
	for i := range t.windows {
		w, cells := &t.windows[i], slices.Clone(h.Cells)
		for cell, count := range w.cells {
			cells[cell] += count
		}
		w.cells, w.events = cells, w.events+h.Events
	}
}

// advance judges the windows that are full, and reports whether the usual counts have changed.
func (t *track) advance(h model.Histogram, at Moment) (learnt bool) {
	t.referred = h.Reference != nil
	for row := range t.Found {
		if board := t.board(row); board >= 0 && at.Excused.Has(board) {
			t.clear(row)
		}
	}
	for i, length := range windowLengths {
		w := &t.windows[i]
		w.excused = w.excused.Union(at.Excused)
		span := time.Duration(length) * shortestWindow
		byBeam, byEvents := int(w.beamUpTo(at)/span), int((h.Events-w.events)/uint64(length*leastEvents))
		if at.Time.Sub(w.began) < span-Period/2 && byBeam == 0 || byEvents == 0 {
			continue
		}
		t.judged, t.unjudged = at.Time, false
		counts, usual, against := t.between(w, h), t.usual, Finding{Histogram: t.Name, Length: length}
		if r := h.Reference; r != nil {
			usual, against.Reference = t.between(&window{}, model.Histogram{Events: r.Events, Cells: r.Cells}), r.Run
		}
		verdicts, common := t.compare(counts, usual)
		// A backlog can bring several periods at once.
		lasting := sync.OnceValue(func() map[int]bool { return t.rowsThatDifferInPieces(w, usual, at.blockLength) })
		periods := func(row int) int {
			proven := t.periodsThatDiffer(counts, usual, row, max(min(byBeam, byEvents), 1))
			if t.Found[row] == nil && lasting()[row] {
				return max(proven, persistence)
			}
			return proven
		}
		switch {
		case h.Reference != nil:
			t.note(w, verdicts, against, periods)
		case i == 0:
			learnt = t.learn(counts, t.note(w, verdicts, against, periods), common)
		default:
			diluted := t.compareWithFirst(counts, verdicts)
			t.note(w, verdicts, against, periods)
			learnt = t.unlearn(diluted) || learnt
		}
		*w = window{began: at.Time, blocks: at.blocks, cells: h.Cells, events: h.Events, start: at.Place, before: w.start, streaks: w.streaks, pieces: w.piecesInDoubt()}
		w.earlierPieces = len(w.pieces)
	}
	return learnt
}

// between returns the counts that have come since a window began.
func (t *track) between(w *window, h model.Histogram) sample {
	s := t.emptySample()
	copy(s.cells, h.Cells)
	for i, n := range w.cells {
		s.cells[i] -= min(n, s.cells[i])
	}
	for row := range s.events {
		switch board := t.board(row); {
		case t.byBoard && (board < 0 || w.excused.Has(board)):
			clear(t.row(s, row))
		case t.BuiltIn: // an event may lack the board, and has one entry if it does not
			s.events[row] = sum(t.row(s, row))
		default:
			s.events[row] = h.Events - w.events
		}
	}
	return s
}

// note turns a window's verdicts into findings, and reports whether all rows were as usual. periods says how
// many the window counts as, for a row that differs.
func (t *track) note(w *window, verdicts []verdict, template Finding, periods func(row int) int) (calm bool) {
	for row, v := range verdicts {
		found := t.Found[row]
		switch {
		case v.strength >= 1:
			s, going := w.streaks[row]
			if !going {
				s.since = w.before // the change may have begun too late in the last window to show in it
			}
			s.windows += periods(row)
			if w.streaks[row] = s; found == nil && s.windows >= persistence {
				found = &Finding{Since: s.since, Length: template.Length}
				t.Found[row] = found
			}
			if found != nil && template.Length <= found.Length && s.windows >= persistence { // the shortest that sees it will end it
				template.Board, template.What, template.Since, template.Meant = t.board(row), v.what, found.Since, found.Meant
				template.Strength = v.strength
				*found = template
			}
		case v.known && v.strength < cleared && found != nil && found.Length == template.Length:
			t.clear(row)
		default:
			delete(w.streaks, row)
		}
	}
	return len(w.streaks)+len(t.Found) == 0
}

// clear ends a row's finding. The longer windows, which still have the change in them, start counting again.
func (t *track) clear(row int) {
	delete(t.Found, row)
	for i := range t.windows {
		delete(t.windows[i].streaks, row)
	}
}
