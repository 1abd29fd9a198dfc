package export

import (
	"encoding/binary"
	"fmt"
	"reflect"
	"strings"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/offline/export/raw"
	"valmont.example/kestrel/internal/selection/menu"
	"valmont.example/kestrel/trigger"
)

// column is one branch of a ROOT tree, or one column of a Parquet file.
type column struct {
	name  string
	count string // for a list, the column that gives its length
	value any    // a pointer to the current event's value
}

// row holds one event at a time, in columns that depend on the block's menu.
type row struct {
	columns   []column
	front     *raw.Front
	evaluator *menu.Evaluator

	id      uint64
	beamNs  int64
	debug   bool
	lines   []bool
	streams []bool
	objects []objects
}

// objects is one algorithm's candidates, column by column.
type objects struct {
	algorithm string
	count     int32
	values    [][]float64
}

// identifier makes a menu's name usable in an expression in ROOT or Python.
var identifier = strings.NewReplacer(".", "_", "-", "_")

func newRow(front *raw.Front, m *menu.Menu) (*row, error) {
	h := &front.Header
	r := &row{
		front: front, evaluator: menu.NewEvaluator(m, h.Boards),
		lines: make([]bool, len(m.Lines)), streams: make([]bool, len(m.Streams)), objects: make([]objects, len(m.Algorithms)),
	}
	r.columns = []column{
		{name: "run", value: &h.Run}, {name: "block", value: &h.Block}, {name: "event", value: &r.id}, {name: "beam_ns", value: &r.beamNs},
		{name: "menu", value: &h.Menu}, {name: "prescale_level", value: new(int32(h.Level))}, {name: "stream_debug", value: &r.debug},
	}
	for i, s := range m.Streams {
		r.add("stream_"+s.Name, "", &r.streams[i])
	}
	for i, l := range m.Lines {
		r.add("line_"+l.Name, "", &r.lines[i])
		r.add("prescale_"+l.Name, "", new(h.LinePrescales[l.Name]))
	}
	for i, spec := range m.Algorithms {
		o := &r.objects[i]
		o.algorithm, o.values = spec.Name, make([][]float64, len(spec.Columns))
		r.add("n_"+spec.Name, "", &o.count)
		for j, name := range spec.Columns {
			r.add(spec.Name+"_"+name, "n_"+spec.Name, &o.values[j])
		}
	}
	seen := make(map[string]bool)
	for _, c := range r.columns {
		if seen[c.name] {
			return nil, fmt.Errorf("menu %s would give two columns named %s; export it as raw", m.Version, c.name)
		}
		seen[c.name] = true
	}
	return r, nil
}

func (r *row) add(name, count string, value any) {
	r.columns = append(r.columns, column{identifier.Replace(name), count, value})
}

// load fills the row with an event's recorded outcome and its reconstruction.
// A debug event is known to break an algorithm, so it gets no objects.
func (r *row) load(stored parcel.Stored) error {
	e, whole := event.Parse(stored.Data, r.front.Sheet.Run, stored.ID, r.front.Header.Boards)
	if !whole {
		return fmt.Errorf("saved event %d lacks boards %v", e.ID, e.Missing())
	}
	v, _ := r.front.Sheet.Find(e.ID)
	r.id, r.beamNs, r.debug = e.ID, beamTime(e.Fragment(0)), v.Reason == parcel.Debug
	setBits(r.lines, v.Fired)
	setBits(r.streams, v.Streams)
	r.evaluator.Load(&e)
	for i := range r.objects {
		table := &trigger.Table{}
		if !r.debug {
			table = r.evaluator.Table(r.objects[i].algorithm)
		}
		r.objects[i].load(table)
	}
	return nil
}

// load copies a table, which is nil if its algorithm panicked. That can happen
// on a saved event only with an algorithm that its decision did not need.
func (o *objects) load(t *trigger.Table) {
	if o.count = 0; t != nil {
		o.count = int32(t.Len())
	}
	for j := range o.values {
		o.values[j] = o.values[j][:0]
		for i := range int(o.count) {
			o.values[j] = append(o.values[j], t.Row(i)[j])
		}
	}
}

// beamTime reads the word that follows the event ID in a fragment's tail.
func beamTime(fragment []byte) int64 {
	return int64(binary.LittleEndian.Uint64(fragment[len(fragment)-event.TailBytes+8:]))
}

func setBits(flags []bool, set parcel.Set) {
	for i := range flags {
		flags[i] = set.Has(i)
	}
}

// current is the column's value for the current event.
func (c column) current() reflect.Value { return reflect.ValueOf(c.value).Elem() }
