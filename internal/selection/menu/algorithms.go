package menu

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"go.yaml.in/yaml/v4"

	"valmont.example/kestrel/trigger"
)

// pin is the version of an algorithm that a menu asks for.
type pin struct {
	version int
	at      *yaml.Node
}

func (p *parser) readPins(n *yaml.Node) {
	p.pins = map[string]pin{}
	for _, e := range p.entries(n, "algorithms") {
		p.pins[e.key.Value] = pin{p.count(e.value, "the version of "+e.key.Value), e.key}
		p.lookup(e.key, e.key.Value)
	}
}

// lookup finds the pinned version of an algorithm, or else the newest.
func (p *parser) lookup(at *yaml.Node, name string) trigger.Spec {
	newest, ok := trigger.Lookup(name)
	if !ok {
		var known []string
		for _, spec := range trigger.All() {
			known = append(known, spec.Name)
		}
		p.failf(at, "this binary has no algorithm %q; it has: %s", name, strings.Join(slices.Compact(known), ", "))
	}
	pin, pinned := p.pins[name]
	if !pinned {
		return newest
	}
	spec, ok := trigger.LookupVersion(name, pin.version)
	if !ok {
		p.failf(pin.at, "the menu needs version %d of algorithm %s, which this binary lacks (its newest is %d)", pin.version, name, newest.Version)
	}
	return spec
}

// use adds an algorithm to the menu, with all that it needs. neededBy is the
// chain of algorithms that led to it.
func (p *parser) use(at *yaml.Node, name string, stage int, neededBy []string) trigger.Spec {
	spec := p.lookup(at, name)
	chain := strings.Join(append(neededBy, name), ", which needs ")
	switch {
	case slices.Contains(neededBy, name):
		p.failf(at, "algorithms need each other in a circle: %s", chain)
	case spec.Stage > stage:
		p.failf(at, "stage1 cannot use %s, which runs only in stage two", chain)
	}
	if p.err != nil {
		return spec
	}
	for _, need := range spec.Needs {
		p.use(at, need, stage, append(neededBy, name))
	}
	if i, found := p.menu.algorithmIndex(name); !found {
		p.menu.Algorithms = slices.Insert(p.menu.Algorithms, i, spec)
	}
	return spec
}

func (m *Menu) algorithmIndex(name string) (int, bool) {
	return slices.BinarySearchFunc(m.Algorithms, name, func(s trigger.Spec, name string) int { return cmp.Compare(s.Name, name) })
}

// calibrate gives a value to each constant of the algorithms in use. One that
// only other algorithms read is allowed, and left out of the version.
func (p *parser) calibrate(root, n *yaml.Node) {
	known := map[string]float64{}
	for _, spec := range trigger.All() {
		maps.Copy(known, spec.Calibration)
	}
	given := map[string]float64{}
	for _, e := range p.entries(n, "calibration") {
		if _, ok := known[e.key.Value]; !ok {
			p.failf(e.key, "no algorithm has a constant %q; there are: %s", e.key.Value, strings.Join(slices.Sorted(maps.Keys(known)), ", "))
		}
		given[e.key.Value] = p.number(e.value, e.key.Value)
	}
	for _, spec := range p.menu.Algorithms {
		for name, value := range spec.Calibration {
			if set, ok := given[name]; ok {
				value = set
			}
			if other, ok := p.menu.Calibration[name]; ok && other != value {
				p.failf(root, "algorithms disagree on the default of %s; set it under `calibration`", name)
			}
			p.menu.Calibration[name] = value
		}
	}
}
