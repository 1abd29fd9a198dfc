package menu

import (
	"bytes"
	"cmp"
	_ "embed"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/zeebo/xxh3"
	"go.yaml.in/yaml/v4"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/trigger"
)

func (p *parser) readFingerprints(n *yaml.Node) {
	if n == nil {
		return
	}
	fields := p.fields(n, "fingerprints", "program", "algorithms")
	p.menu.FingerprintedBy, p.menu.Fingerprints = p.text(p.required(n, fields, "program"), "program"), map[string]string{}
	for _, e := range p.entries(fields["algorithms"], "fingerprints") {
		p.menu.Fingerprints[e.key.Value] = p.text(e.value, "a fingerprint")
	}
}

// WithFingerprints is the menu with these fingerprints in its text, in place of any that it had.
func (m *Menu) WithFingerprints(program string, fingerprints map[string]string) (*Menu, error) {
	quoted := func(value string) *yaml.Node {
		return &yaml.Node{Kind: yaml.ScalarNode, Style: yaml.DoubleQuotedStyle, Value: value}
	}
	algorithms := &yaml.Node{Kind: yaml.MappingNode}
	for _, name := range slices.Sorted(maps.Keys(fingerprints)) {
		algorithms.Content = append(algorithms.Content, scalar(name), quoted(fingerprints[name]))
	}
	for i := range m.Algorithms {
		key, columns := columnsFingerprint(&m.Algorithms[i])
		algorithms.Content = append(algorithms.Content, scalar(key), quoted(columns))
	}
	return m.edited(func(root *yaml.Node) {
		remove(root, "fingerprints")
		addSection(root, "fingerprints").Content = []*yaml.Node{scalar("program"), quoted(program), scalar("algorithms"), algorithms}
	})
}

// columnsFingerprint is the entry that fixes what an algorithm's columns are called. Its rows do not show that, and two
// names that change places change what every cut on them means.
func columnsFingerprint(spec *trigger.Spec) (key, value string) {
	return spec.Name + " columns", strings.Join(spec.Columns, " ")
}

// Fingerprint is what an algorithm gives on the fixed events and its examples.
type Fingerprint struct {
	Hash string
	// Events is empty if Hash covers them all. If some killed or hung the process, it has the places of the others.
	Events string
}

// FingerprintIn finds an algorithm's fingerprint in a map like a menu's Fingerprints.
func FingerprintIn(fingerprints map[string]string, algorithm string) Fingerprint {
	return Fingerprint{fingerprints[algorithm], fingerprints[algorithm+" events"]}
}

// AddTo is the reverse of FingerprintIn.
func (f Fingerprint) AddTo(fingerprints map[string]string, algorithm string) {
	if fingerprints[algorithm] = f.Hash; f.Events != "" {
		fingerprints[algorithm+" events"] = f.Events
	}
}

// Binding reports whether the fingerprint says anything of the algorithm's rows.
func (f Fingerprint) Binding() bool { return f.Hash != "" && f.Hash != FatalFingerprint }

// Basis is all in the menu on which an algorithm's fingerprint depends: its version and constants, and those of the
// algorithms that it needs.
func (m *Menu) Basis(algorithm int) xxh3.Uint128 {
	var text []byte
	for _, i := range m.withNeeds(m.Algorithms[algorithm].Name) {
		spec := &m.Algorithms[i]
		text = fmt.Appendf(text, "%s %d\n", spec.Name, spec.Version)
		for _, name := range slices.Sorted(maps.Keys(spec.Calibration)) {
			text = fmt.Appendf(text, "%s = %v\n", name, m.Calibration[name])
		}
	}
	return xxh3.Hash128(text)
}

// FatalFingerprint is the fingerprint of an algorithm that killed or hung its process on every event tried. It
// says nothing about the algorithm's rows. Earlier releases also gave it for one such event, or a set-up of over 2 s.
const FatalFingerprint = "fatal"

// FatalAlgorithms returns the indexes in Algorithms of the algorithms that have the FatalFingerprint.
func (m *Menu) FatalAlgorithms() (fatal parcel.Set) {
	for i, spec := range m.Algorithms {
		if m.Fingerprints[spec.Name] == FatalFingerprint {
			fatal = fatal.Union(parcel.SetOf(i))
		}
	}
	return fatal
}

// ChangedError names an algorithm whose output has changed, though its version has not.
type ChangedError struct {
	Menu, Algorithm string
	Version         int
}

func (e ChangedError) Error() string {
	return fmt.Sprintf("version %d of algorithm %s gives other rows in this program than when menu %s was stored; "+
		"put it and any model file back as they were on control then, and register the change as a new version", e.Version, e.Algorithm, e.Menu)
}

// Changed lists the algorithms whose stored fingerprints differ from the given ones. It leaves out an algorithm that
// needs a changed one, since that alone may explain the difference.
func (m *Menu) Changed(fingerprints map[string]string) (changed []ChangedError) {
	differs := func(i int) bool {
		if key, columns := columnsFingerprint(&m.Algorithms[i]); cmp.Or(m.Fingerprints[key], columns) != columns {
			return true
		}
		stored, ok := m.Fingerprints[m.Algorithms[i].Name]
		return ok && stored != FatalFingerprint && stored != fingerprints[m.Algorithms[i].Name]
	}
	for i, spec := range m.Algorithms {
		if differs(i) && !slices.ContainsFunc(m.withNeeds(spec.Name)[1:], differs) {
			changed = append(changed, ChangedError{m.Version, spec.Name, spec.Version})
		}
	}
	return changed
}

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

func parseFixedEvents() (events []event.Event) {
	for rest := bytes.Clone(fixedEvents); len(rest) > 0; {
		end := 4 + binary.LittleEndian.Uint32(rest)
		e, _ := event.Parse(rest[4:end], 1, uint64(len(events)), FixedBoards)
		events, rest = append(events, e), rest[end:]
	}
	return events
}

func (ts *tables) examples(algorithm int) []event.Event {
	if examples := ts.menu.Algorithms[algorithm].Examples; examples != nil {
		return examples()
	}
	return nil
}

// Fingerprint hashes the rows that one of the menu's Algorithms gives on the fixed events and then on its examples, and
// the events on which it fails. The hash ignores how much work the algorithm does, so an algorithm may be made faster.
// The algorithm runs in this process, and may kill or hang it.
func (ts *tables) Fingerprint(algorithm int) uint64 {
	var text []byte
	var own tables
	for _, e := range append(parseFixedEvents(), ts.examples(algorithm)...) {
		text = ts.appendRows(text, &own, algorithm, &e)
	}
	return xxh3.Hash(text)
}

// FingerprintOn is Fingerprint for just some of those events, given as in [Fingerprint.Events]. It fails if there are not so many.
func (ts *tables) FingerprintOn(algorithm int, places string) (hash uint64, exist bool) {
	var text []byte
	var own tables
	events := parseFixedEvents()
	for word := range strings.FieldsSeq(places) {
		place, err := strconv.Atoi(word)
		if place >= FixedEvents && len(events) == FixedEvents {
			events = append(events, ts.examples(algorithm)...)
		}
		if err != nil || place < 0 || place >= len(events) {
			return 0, false
		}
		text = fmt.Appendf(text, "%d %x\n", place, xxh3.Hash(ts.appendRows(nil, &own, algorithm, &events[place])))
	}
	return xxh3.Hash(text), true
}

// RepeatSetUps undoes what a fingerprint's set-ups, which are for another detector, may have left in package variables
// or in a library. It gives do the set-up of each instance that this one needs, and then its own. The new instances are dropped.
func (ts *tables) RepeatSetUps(instance int, do func(instance int, setUp func())) {
	var repeat func(t *table)
	done := map[*table]bool{}
	repeat = func(t *table) {
		if done[t] {
			return
		}
		done[t] = true
		for _, need := range t.needs {
			repeat(need)
		}
		do(t.instance, func() { ts.instanceFor(t) })
	}
	repeat(ts.stages[instance/len(ts.menu.Algorithms)].tables[ts.menu.AlgorithmOf(instance)])
}

// appendRows runs an algorithm on an event, in tables that judge no real events.
func (ts *tables) appendRows(text []byte, own *tables, algorithm int, e *event.Event) []byte {
	if own.menu == nil || own.boards != len(e.Offsets) {
		*own = newTables(ts.menu, len(e.Offsets))
		own.Supervisor, own.keeping = ts.Supervisor, ts.KeepPanicked
	}
	own.Load(e)
	t := own.stages[0].tables[algorithm]
	if !own.fill(t) {
		return append(text, "failed\n"...)
	}
	for _, value := range t.Values {
		// Hash the number's text and not its bits, because a NaN has different bits on different processors.
		text = append(strconv.AppendFloat(text, value, 'x', -1, 64), ' ')
	}
	return append(text, '\n')
}
