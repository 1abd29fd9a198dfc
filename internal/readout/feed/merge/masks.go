package merge

import (
	"slices"

	"valmont.example/kestrel/internal/proto/model"
)

// noisyAbove is the share of its ring that a masked lane may fill with packets that the merger has yet to pass.
const noisyAbove = 0.125

// applyMasks tells the merger which lanes are masked, and whose packets it may drop in its next steps.
func (f *Fill) applyMasks() {
	m, changes := &f.merger, f.readout().MasksOf(f.Order.Number)
	m.mask(changes, f.feed.config.FirstBoard)
	drops, below := false, m.head.NextID
	for _, l := range m.lanes {
		drops = drops || l.noisy
		if !l.masked && l.last != nil {
			below = max(below, l.last.id)
		}
	}
	if drops && !f.readout().MayDrop(f.Order.Number, len(changes), below) {
		for _, l := range m.lanes {
			l.noisy = false
		}
	}
}

// mask notes which lanes are masked, given the fill's changes of mask and the readout's first board.
func (m *merger) mask(changes []model.MaskChange, firstBoard int) {
	from := -1
	for i, c := range changes {
		if c.Begins() <= m.head.NextID && c.GivenNs <= m.head.BeamNs {
			from = i
		}
	}
	needed := func(first, count int) (boards int) {
		if from < 0 {
			return count
		}
		for b := first; b < first+count; b++ {
			if slices.ContainsFunc(changes[from:], func(c model.MaskChange) bool { return !c.Boards.Has(b) }) {
				boards++
			}
		}
		return boards
	}
	all, fed, lanes := needed(firstBoard, m.boards), 0, uint16(0)
	for i, l := range m.lanes {
		if i > 0 && m.lanes[i-1].FirstBoard != l.FirstBoard {
			lanes = 0
		}
		own := needed(int(l.FirstBoard), int(l.Boards))
		if lanes++; lanes == l.Lanes {
			fed += own
		}
		l.masked = own == 0 && all > 0
		l.noisy = l.masked && !m.cutOff && (l.noisy || len(l.packets) > 0 && l.packets[0].Fill() > noisyAbove)
	}
	m.unfedMasked = all > 0 && all < m.boards && fed == all
}
