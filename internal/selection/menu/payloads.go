package menu

// This file reads what a menu says of its conditions, and joins a stored menu to the payloads of one of its versions.
// Package conditions defines those terms.

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"go.yaml.in/yaml/v4"

	"valmont.example/kestrel/internal/format/conditions"
	"valmont.example/kestrel/internal/selection/release"
)

// longestWait keeps sums of times from overflowing.
const longestWait = 365 * 24 * time.Hour

// readConditions makes a rule for each condition that the algorithms in use read. The menu may also list a condition
// that only unused algorithms read, which is left out of its version.
func (p *parser) readConditions(section *yaml.Node) {
	rules, known := map[string]conditions.Rule{}, map[string][]byte{}
	for stage, used := range p.menu.used {
		for _, algorithm := range used {
			for _, name := range algorithm.conditions {
				rule := rules[name]
				rule.Name, rule.ReadIn[stage] = name, true
				rules[name] = rule
			}
		}
	}
	for _, spec := range slices.Concat(p.catalogs[0].specs, p.catalogs[1].specs) {
		maps.Copy(known, spec.Conditions)
	}
	for _, e := range p.entries(section, "conditions") {
		name := e.key.Value
		if _, isKnown := known[name]; !isKnown && !p.stored {
			p.metUnknown = true
			p.failf(e.key, "no algorithm reads a condition %q; there are: %s", name, cmp.Or(strings.Join(slices.Sorted(maps.Keys(known)), ", "), "none"))
		}
		rule, inUse := rules[name]
		p.readWait(e, &rule)
		if rule.Wait && inUse && !rule.ReadIn[1] {
			p.failf(e.key, "stage two cannot wait for %s, since only stage one's algorithms read it", name)
		}
		if inUse {
			rules[name] = rule
		}
	}
	for _, name := range slices.Sorted(maps.Keys(rules)) {
		p.menu.Conditions = append(p.menu.Conditions, rules[name])
	}
}

// readWait reads `{stage2: wait, fallback_after: 2h, fallback: previous}`.
func (p *parser) readWait(e entry, rule *conditions.Rule) {
	fields := p.fields(e.value, "condition "+e.key.Value, "stage2", "fallback_after", "fallback")
	rule.Wait = p.choice(p.required(e.key, fields, "stage2"), "stage2", "wait", "no_wait") == "wait"
	if n := cmp.Or(fields["fallback"], fields["fallback_after"]); n != nil && !rule.Wait {
		p.failf(n, "only a condition with `stage2: wait` has a fallback")
	}
	if n := fields["fallback"]; n != nil {
		rule.FallbackToDefault = p.choice(n, "fallback", "previous", conditions.Default) == conditions.Default
	}
	if n := fields["fallback_after"]; n != nil {
		var err error
		rule.FallbackAfter, err = time.ParseDuration(p.text(n, "fallback_after"))
		if err != nil || rule.FallbackAfter < time.Second || rule.FallbackAfter > longestWait {
			p.failf(n, "fallback_after must be a time from 1s to a year, such as 90s or 2h")
		}
	}
}

func (p *parser) choice(n *yaml.Node, what, first, second string) string {
	text := p.text(n, what)
	if text != first && text != second {
		p.failf(n, "%s is `%s` or `%s`, not %q", what, first, second, text)
	}
	return text
}

// addWaits adds the facts that say what stage two waits for.
func (m *Menu) addWaits(facts map[string]string) {
	for _, rule := range m.Conditions {
		if !rule.Wait {
			continue
		}
		limit, fallback := "until the buffer is full", "previous"
		if rule.FallbackAfter > 0 {
			limit = fmt.Sprint("for ", rule.FallbackAfter)
		}
		if rule.FallbackToDefault {
			fallback = conditions.Default
		}
		facts["condition "+rule.Name] = fmt.Sprintf("stage two waits %s, and falls back on the %s payload", limit, fallback)
	}
}

// withPayloadFacts adds the menu's payloads to its facts, for a comparison. They are no part of the stored menu's version.
func (m *Menu) withPayloadFacts(facts map[string]string) map[string]string {
	for stage, set := range m.Payloads {
		for _, p := range set {
			facts[fmt.Sprintf("stage%d payload %s", stage+1, p.Name)] = strings.TrimPrefix(p.String(), p.Name+" ")
		}
	}
	return facts
}

// WithPayloads returns the menu with these payloads in place of any that it had. The result shares all its memory with m,
// so its Text has no heading.
func (m *Menu) WithPayloads(payloads conditions.Sets) *Menu {
	changed := *m
	changed.Version, changed.Payloads = conditions.VersionOf(m.Version, payloads), payloads
	if changed.Version == m.Version {
		return m
	}
	_, changed.Text = conditions.SplitHeading(m.Text)
	return &changed
}

// TextWithPayloads returns the text from which ParseStored would make this menu.
func (m *Menu) TextWithPayloads() []byte { return m.Payloads.Before(m.Text) }

// BaseVersion is the version of the stored menu, without the payloads. Rates are counted under it, so
// that the counts go on through a change of payloads.
func (m *Menu) BaseVersion() string { return conditions.Base(m.Version) }

// VersionFor names the code and the payloads with which a stage, 1 or 2, runs an algorithm. That is BaseVersion with a set of
// just those payloads that the algorithm reads, itself or through others. Failures are counted under it.
func (m *Menu) VersionFor(stage int, algorithm string) string {
	var set conditions.Set
	for _, i := range m.withNeeds(algorithm) {
		for _, name := range m.usedBy((stage-1)*len(m.Algorithms) + i).conditions {
			set = set.With(conditions.Payload{Name: name, Hash: m.Payloads.HashIn(stage, name)})
		}
	}
	return conditions.VersionOf(m.Version, conditions.Sets{set})
}

// VersionOfInstance is VersionFor for an instance of an algorithm.
func (m *Menu) VersionOfInstance(instance int) string {
	return m.VersionFor(m.stageOf(instance), m.Algorithms[m.AlgorithmOf(instance)].Name)
}

// Runs reports whether a stage, 1 or 2, runs an algorithm, and the menu names all the payloads that it then reads.
func (m *Menu) Runs(stage int, algorithm string) bool {
	unnamed := func(name string) bool {
		_, named := m.Payloads[1].Find(name)
		return stage == 2 && !named
	}
	return m.uses(stage, algorithm) && !slices.ContainsFunc(m.withNeeds(algorithm), func(i int) bool {
		return slices.ContainsFunc(m.used[stage-1][m.Algorithms[i].Name].conditions, unnamed)
	})
}

// parseWithPayloads reads a text whose version may have payloads. parse reads the stored menu.
func parseWithPayloads(version string, text []byte, parse func(string, []byte) (*Menu, error)) (*Menu, error) {
	if version == conditions.Base(version) {
		return parse(version, text)
	}
	heading, stored := conditions.SplitHeading(text)
	payloads, err := conditions.ParseHeading(version, heading)
	if err != nil {
		return nil, err
	}
	m, err := parse(conditions.Base(version), stored)
	if err != nil {
		return nil, err
	}
	m = m.WithPayloads(payloads)
	m.Text = text
	return m, nil
}

// withoutHeading blanks the heading that a copy from `menu show` may have, and keeps the numbers of the other lines.
func withoutHeading(text []byte) []byte {
	heading, stored := conditions.SplitHeading(text)
	if heading == nil {
		return text
	}
	return append(bytes.Repeat([]byte("\n"), bytes.Count(heading, []byte("\n"))), stored...)
}

// Stored lists all that must be fetched to judge by the menu: its releases, and then its payloads.
func (m *Menu) Stored() []release.Hash {
	all := m.Releases()
	for _, p := range slices.Concat(m.Payloads[:]...) {
		if hash := release.OfPayload(p.Hash); p.Hash != "" && !slices.Contains(all, hash) {
			all = append(all, hash)
		}
	}
	return all
}

// LacksPayload names a condition that stage two reads, and for which its set has no payload. Such a version must not
// decide parked events.
func (m *Menu) LacksPayload() (name string, lacks bool) {
	for _, rule := range m.Conditions {
		if _, has := m.Payloads[1].Find(rule.Name); rule.ReadIn[1] && !has {
			return rule.Name, true
		}
	}
	return "", false
}

// SharesEvaluators reports whether one menu's evaluators can serve another, which differs from it only in payloads. A wide
// menu's evaluator takes far longer to make than most payloads take to set up.
func (m *Menu) SharesEvaluators(other *Menu) bool {
	return m.Version != other.Version && m.BaseVersion() == other.BaseVersion() && slices.Equal(m.AllInstances(), other.AllInstances())
}

// Follow has the evaluator judge under its own menu, or under one that SharesEvaluators with that.
func (ev *Evaluator) Follow(m *Menu) { ev.menu = m }
