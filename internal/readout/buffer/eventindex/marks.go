package eventindex

import (
	"errors"
	"fmt"
	"slices"
	"time"
)

// ErrEnded is the answer to a mark that comes after the run's end.
var ErrEnded = errors.New("the run has ended")

// Head is the newest mark: the events before BeamNs are exactly those below
// NextID, and nothing more will arrive for them.
type Head struct {
	NextID uint64
	BeamNs int64
	// Filled is the ID after the last event for which a feeder has sent anything.
	Filled  uint64
	Started bool // there has been a mark
	Ended   bool // there will be no other
}

// Marks is how far a run has come, and where its blocks begin.
type Marks struct {
	Block time.Duration
	Head  Head
	// Boundaries[b] is the first ID of block b. Once the run has ended, the last
	// entry is its end.
	Boundaries []uint64
}

// NextBoundaryNs is the beam time of the first boundary that has no mark yet.
func (m *Marks) NextBoundaryNs() int64 { return int64(len(m.Boundaries)) * int64(m.Block) }

// Check returns an error that says why a mark cannot come next, or nil if it can.
func (m *Marks) Check(beamNs int64, nextID uint64) error {
	switch head := m.Head; {
	case head.Ended:
		return ErrEnded
	case beamNs > m.NextBoundaryNs():
		return fmt.Errorf("mark at %d ns, but block %d has had no mark at its start, %d ns", beamNs, len(m.Boundaries), m.NextBoundaryNs())
	case beamNs < head.BeamNs || nextID < head.NextID:
		return fmt.Errorf("mark (%d ns, ID %d) goes back from (%d ns, ID %d)", beamNs, nextID, head.BeamNs, head.NextID)
	case head.Started && beamNs == head.BeamNs && nextID != head.NextID:
		return fmt.Errorf("two marks at %d ns disagree: ID %d, then ID %d", beamNs, head.NextID, nextID)
	}
	return nil
}

// Mark moves the head to a mark that has passed Check.
func (m *Marks) Mark(beamNs int64, nextID uint64) {
	if beamNs == m.NextBoundaryNs() {
		m.Boundaries = append(m.Boundaries, nextID)
	}
	m.Head = Head{NextID: nextID, BeamNs: beamNs, Filled: m.Head.Filled, Started: true}
}

// End ends the run at the head. A block that has begun counts, however short.
func (m *Marks) End() {
	if m.Head.Ended {
		return
	}
	if !m.Head.Started || m.Head.BeamNs%int64(m.Block) != 0 {
		m.Boundaries = append(m.Boundaries, m.Head.NextID)
	}
	m.Head.Started, m.Head.Ended = true, true
}

// Reopen undoes End, which must have been called.
func (m *Marks) Reopen() {
	m.Head.Ended = false
	if m.Head.BeamNs == 0 { // the boundary that End made up must not stand in for the first mark
		*m = Marks{Block: m.Block}
	} else if m.Head.BeamNs%int64(m.Block) != 0 {
		m.Boundaries = slices.Clip(m.Boundaries[:len(m.Boundaries)-1])
	}
}

// rewind moves the head back to the start of the block that has id.
func (m *Marks) rewind(id uint64) {
	after, _ := slices.BinarySearch(m.Boundaries, id+1)
	block := after - 1
	id = m.Boundaries[block]
	m.Boundaries = slices.Clip(m.Boundaries[:block+1])
	m.Head = Head{NextID: id, BeamNs: int64(block) * int64(m.Block), Filled: min(m.Head.Filled, id), Started: true}
}
