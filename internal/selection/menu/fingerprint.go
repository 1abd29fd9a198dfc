package menu

import (
	_ "embed"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"strconv"

	"github.com/zeebo/xxh3"
	"go.yaml.in/yaml/v4"

	"valmont.example/kestrel/event"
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
	return m.edited(func(root *yaml.Node) {
		remove(root, "fingerprints")
		addSection(root, "fingerprints").Content = []*yaml.Node{scalar("program"), quoted(program), scalar("algorithms"), algorithms}
	})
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

// Changed lists the algorithms whose stored fingerprints differ from those given,
// but not those that may differ only because they need one of them.
func (m *Menu) Changed(fingerprints map[string]string) (changed []ChangedError) {
	differs := func(i int) bool {
		stored, ok := m.Fingerprints[m.Algorithms[i].Name]
		return ok && stored != fingerprints[m.Algorithms[i].Name]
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

// FixedBoards is the size of their detector.
const FixedBoards = 24

// Fingerprint hashes the rows that one of the menu's Algorithms gives on fixed events, and
// where it fails. It leaves the algorithm's work out, so one may be made faster. The
// algorithm runs in this process, which it may kill or hang.
func (ts *tables) Fingerprint(algorithm int) uint64 {
	var events []event.Event
	for rest := fixedEvents; len(rest) > 0; {
		end := 4 + binary.LittleEndian.Uint32(rest)
		e, _ := event.Parse(rest[4:end], 1, uint64(len(events)), FixedBoards)
		events, rest = append(events, e), rest[end:]
	}
	if examples := ts.menu.Algorithms[algorithm].Examples; examples != nil {
		events = append(events, examples()...)
	}
	var own tables
	var text []byte
	for _, e := range events {
		if own.menu == nil || own.boards != len(e.Offsets) {
			own = newTables(ts.menu, len(e.Offsets))
			own.OnRun = ts.OnRun
		}
		own.Load(&e)
		if t := own.stages[0].tables[algorithm]; own.fill(t) {
			for _, value := range t.Values {
				// Not its bits, since processors give a NaN different ones.
				text = append(strconv.AppendFloat(text, value, 'x', -1, 64), ' ')
			}
		} else {
			text = append(text, "failed"...)
		}
		text = append(text, '\n')
	}
	return xxh3.Hash(text)
}
