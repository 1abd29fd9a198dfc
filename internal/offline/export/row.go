package export

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/offline/archive"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/selection/judge"
	"valmont.example/kestrel/internal/selection/menu"
)

// indexedMenu finds a menu's lines, streams and algorithms by name.
type indexedMenu struct {
	*menu.Menu
	lines, streams, algorithms map[string]int // one more than their numbers
	// keep is not nil if the rows are to be read from summaries. The menu is then an outline, whose Algorithms describe
	// the tables in keep.
	keep *menu.Keep
}

func index(m *menu.Menu) *indexedMenu {
	x := &indexedMenu{Menu: m, lines: map[string]int{}, streams: map[string]int{}, algorithms: map[string]int{}}
	for i, l := range m.Lines {
		x.lines[l.Name] = i + 1
	}
	for i, s := range m.Streams {
		x.streams[s.Name] = i + 1
	}
	for i, spec := range m.Algorithms {
		x.algorithms[spec.Name] = i + 1
	}
	addSpellings(x.lines)
	addSpellings(x.streams)
	return x
}

// line, stream and algorithm are -1 for a name that the menu lacks.
func (m *indexedMenu) line(name string) int      { return m.lines[name] - 1 }
func (m *indexedMenu) stream(name string) int    { return m.streams[name] - 1 }
func (m *indexedMenu) algorithm(name string) int { return m.algorithms[name] - 1 }

// row is one event's recorded outcome and its reconstruction.
type row struct {
	parcel.Verdict
	reconstruction
	block    *model.Block
	sheet    *parcel.Sheet
	menu     *indexedMenu
	id       uint64
	beamNs   int64 // since the run's start
	offsetNs int64 // the fill's beam time at that start
	weight   float64
	ofKept   bool           // it is from a kept result, which has even its summarised events whole
	payloads map[int][]byte // by board; nil if there are none

	lastAlgorithm string
	lastPlace     int
}

// placeOf is indexedMenu.algorithm. An algorithm's columns follow each other, so it remembers its last answer.
func (r *row) placeOf(algorithm string) int {
	if r.lastAlgorithm != algorithm {
		r.lastAlgorithm, r.lastPlace = algorithm, r.menu.algorithm(algorithm)
	}
	return r.lastPlace
}

// foundBy gives an algorithm that the row's menu or summary lacks as failed, since nothing says that it has no candidates.
func (r *row) foundBy(algorithm string) found {
	if i := r.placeOf(algorithm); i >= 0 && i < len(r.found) {
		return r.found[i]
	}
	return found{failure: leftOut}
}

// listBytes is the size of the row's candidates and payloads.
func (r *row) listBytes() (bytes int) {
	for i := range r.found {
		bytes += len(r.found[i].values)
	}
	for _, payload := range r.payloads {
		bytes += len(payload)
	}
	return bytes
}

// marked is the candidates of an algorithm that passed the whole of a line that fired.
func (r *row) marked(line, algorithm string) parcel.Set {
	if number := r.menu.line(line); r.Fired.Has(number) {
		place := r.menu.algorithm(algorithm)
		if at := slices.IndexFunc(r.marks, func(m mark) bool { return m.line == number && m.algorithm == place }); at >= 0 {
			return r.marks[at].rows
		}
	}
	return ""
}

// blockRows is what a table holds of one block.
type blockRows struct {
	archive.Summary
	menus    []*menu.Menu
	pieces   []*piece // in ID order
	waiting  spool    // has them instead, if the block is to be joined into a file
	events   uint64
	failures Failures
}

// readRows reads the chosen events of a block or of a window of it, and runs the algorithms that the columns need. It
// leaves the block's record to its caller.
func (e *exporter) readRows(ctx context.Context, contents *archive.Contents) (_ *blockRows, rows []*row, _ error) {
	out := &blockRows{failures: Failures{}}
	for i := range contents.Shares {
		share := &contents.Shares[i]
		m, read := e.menus[share.Sheet.Menu], e.readEvents
		if m == nil {
			return nil, nil, fmt.Errorf("the ledger does not record its menu %s", share.Sheet.Menu)
		} else if m.keep != nil {
			read = e.readSummaryRows
		}
		own, err := read(ctx, contents, share, m)
		if err != nil {
			return nil, nil, err
		}
		out.menus, rows = append(out.menus, m.Menu), append(rows, own...)
	}
	slices.SortStableFunc(rows, func(a, b *row) int { return cmp.Compare(a.id, b.id) })
	return out, rows, nil
}

// encode makes the rows the block's, and lets go of each as soon as it is in a piece.
func (b *blockRows) encode(columns []column, rows []*row) {
	for _, r := range rows {
		b.failures.note(r)
	}
	b.events, b.pieces = uint64(len(rows)), piecesOf(columns, rows)
}

func (e *exporter) readEvents(ctx context.Context, contents *archive.Contents, share *archive.Share, m *indexedMenu) (rows []*row, err error) {
	var algorithms parcel.Set
	for _, name := range e.algorithms {
		if i := m.algorithm(name); i >= 0 {
			algorithms = algorithms.Union(parcel.SetOf(i))
		}
	}
	toMark := func(r *row) parcel.Set {
		if e.marks {
			return r.Fired
		}
		return ""
	}
	produce := func(ask func(judge.Case) error) error {
		return e.Reader.Scan(ctx, contents, share.Sheet.IDs())(func(stored parcel.Stored) error {
			r := &row{block: &contents.Block, sheet: &share.Sheet, menu: m, id: stored.ID, offsetNs: e.offsetNs, ofKept: e.Stream == archive.KeptEvents}
			rows, stored = append(rows, r), r.sheet.AsBuilt(stored)
			if r.Verdict, _ = r.sheet.Find(stored.ID); e.Stream == archive.QuarantineStream && r.CutDown() {
				return e.fillQuarantinedSummary(r, stored)
			}
			if err := e.fillRow(r, stored); err != nil || ask == nil {
				return err
			}
			c := judge.Case{Stored: stored, Fill: r.sheet.Fill, Menu: m.Menu, Setting: r.sheet.Setting, Boards: e.boards}
			c.Examine = func(ev *menu.Evaluator) { r.reconstruction = reconstruct(ev, algorithms, toMark(r)) }
			return ask(c)
		})
	}
	if algorithms.Empty() {
		err = produce(nil)
		return rows, err
	}
	err = e.examiner.Judge(ctx, produce, func(judge.Judged) {})
	return rows, err
}

// fillRow sets all that needs no algorithm.
func (e *exporter) fillRow(r *row, stored parcel.Stored) error {
	parsed, _ := event.Parse(stored.Data, uint32(r.sheet.Fill), stored.ID, e.boards)
	if missing := r.sheet.Mask(parsed.Offsets); len(missing) > 0 && r.Reason != parcel.Incomplete {
		return fmt.Errorf("saved event %d lacks boards %v", r.id, missing)
	}
	r.beamNs, r.weight = parsed.BeamTime()-r.offsetNs, r.menu.Weight(r.Passed, r.sheet.Level)
	r.copyPayloads(&parsed, e.payloads)
	return nil
}

func (r *row) copyPayloads(from *event.Event, boards parcel.Set) {
	if !boards.Empty() {
		r.payloads = map[int][]byte{}
	}
	for board := range boards.All() {
		r.payloads[board] = slices.Clone(from.Payload(board))
	}
}

// standsForSummary reports whether the row's table has every event that its streams have summarised, and not only their
// whole shares.
func (r *row) standsForSummary() bool { return r.menu.keep != nil || r.ofKept }

// lineWeight is how many of the events that fire a line this row stands for.
func (r *row) lineWeight(line int) float64 {
	if !r.Fired.Has(line) {
		return 0
	}
	weight := r.weight * float64(r.menu.Lines[line].Sample)
	if !r.standsForSummary() && !r.Summaries.Empty() && r.Reason != parcel.Incomplete {
		weight *= r.menu.WholeWeight(line, r.Streams)
	}
	return weight
}
