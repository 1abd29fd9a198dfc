package menu

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"go.yaml.in/yaml/v4"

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

// WithMoreFingerprints is like WithFingerprints, but keeps those of the other instances.
func (m *Menu) WithMoreFingerprints(program string, more map[string]string) (*Menu, error) {
	all := maps.Collect(maps.All(m.Fingerprints))
	maps.Copy(all, more)
	for i := range m.Algorithms {
		key, _ := columnsFingerprint(&m.Algorithms[i])
		delete(all, key) // WithFingerprints adds it
	}
	return m.WithFingerprints(program, all)
}

// columnsFingerprint is the entry that fixes what an algorithm's columns are called. Its rows do not show that, and two
// names that change places change what every cut on them means.
func columnsFingerprint(spec *trigger.Spec) (key, value string) {
	return spec.Name + " columns", strings.Join(spec.Columns, " ")
}

// WithBorrowed is the [Fingerprint.Events] of a fingerprint that covers a whole sample with borrowed examples. Empty
// Events leave borrowed examples out.
const WithBorrowed = "all"

// Fingerprint is what an instance gives on its sample.
type Fingerprint struct {
	Hash string
	// Events is empty or WithBorrowed if Hash covers the whole sample. If some events killed or hung the process, it
	// has the places of the others.
	Events string
}

// FingerprintName is the name under which an instance's fingerprint is stored.
func (m *Menu) FingerprintName(instance int) string {
	name := m.Algorithms[m.AlgorithmOf(instance)].Name
	if m.stageOf(instance) == 2 {
		return name + " stage2"
	}
	return name
}

// StoredFingerprint is the fingerprint that the menu has for an instance. It is zero if there is none.
func (m *Menu) StoredFingerprint(instance int) Fingerprint {
	return FingerprintIn(m.Fingerprints, m.FingerprintName(instance))
}

// Unfingerprinted lists the judging instances for which neither a release nor a fingerprint vouches.
func (m *Menu) Unfingerprinted() []int {
	return slices.DeleteFunc(slices.Clone(m.JudgingInstances()), func(i int) bool { return m.ReleaseOf(i) != "" || m.StoredFingerprint(i).Binding() })
}

// FingerprintIn finds a fingerprint by its name, in a map like a menu's Fingerprints.
func FingerprintIn(fingerprints map[string]string, name string) Fingerprint {
	return Fingerprint{fingerprints[name], fingerprints[name+" events"]}
}

// AddTo is the reverse of FingerprintIn.
func (f Fingerprint) AddTo(fingerprints map[string]string, name string) {
	if fingerprints[name] = f.Hash; f.Events != "" {
		fingerprints[name+" events"] = f.Events
	}
}

// Binding reports whether the fingerprint says anything of the algorithm's rows.
func (f Fingerprint) Binding() bool { return f.Hash != "" && f.Hash != FatalFingerprint }

// FatalFingerprint is the fingerprint of an algorithm that killed or hung its process on every event tried. It
// says nothing about the algorithm's rows. Earlier versions of Kestrel also gave it for one such event, or a set-up of over 2 s.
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

// Changed lists the algorithms that have an instance whose stored fingerprint differs from the given one. It leaves
// out an instance that needs a changed one, since that alone may explain the difference.
func (m *Menu) Changed(fingerprints map[string]string) (changed []ChangedError) {
	for _, instance := range m.AllInstances() {
		if m.ReleaseOf(instance) != "" {
			continue
		}
		differs := func(algorithm int) bool {
			if key, columns := columnsFingerprint(&m.Algorithms[algorithm]); cmp.Or(m.Fingerprints[key], columns) != columns {
				return true
			}
			name := m.FingerprintName(m.instanceIn(m.stageOf(instance), algorithm))
			stored, ok := m.Fingerprints[name]
			return ok && stored != FatalFingerprint && stored != fingerprints[name]
		}
		spec := &m.Algorithms[m.AlgorithmOf(instance)]
		if differs(m.AlgorithmOf(instance)) && !slices.ContainsFunc(m.withNeeds(spec.Name)[1:], differs) {
			changed = append(changed, ChangedError{m.Version, spec.Name, spec.Version})
		}
	}
	return slices.Compact(changed)
}
