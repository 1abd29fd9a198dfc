package menu

import (
	"slices"

	"go.yaml.in/yaml/v4"

	"valmont.example/kestrel/internal/format/parcel"
)

// LinesNeeding is the lines, among those that are on, that use an algorithm or one that needs it.
func (m *Menu) LinesNeeding(algorithm string) parcel.Set {
	failing, ok := m.algorithmIndex(algorithm)
	return m.linesWhere(func(l Line) bool { return ok && !l.Off && slices.Contains(m.withNeeds(l.Algorithms()...), failing) })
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
