package export

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"

	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/format/uvarint"
	"valmont.example/kestrel/internal/selection/judge"
	"valmont.example/kestrel/internal/selection/menu"
	"valmont.example/kestrel/trigger"
)

// The export and its judging children run one program and have one menu, so their messages need no version
// or names. A message is numbers and byte strings, each string after its length. A gob for each event cost
// more than the algorithms did: see journal/readers-at-speed.md.
//
//	question: the wanted algorithms, as a set of places in the menu; the lines whose candidates are to be marked
//	answer:   for each marked line: the number of algorithms, and each one's place and marked rows;
//	          for each wanted algorithm: why it failed; its number of rows; its values, a column after another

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

// reconstruct runs in a judging child, so algorithms meet the same conditions as under beam, and none can end the export.
var reconstruct = judge.NewExamination(func(dst []byte, ev *menu.Evaluator, question []byte) ([]byte, error) {
	m, in := ev.Menu(), uvarint.Reader{Rest: question}
	algorithms, lines := parcel.Set(in.Bytes()), parcel.Set(in.Bytes())
	place := func(name string) int {
		return slices.IndexFunc(m.Algorithms, func(s trigger.Spec) bool { return s.Name == name })
	}
	failures := make([]string, len(m.Algorithms))
	for i := range algorithms.All() {
		if name := m.Algorithms[i].Name; ev.Table(name) == nil {
			failures[i] = causeOf(ev, name)
		}
	}
	for line := range lines.All() {
		marks := ev.Candidates(line)
		dst = binary.AppendUvarint(dst, uint64(len(marks)))
		for name, rows := range marks {
			dst = uvarint.AppendBytes(binary.AppendUvarint(dst, uint64(place(name))), rows)
		}
		if marks == nil {
			for _, name := range m.Lines[line].Algorithms() {
				failures[place(name)] = cmp.Or(failures[place(name)], fmt.Sprintf("line %s fired under beam, and does not now", m.Lines[line].Name))
			}
		}
	}
	for i := range algorithms.All() {
		dst = appendTable(uvarint.AppendBytes(dst, failures[i]), cmp.Or(ev.Table(m.Algorithms[i].Name), &noCandidates))
	}
	return dst, nil
})

var noCandidates trigger.Table

func appendTable(dst []byte, t *trigger.Table) []byte {
	rows := t.Len()
	dst = binary.AppendUvarint(binary.AppendUvarint(dst, uint64(rows)), uint64(rows*t.Width*valueBytes))
	for column := range t.Width {
		for row := range rows {
			dst = binary.BigEndian.AppendUint64(dst, math.Float64bits(t.Values[row*t.Width+column]))
		}
	}
	return dst
}

// readAnswer takes the answer to a question about these algorithms and lines of m. It shares the answer's memory.
func readAnswer(answer []byte, m *menu.Menu, algorithms, lines parcel.Set) (reconstruction, error) {
	r, in := reconstruction{found: make([]found, len(m.Algorithms))}, uvarint.Reader{Rest: answer}
	for line := range lines.All() {
		for range in.Length() {
			r.marks = append(r.marks, mark{line, int(in.Number()), parcel.Set(in.Bytes())})
		}
	}
	for i := range algorithms.All() {
		f := found{string(in.Bytes()), int(in.Number()), in.Bytes()}
		if r.found[i] = f; len(f.values) != f.rows*len(m.Algorithms[i].Columns)*valueBytes {
			return r, fmt.Errorf("algorithm %s has changed the width of its table", m.Algorithms[i].Name)
		}
	}
	if in.Bad {
		return r, errors.New("a judging process gave a malformed answer")
	}
	return r, nil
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
		if f.failure != "" {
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
