package menu

import (
	"slices"

	"valmont.example/kestrel/internal/format/parcel"
)

// StartBoards is the boards to fetch first when events are built in two steps: those
// that the lines' first algorithms read. A line that sees few events is left out if
// building those whole costs less. It is empty if most events must be built whole
// anyway. The choice affects only cost, never a decision.
func (m *Menu) StartBoards(setting parcel.Setting, boards int) parcel.Set {
	shares := make([]float64, len(m.Algorithms)) // of all events, at least, that each begins a line in
	for _, l := range m.Lines {
		if len(l.Stage1) == 0 || l.Off {
			continue
		}
		share := 1 / float64(l.Sample)
		if setting.Early {
			share /= m.jointPrescale(l.Streams, setting.Level)
		}
		for _, i := range m.withNeeds(l.Stage1[0].Algorithms()...) {
			shares[i] = max(shares[i], share)
		}
	}
	var start parcel.Set
	for i, spec := range m.Algorithms {
		undeclared := spec.StartBoards == nil && len(spec.Needs) == 0 // it must read something, and has not said what
		if (undeclared || spec.NeedsWhole && setting.Early) && shares[i] > 0.5 {
			return ""
		}
		if spec.StartBoards == nil {
			continue
		}
		own := slices.DeleteFunc(spec.StartBoards(boards), func(b int) bool { return b < 0 || b >= boards })
		if float64(len(own)) <= shares[i]*float64(boards) {
			start = start.Union(parcel.SetOf(own...))
		}
	}
	return start.Minus(setting.Masked)
}

// needsWhole reports whether a line begins with an algorithm that needs most events whole.
func (m *Menu) needsWhole(l Line) bool {
	return len(l.Stage1) > 0 && slices.ContainsFunc(m.withNeeds(l.Stage1[0].Algorithms()...), func(i int) bool { return m.Algorithms[i].NeedsWhole })
}

// withNeeds lists some algorithms and all that they need, as places in Algorithms.
func (m *Menu) withNeeds(names ...string) (all []int) {
	add := func(names []string) {
		for _, name := range names {
			if i, _ := m.algorithmIndex(name); !slices.Contains(all, i) {
				all = append(all, i)
			}
		}
	}
	add(names)
	for next := 0; next < len(all); next++ {
		add(m.Algorithms[all[next]].Needs)
	}
	return all
}
