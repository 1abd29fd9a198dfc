package menu

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"go.yaml.in/yaml/v4"

	"valmont.example/kestrel/internal/selection/release"
	"valmont.example/kestrel/trigger"
)

// usedAlgorithm is what one stage takes from its release.
type usedAlgorithm struct {
	version    int
	sample     release.Sample
	conditions []string // the names of those that it reads
}

func (p *parser) readPins(n *yaml.Node) {
	p.pins = map[string]int{}
	for _, e := range p.entries(n, "algorithms") {
		p.pins[e.key.Value] = p.count(e.value, "the version of "+e.key.Value)
		// A stored menu may pin an algorithm that no line uses, and that has since been retired.
		if _, err := p.find(e.key.Value); err != nil && !p.stored {
			p.failf(e.key, "%v", err)
		}
	}
}

// find looks an algorithm up for either stage.
func (p *parser) find(name string) (trigger.Spec, error) {
	if len(p.catalogs[1].versions(name)) > 0 {
		return p.findIn(2, name)
	}
	return p.findIn(1, name)
}

// findIn finds the pinned version of an algorithm in a stage's release, or else the newest. A pin that stage one's release
// meets does not bind a separate release for stage two, which is usually newer. In a copy of a stored menu, stage two keeps
// its own version unless the pin has been edited.
func (p *parser) findIn(stage int, name string) (trigger.Spec, error) {
	c := p.catalogs[stage-1]
	versions := c.versions(name)
	if len(versions) == 0 {
		var known []string
		for _, spec := range c.specs {
			known = append(known, spec.Name)
		}
		p.metUnknown = true
		return trigger.Spec{}, fmt.Errorf("%s has no algorithm %q; it has: %s", c.owner, name, strings.Join(slices.Compact(known), ", "))
	}
	isPinned := func(s trigger.Spec) bool { return s.Version == p.pins[name] }
	at := slices.IndexFunc(versions, isPinned)
	if c.copied[name] != 0 && p.pins[name] != 0 && p.pins[name] == p.catalogs[0].copied[name] {
		at = slices.IndexFunc(versions, func(s trigger.Spec) bool { return s.Version == c.copied[name] })
	}
	if at < 0 && p.pins[name] != 0 && !slices.ContainsFunc(p.catalogs[0].versions(name), isPinned) {
		p.metUnknown = true
		return trigger.Spec{}, fmt.Errorf("the menu needs version %d of algorithm %s, which %s lacks (its newest is %d)", p.pins[name], name, c.owner, versions[0].Version)
	}
	spec := versions[max(at, 0)]
	c.consulted[name] = spec.Version
	return spec, nil
}

// use adds an algorithm to the menu, with all that it needs. neededBy is the
// chain of algorithms that led to it.
func (p *parser) use(at *yaml.Node, name string, stage int, neededBy []string) trigger.Spec {
	m := p.menu
	if m.uses(stage, name) {
		i, _ := m.algorithmIndex(name)
		return m.Algorithms[i]
	}
	spec, err := p.findIn(stage, name)
	chain := strings.Join(append(neededBy, name), ", which needs ")
	switch {
	case err != nil:
		p.failf(at, "%v", err)
	case slices.Contains(neededBy, name):
		p.failf(at, "algorithms need each other in a circle: %s", chain)
	case spec.Stage > stage:
		p.failf(at, "stage1 cannot use %s, which runs only in stage two", chain)
	}
	if p.err != nil {
		return spec
	}
	described := p.catalogs[stage-1].describe(spec)
	if m.Batch = max(m.Batch, described.Batch); described.Sample.Fault != "" {
		p.failf(at, "algorithm %s cannot be used: %s", name, described.Sample.Fault)
	}
	for _, need := range spec.Needs {
		p.use(at, need, stage, append(neededBy, name))
	}
	if i, found := m.algorithmIndex(name); !found {
		m.Algorithms = slices.Insert(m.Algorithms, i, spec)
	} else if stage == 1 {
		m.Algorithms[i] = spec
	}
	if m.used[stage-1][name] = (usedAlgorithm{spec.Version, described.Sample, slices.Sorted(maps.Keys(spec.Conditions))}); stage == 1 && m.split() {
		p.requireSameShape(at, spec)
	}
	return spec
}

// requireSameShape holds one of stage one's algorithms against its namesake in stage two's release. A menu has one set of
// constants and definitions for both stages, and an export has one set of columns for each algorithm.
func (p *parser) requireSameShape(at *yaml.Node, first trigger.Spec) {
	second, _ := p.find(first.Name)
	if !slices.Equal(first.Columns, second.Columns) || !slices.Equal(first.Needs, second.Needs) ||
		!maps.EqualFunc(first.Calibration, second.Calibration, func(_, _ float64) bool { return true }) {
		p.failf(at, "stage one uses algorithm %s, so it must have the same columns, needs and constants in stage two's release", first.Name)
	}
}

// uses reports whether some line needs an algorithm in a stage, 1 or 2.
func (m *Menu) uses(stage int, name string) bool { return m.used[stage-1][name].version != 0 }

func (m *Menu) algorithmIndex(name string) (int, bool) {
	return slices.BinarySearchFunc(m.Algorithms, name, func(s trigger.Spec, name string) int { return cmp.Compare(s.Name, name) })
}
