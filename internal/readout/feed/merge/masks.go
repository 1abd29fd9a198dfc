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
		if c.Begins() <= m.head.NextID && c.EarliestNs() <= m.head.BeamNs {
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
		l.maskedBoards = int(l.Boards) - own
		l.masked = own == 0 && all > 0
		l.noisy = l.masked && !m.cutOff && (l.noisy || len(l.packets) > 0 && l.packets[0].Fill() > noisyAbove)
	}
	m.masks, m.firstBoard, m.maskedBoards = changes, firstBoard, m.boards-all
	m.unfedMasked = all > 0 && all < m.boards && fed == all
	m.noteComingUnmasks(changes, from)
	m.noteDueMask(changes[from+1:])
}

// noteDueMask finds a coming change of mask whose first ID is behind the head's time, according to every lane that it
// leaves unmasked. The head follows the lowest ID, so a faulty lane could otherwise keep it from reaching that lane's mask.
func (m *merger) noteDueMask(coming []model.MaskChange) {
	m.dueMaskID = 0
	for _, c := range coming {
		stays := func(l *lane) bool { return !l.late && !l.maskedBy(c) }
		vouches := func(l *lane) bool { return stays(l) && !l.masked }
		isBefore := func(l *lane) bool { return stays(l) && l.passedID < c.Begins() }
		if slices.ContainsFunc(m.lanes, vouches) && !slices.ContainsFunc(m.lanes, isBefore) {
			m.dueMaskID = c.Begins()
		}
	}
}

// noteComingUnmasks finds the lanes that await an unmask, given the index of the change that holds at the head, or -1.
//
// While such a lane waits for a lagging one, its ring may overflow with events from after the unmask. That costs no
// whole event, since the only other way is to go on without the lagging lane. The exception is a lagging lane that is
// about to be masked. No lane waits for that one, or for one whose feeder is gone.
func (m *merger) noteComingUnmasks(changes []model.MaskChange, current int) {
	var needed, worthWaitingFor int
	for _, l := range m.lanes {
		if current >= 0 && !l.maskedBy(changes[current]) {
			if needed++; l.feeder != nil && !slices.ContainsFunc(changes[current:], l.maskedBy) {
				worthWaitingFor++
			}
		}
	}
	for _, l := range m.lanes {
		l.awaitsUnmask = needed > 0 && worthWaitingFor == needed && !l.masked && l.maskedBy(changes[current])
	}
}

// awaitsNeededBoards reports whether the next mark waits for a board that the newest change of mask leaves unmasked. After a
// stop the head may never reach that change's first ID, but the change also covers the earlier events that wait for its boards.
func (m *merger) awaitsNeededBoards() bool {
	var newest model.MaskChange
	if len(m.masks) > 0 {
		newest = m.masks[len(m.masks)-1]
	}
	unmasked := func(first, count int) (boards int) {
		for b := first; b < first+count; b++ {
			if !newest.Boards.Has(b) {
				boards++
			}
		}
		return boards
	}
	awaited := unmasked(m.firstBoard, m.boards)
	for l := range m.feeders(func(l *lane) bool { return len(l.marks) > 0 || l.last != nil && l.last.end }) {
		awaited -= unmasked(int(l.FirstBoard), int(l.Boards))
	}
	return awaited > 0
}

// maskedBy reports whether a change masks all of the lane's boards.
func (l *lane) maskedBy(change model.MaskChange) bool {
	for b := range int(l.Boards) {
		if !change.Boards.Has(int(l.FirstBoard) + b) {
			return false
		}
	}
	return true
}
