package export

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/selection/menu"
	"valmont.example/kestrel/trigger"
)

// valueBytes is the size of a candidate's value.
const valueBytes = 8

// found is what an algorithm made of an event.
type found struct {
	failure string // why its candidates or marks are missing
	rows    int
	values  []byte // by column, and as a piece has them
}

// mark is the candidates of one algorithm that pass the whole of a line.
type mark struct {
	line, algorithm int
	rows            parcel.Set
}

// reconstruction is the answer on one event.
type reconstruction struct {
	found []found // by place in the menu; empty if no algorithm is wanted
	marks []mark
}

// reconstruct finds the candidates of some algorithms in an evaluator's event, and marks those that pass some lines.
func reconstruct(ev *menu.Evaluator, algorithms, lines parcel.Set) (r reconstruction) {
	m := ev.Menu()
	place := func(name string) int {
		return slices.IndexFunc(m.Algorithms, func(s trigger.Spec) bool { return s.Name == name })
	}
	for i := range algorithms.All() {
		ev.Table(m.Algorithms[i].Name)
	}
	for line := range lines.All() {
		for _, name := range m.Lines[line].Algorithms() {
			ev.Table(name)
		}
	}
	if ev.Waiting() { // nearly all that is needed has now been asked for, in one round
		return r
	}
	r.found = make([]found, len(m.Algorithms))
	for i := range algorithms.All() {
		if t := ev.Table(m.Algorithms[i].Name); t != nil {
			r.found[i] = found{rows: t.Len(), values: byColumn(t)}
		} else {
			r.found[i].failure = causeOf(ev, m.Algorithms[i].Name)
		}
	}
	for line := range lines.All() {
		marks := ev.Candidates(line)
		for name, rows := range marks {
			r.marks = append(r.marks, mark{line, place(name), rows})
		}
		for _, name := range m.Lines[line].Algorithms() {
			if f := &r.found[place(name)]; marks == nil && algorithms.Has(place(name)) {
				f.failure = cmp.Or(f.failure, fmt.Sprintf("line %s fired under beam, and does not now", m.Lines[line].Name))
			}
		}
	}
	return r
}

func byColumn(t *trigger.Table) []byte {
	rows := t.Len()
	values := make([]byte, 0, rows*t.Width*valueBytes)
	for column := range t.Width {
		for row := range rows {
			values = binary.BigEndian.AppendUint64(values, math.Float64bits(t.Values[row*t.Width+column]))
		}
	}
	return values
}

// causeOf describes the failure of an algorithm, or else of one that it needs. It is empty if there is none.
func causeOf(ev *menu.Evaluator, algorithm string) (cause string) {
	specs := ev.Menu().Algorithms
	index := slices.IndexFunc(specs, func(spec trigger.Spec) bool { return spec.Name == algorithm })
	for _, failure := range ev.Failures() {
		if failure.Algorithm == index {
			return failure.Error()
		}
	}
	for _, need := range specs[index].Needs {
		cause = cmp.Or(cause, causeOf(ev, need))
	}
	return cause
}

// Failures lists the algorithms that failed during an export, by name.
type Failures map[string]Failure

// Failure counts the events on which an algorithm failed, and describes the first.
type Failure struct {
	Events uint64 `json:"events"`
	First  uint64 `json:"first_event"`
	Cause  string `json:"cause"`
}

func (all Failures) note(r *row) {
	for i, f := range r.found {
		if f.failure != "" && f.failure != leftOut {
			all.add(Failures{r.menu.Algorithms[i].Name: {1, r.id, f.failure}})
		}
	}
}

func (all Failures) add(later Failures) {
	for algorithm, more := range later {
		sum, known := all[algorithm]
		if sum.Events += more.Events; !known {
			sum = more
		}
		all[algorithm] = sum
	}
}
