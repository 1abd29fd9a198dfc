package menu

import (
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
		"put it back as it was, and register the change as a new version", e.Version, e.Algorithm, e.Menu)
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
	for rest := fixedEvents; len(rest) > 0; {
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
	return ts.hashRows(algorithm, append(parseFixedEvents(), ts.examples(algorithm)...))
}

// FingerprintOn is Fingerprint for just one of those events, if there are so many.
func (ts *tables) FingerprintOn(algorithm, place int) (hash uint64, exists bool) {
	events := parseFixedEvents()
	if place >= len(events) {
		events = append(events, ts.examples(algorithm)...)
	}
	if place >= len(events) {
		return 0, false
	}
	return ts.hashRows(algorithm, events[place:place+1]), true
}

func (ts *tables) hashRows(algorithm int, events []event.Event) uint64 {
	var own tables
	var text []byte
	for _, e := range events {
		if own.menu == nil || own.boards != len(e.Offsets) {
			own = newTables(ts.menu, len(e.Offsets))
			own.Supervisor = ts.Supervisor
		}
		own.Load(&e)
		if t := own.stages[0].tables[algorithm]; own.fill(t) {
			for _, value := range t.Values {
				// Hash the number's text and not its bits, because a NaN has different bits on different processors.
				text = append(strconv.AppendFloat(text, value, 'x', -1, 64), ' ')
			}
		} else {
			text = append(text, "failed"...)
		}
		text = append(text, '\n')
	}
	return xxh3.Hash(text)
}
