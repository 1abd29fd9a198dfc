package menu

import (
	"bytes"
	_ "embed"
	"encoding/binary"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/zeebo/xxh3"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/format/parcel"
)

// An algorithm's sample is the events on which its fingerprint is taken. It has the fixed events first, and then the
// algorithm's examples. An algorithm that has no examples of its own borrows those of the algorithms that it needs.

// fixedEvents is collisions of every kind in a small synthetic detector, each after its
// length in 4 bytes. Stored fingerprints depend on them, so they can never change.
//
//go:embed fixed.events
var fixedEvents []byte

// FixedBoards is the size of their detector, and FixedEvents their number.
const (
	FixedBoards = 24
	FixedEvents = 33
)

// WithBorrowed is the [Fingerprint.Events] of a fingerprint that covers a whole sample with borrowed examples. Empty
// Events leave borrowed examples out, because earlier versions of Kestrel stored fingerprints without them.
const WithBorrowed = "all"

func parseFixedEvents() (events []event.Event) {
	for rest := bytes.Clone(fixedEvents); len(rest) > 0; {
		end := 4 + binary.LittleEndian.Uint32(rest)
		e, _ := event.Parse(rest[4:end], 1, uint64(len(events)), FixedBoards)
		events, rest = append(events, e), rest[end:]
	}
	return events
}

// exampleSources lists the algorithms whose examples are in an instance's sample.
func (m *Menu) exampleSources(instance int) []int {
	own := m.AlgorithmOf(instance)
	if m.Algorithms[own].Examples != nil {
		return []int{own}
	}
	return slices.DeleteFunc(m.withNeeds(m.Algorithms[own].Name), func(i int) bool { return m.Algorithms[i].Examples == nil })
}

// WholeSample returns the [Fingerprint.Events] that stand for all of an instance's sample.
func (m *Menu) WholeSample(instance int) string {
	if sources := m.exampleSources(instance); len(sources) > 0 && sources[0] != m.AlgorithmOf(instance) {
		return WithBorrowed
	}
	return ""
}

func (m *Menu) examples(instance int) (events []event.Event) {
	for _, i := range m.exampleSources(instance) {
		events = append(events, m.Algorithms[i].Examples()...)
	}
	return events
}

// Evidence says how much an instance's rows on its sample show of what the algorithm does.
type Evidence uint8

// The grades of evidence.
const (
	NoRows     Evidence = iota // on each event it failed, gave no rows, or gave only zeros and NaNs
	SameRows                   // it gave the same rows on every event that it did not fail on
	VariedRows                 // its rows depend on the event
)

// Sampled is the result of running an instance on its sample.
type Sampled struct {
	// Hash covers the rows, and the events on which the instance failed. It ignores how much work the algorithm did,
	// so an algorithm may be made faster.
	Hash     uint64
	Evidence Evidence
	// NoSuchEvent means that the sample lacks one of the events that were asked for.
	NoSuchEvent bool
}

// Sample runs an instance on the events of its sample that places chooses, as in [Fingerprint.Events]. The algorithm
// runs in this process, and may kill or hang it. The instances that judge real events are not used.
//
// If hasty is set, Sample saves set-ups: it goes on with an instance that has panicked, and it takes the instances
// that this one needs from the samples that have run since the current event was loaded. Either can change the hash,
// so a hasty hash can only confirm a fingerprint.
func (ts *tables) Sample(instance int, places string, hasty bool) Sampled {
	s := sampling{of: ts, instance: instance, hasty: hasty}
	for _, own := range ts.sampleTables {
		own.tableOf(instance).discard()
	}
	var text []byte
	events := parseFixedEvents()
	if places == "" || places == WithBorrowed {
		if places == ts.menu.WholeSample(instance) {
			events = append(events, ts.menu.examples(instance)...)
		}
		for i := range events {
			text = append(text, s.rowsOn(&events[i])...)
		}
		return Sampled{Hash: xxh3.Hash(text), Evidence: s.evidence()}
	}
	for word := range strings.FieldsSeq(places) {
		place, err := strconv.Atoi(word)
		if place >= FixedEvents && len(events) == FixedEvents {
			events = append(events, ts.menu.examples(instance)...)
		}
		if err != nil || place < 0 || place >= len(events) {
			return Sampled{NoSuchEvent: true}
		}
		text = fmt.Appendf(text, "%d %x\n", place, xxh3.Hash(s.rowsOn(&events[place])))
	}
	return Sampled{Hash: xxh3.Hash(text), Evidence: s.evidence()}
}

// sampling is one call of Sample.
type sampling struct {
	of       *tables
	instance int
	hasty    bool

	own             *tables // for the detector of the last event
	first           []byte  // the rows of the first event on which the instance did not fail
	nonZero, varied bool
}

func (s *sampling) evidence() Evidence {
	switch {
	case !s.nonZero:
		return NoRows
	case !s.varied:
		return SameRows
	}
	return VariedRows
}

// useDetector chooses the tables in which to run an event with that many boards.
func (s *sampling) useDetector(boards int) {
	if s.own != nil && s.own.boards == boards {
		return
	}
	if at := slices.IndexFunc(s.of.sampleTables, func(own *tables) bool { return own.boards == boards }); at >= 0 && s.hasty {
		s.own = s.of.sampleTables[at]
		return
	}
	s.own = new(newTables(s.of.menu, boards))
	s.own.Supervisor, s.own.keeping = s.of.Supervisor, s.hasty
	s.own.onSetUp = func(algorithm int) { s.of.disturbed = s.of.disturbed.Union(parcel.SetOf(algorithm)) }
	if s.hasty {
		s.of.sampleTables = append(s.of.sampleTables, s.own)
	}
}

// rowsOn runs the instance on an event, and returns its rows as text.
func (s *sampling) rowsOn(e *event.Event) (text []byte) {
	s.useDetector(len(e.Offsets))
	s.own.Load(e)
	t := s.own.tableOf(s.instance)
	if !s.own.fill(t) {
		return []byte("failed\n")
	}
	for _, value := range t.Values {
		// Hash the number's text and not its bits, because a NaN has different bits on different processors.
		text = append(strconv.AppendFloat(text, value, 'x', -1, 64), ' ')
		s.nonZero = s.nonZero || value > 0 || value < 0
	}
	if text = append(text, '\n'); s.first == nil {
		s.first = text
	}
	s.varied = s.varied || !bytes.Equal(text, s.first)
	return text
}

// RepeatSetUps undoes what a sample's set-ups, which are for another detector, may have left in package variables or
// in a library. It gives do the true set-up of each algorithm that the sample has set up, with those that are needed
// before those that need them. The new instances are dropped.
func (ts *tables) RepeatSetUps(instance int, do func(instance int, setUp func())) {
	var repeat func(t *table)
	visited := map[*table]bool{}
	repeat = func(t *table) {
		if visited[t] {
			return
		}
		visited[t] = true
		for _, need := range t.needs {
			repeat(need)
		}
		if ts.disturbed.Has(t.index) {
			do(t.instance, func() { ts.instanceFor(t) })
		}
	}
	repeat(ts.tableOf(instance))
	ts.disturbed = ""
}

// TrySetUp calls an instance's Spec.New for the true detector, and its Spec.Examples. It fails if either panics.
func (ts *tables) TrySetUp(instance int) (err error) {
	called := "Spec.New"
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("%s panicked: %v", called, cause)
		}
	}()
	ts.Supervisor.SetUp(instance, func() {
		if ts.instanceFor(ts.tableOf(instance)) == nil {
			err = fmt.Errorf("%s returned nil", called)
		}
		called = "Spec.Examples"
		ts.menu.examples(instance)
	})
	return err
}
