package menu

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"go.yaml.in/yaml/v4"

	"valmont.example/kestrel/trigger"
)

func (p *parser) readPins(n *yaml.Node) {
	p.pins, p.usableFrom = map[string]int{}, map[string]int{}
	for _, e := range p.entries(n, "algorithms") {
		p.pins[e.key.Value] = p.count(e.value, "the version of "+e.key.Value)
		if !p.stored { // a stored menu may pin an algorithm that no line uses, and that has since been retired
			p.lookup(e.key, e.key.Value)
		}
	}
}

// lookup finds the pinned version of an algorithm, or else the newest.
func (p *parser) lookup(at *yaml.Node, name string) trigger.Spec {
	spec, err := p.find(name)
	if err != nil {
		p.failf(at, "%v", err)
	}
	return spec
}

func (p *parser) find(name string) (trigger.Spec, error) {
	newest, ok := trigger.Lookup(name)
	if !ok {
		var known []string
		for _, spec := range trigger.All() {
			known = append(known, spec.Name)
		}
		return newest, fmt.Errorf("this binary has no algorithm %q; it has: %s", name, strings.Join(slices.Compact(known), ", "))
	}
	version := cmp.Or(p.pins[name], newest.Version)
	spec, ok := trigger.LookupVersion(name, version)
	if !ok {
		return spec, fmt.Errorf("the menu needs version %d of algorithm %s, which this binary lacks (its newest is %d)", version, name, newest.Version)
	}
	return spec, nil
}

// use adds an algorithm to the menu, with all that it needs. neededBy is the
// chain of algorithms that led to it.
func (p *parser) use(at *yaml.Node, name string, stage int, neededBy []string) trigger.Spec {
	if i, used := p.menu.algorithmIndex(name); used && p.usableFrom[name] <= stage {
		return p.menu.Algorithms[i]
	}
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
	p.usableFrom[name] = stage
	return spec
}

func (m *Menu) algorithmIndex(name string) (int, bool) {
	return slices.BinarySearchFunc(m.Algorithms, name, func(s trigger.Spec, name string) int { return cmp.Compare(s.Name, name) })
}
