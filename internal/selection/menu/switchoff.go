package menu

import (
	"fmt"
	"slices"
	"strings"

	"go.yaml.in/yaml/v4"

	"valmont.example/kestrel/internal/format/parcel"
)

// LinesNeeding is the lines, among those that are on, that use an algorithm or one that needs it, or whose
// streams keep such a table.
func (m *Menu) LinesNeeding(algorithm string) parcel.Set {
	failing, ok := m.algorithmIndex(algorithm)
	return m.linesWhere(func(l Line) bool {
		kept, _ := m.Kept(parcel.SetOf(l.Streams...))
		return ok && !l.Off && slices.Contains(m.withNeeds(append(l.Algorithms(), m.TableNames(kept)...)...), failing)
	})
}

// SwitchableLines returns the lines that control may switch off without an operator's command.
func (m *Menu) SwitchableLines() parcel.Set {
	return m.linesWhere(func(l Line) bool {
		return l.Switchable || !slices.ContainsFunc(l.Streams, func(s int) bool { return m.Streams[s].Protected })
	})
}

// OffLines is the lines that are switched off.
func (m *Menu) OffLines() parcel.Set { return m.linesWhere(func(l Line) bool { return l.Off }) }

func (m *Menu) linesWhere(is func(Line) bool) parcel.Set {
	var lines []int
	for i, l := range m.Lines {
		if is(l) {
			lines = append(lines, i)
		}
	}
	return parcel.SetOf(lines...)
}

// WithOff is the version of the menu in which just these lines are switched off.
func (m *Menu) WithOff(lines parcel.Set) (*Menu, error) {
	return m.edited(func(root *yaml.Node) {
		for i := range m.Lines {
			line := resolve(resolve(valueOf(root, "lines")).Content[i])
			if remove(line, "enabled"); lines.Has(i) {
				line.Content = append(line.Content, scalar("enabled"), scalar("false"))
			}
		}
	})
}

// Deciding returns the version of the menu that can decide the events which another has parked: the one with the same
// lines off, and the same release in stage one. It fails if their stage one differs in anything else.
func (m *Menu) Deciding(parked *Menu) (*Menu, error) {
	if m.Release[0] != parked.Release[0] {
		var err error
		if m, err = m.withStageOneOf(parked); err != nil {
			return nil, fmt.Errorf("its stage one is not that of %s: %w", parked.Version, err)
		}
	}
	changes := DiffStageOne(parked, m)
	if len(changes) > 0 && !slices.ContainsFunc(changes, func(c Change) bool { return !strings.HasSuffix(c.What, enabledFact) }) {
		var err error
		if m, err = m.WithOff(parked.OffLines()); err != nil {
			return nil, err
		}
		changes = DiffStageOne(parked, m)
	}
	switch len(changes) {
	case 0:
		return m, nil
	case 1:
		return nil, fmt.Errorf("its stage one is not that of %s: %.500s", parked.Version, changes[0])
	}
	return nil, fmt.Errorf("its stage one is not that of %s: %.500s, and `menu diff` shows %d more", parked.Version, changes[0], len(changes)-1)
}
