package export

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/offline/archive"
	"valmont.example/kestrel/internal/selection/menu"
	"valmont.example/kestrel/trigger"
)

// indexedMenu finds a menu's lines and streams by name.
type indexedMenu struct {
	*menu.Menu
	lines, streams map[string]int // one more than their numbers
}

func index(m *menu.Menu) *indexedMenu {
	x := &indexedMenu{m, map[string]int{}, map[string]int{}}
	for i, l := range m.Lines {
		x.lines[l.Name] = i + 1
	}
	for i, s := range m.Streams {
		x.streams[s.Name] = i + 1
	}
	return x
}

// line and stream are -1 for a name that the menu lacks.
func (m *indexedMenu) line(name string) int   { return m.lines[name] - 1 }
func (m *indexedMenu) stream(name string) int { return m.streams[name] - 1 }

// row is one event's recorded outcome and its reconstruction.
type row struct {
	parcel.Verdict
	sheet  *parcel.Sheet
	menu   *indexedMenu
	id     uint64
	beamNs int64
	weight float64
	tables map[string]*trigger.Table
	marks  map[mark][]bool // by row of the table
}

// mark is a line that fired, and one of its algorithms.
type mark struct {
	line      int
	algorithm string
}

var noCandidates trigger.Table

func (r *row) candidates(algorithm string) *trigger.Table {
	if t := r.tables[algorithm]; t != nil {
		return t
	}
	return &noCandidates
}

// appendColumn gives NaN for a column that this version of the algorithm lacks.
func appendColumn(dst []float64, t *trigger.Table, name string) []float64 {
	column := t.Column(name)
	for i := range t.Len() {
		if dst = append(dst, math.NaN()); column >= 0 {
			dst[len(dst)-1] = t.Row(i)[column]
		}
	}
	return dst
}

// blockRows is what a table holds of one block.
type blockRows struct {
	archive.Summary
	menus []*menu.Menu
	rows  []*row // in ID order
}

// readRows reads a block's chosen events, and runs the algorithms that the columns need.
func (e *exporter) readRows(ctx context.Context, contents *archive.Contents) (_ *blockRows, err error) {
	out := &blockRows{}
	if out.Summary, err = e.Reader.Summary(ctx, contents.Block, false); err != nil {
		return nil, err
	}
	for _, share := range contents.Shares {
		m := e.menus[share.Sheet.Menu]
		if m == nil {
			return nil, fmt.Errorf("the ledger does not record its menu %s", share.Sheet.Menu)
		}
		out.menus = append(out.menus, m.Menu)
		want := share.InStream(e.Stream)
		if len(want) == 0 {
			continue
		}
		evaluator := menu.NewEvaluator(m.Menu, e.boards)
		err := e.Reader.Scan(ctx, contents, want)(func(stored parcel.Stored) error {
			r := &row{sheet: &share.Sheet, menu: m, id: stored.ID}
			out.rows = append(out.rows, r)
			err := r.reconstruct(stored, evaluator, e.boards, e.algorithms)
			if err == nil && e.marks {
				r.markCandidates(evaluator)
			}
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	slices.SortStableFunc(out.rows, func(a, b *row) int { return cmp.Compare(a.id, b.id) })
	return out, nil
}

func (r *row) reconstruct(stored parcel.Stored, evaluator *menu.Evaluator, boards int, algorithms []string) error {
	r.Verdict, _ = r.sheet.Find(stored.ID)
	e, _ := event.Parse(stored.Data, r.sheet.Run, stored.ID, boards)
	if missing := r.sheet.Mask(e.Offsets); len(missing) > 0 && r.Reason != parcel.Incomplete {
		return fmt.Errorf("saved event %d lacks boards %v", e.ID, missing)
	}
	r.beamNs, r.weight, r.tables = e.BeamTime(), r.menu.Weight(r.Passed, r.sheet.Level), map[string]*trigger.Table{}
	evaluator.Load(&e)
	for _, name := range algorithms {
		if !r.mayRun(name) {
			continue
		}
		if t := evaluator.Table(name); t != nil {
			r.tables[name] = &trigger.Table{Width: t.Width, Columns: t.Columns, Values: slices.Clone(t.Values)}
		}
	}
	return nil
}

func (r *row) markCandidates(evaluator *menu.Evaluator) {
	r.marks = map[mark][]bool{}
	for line := range r.Fired.All() {
		evaluator.Candidates(line, func(algorithm string, i int) {
			if key, n := (mark{line, algorithm}), r.candidates(algorithm).Len(); i < n {
				if r.marks[key] == nil {
					r.marks[key] = make([]bool, n)
				}
				r.marks[key][i] = true
			}
		})
	}
}

// mayRun is false if the algorithm might be one that the event is known to break, or if nothing has judged the event.
// Those of a line that fired have all run without harm.
func (r *row) mayRun(algorithm string) bool {
	if r.Reason != parcel.Debug && r.Failed.Empty() && (!r.Fired.Empty() || r.Reason == parcel.Parked) {
		return true
	}
	for i := range r.Fired.All() {
		if slices.Contains(r.menu.Lines[i].Algorithms(), algorithm) {
			return true
		}
	}
	return false
}
