package menu

import (
	"slices"

	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/selection/boundary"
)

// StartBoards returns the boards to fetch first when events are built in two steps. They are the boards that the lines'
// first algorithms read. A line that sees few events is left out if building those events whole costs less. The set is
// empty if most events must be built whole anyway. The choice affects only cost, and never a decision.
func (m *Menu) StartBoards(setting parcel.Setting, boards int) parcel.Set {
	// shares has, for each algorithm, a lower bound on the share of events on which it starts a line.
	shares := make([]float64, len(m.Algorithms))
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

// PrefetchHints returns the boards that the menu reads in nearly every event.
func (m *Menu) PrefetchHints(boards int) (ranges []boundary.BoardRange) {
	for board := range m.StartBoards(parcel.Setting{}, boards).All() {
		if n := len(ranges); n > 0 && int(ranges[n-1].Last) == board-1 {
			ranges[n-1].Last++
		} else {
			ranges = append(ranges, boundary.BoardRange{First: uint32(board), Last: uint32(board)})
		}
	}
	return ranges
}

// EarlyShares estimates the work that is left when a level's prescales act early. examined is the mean share of events
// that the prescaled streams examine, and fetched is the share of boards that the mean event needs before it is rejected.
func (m *Menu) EarlyShares(level, boards int) (examined, fetched float64) {
	var prescaled, kept float64
	for i := range m.Streams {
		if m.Prescale(i, MaxLevels) > 1 {
			prescaled, kept = prescaled+1, kept+1/float64(m.Prescale(i, level))
		}
	}
	if examined = 1; prescaled > 0 {
		examined = kept / prescaled
	}
	start := m.StartBoards(parcel.Setting{Level: level, Early: true}, boards)
	if start.Empty() {
		return examined, 1
	}
	var whole float64 // the share of events that some line needs whole
	for _, l := range m.Lines {
		if !l.Off && m.needsWhole(l) {
			whole = max(whole, 1/m.jointPrescale(l.Streams, level)/float64(l.Sample))
		}
	}
	return examined, whole + float64((1-whole)*(float64(start.Len())/float64(boards)))
}

// needsWhole reports whether a line begins with an algorithm that needs most events whole.
func (m *Menu) needsWhole(l Line) bool {
	return len(l.Stage1) > 0 && slices.ContainsFunc(m.withNeeds(l.Stage1[0].Algorithms()...), func(i int) bool { return m.Algorithms[i].NeedsWhole })
}

// withNeeds returns the indexes in Algorithms of the named algorithms, and of all that they need.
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
