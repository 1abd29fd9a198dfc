package merge

import (
	"valmont.example/kestrel/internal/format/board"
	"valmont.example/kestrel/internal/readout/buffer/eventindex"
)

const (
	// maxIDJump bounds how far any ID may lie beyond the last mark.
	maxIDJump = 1 << 32
	// maxUnsent bounds the IDs without any data that a connection's last mark is believed to cover.
	maxUnsent = 1 << 10
)

// checker checks the order of what one connection sends of a run. It does no I/O.
//
// A mark that lies beyond all the events sent is in doubt until the next one: a
// glitch in its ID would otherwise put the rest of the run below the head. So is one whose time leaps ahead of the
// clock, which would have every mark refused until that time.
type checker struct {
	// marks follows the feeder's marks. resumed is the buffer's head when the feeder was welcomed; anything up to there
	// is a repeat.
	marks   eventindex.Marks
	resumed eventindex.Head
	// shared is set if the connection is one of several lanes, and returns the ID after the highest that any has sent.
	shared func() uint64
	filled mark  // just after the highest event sent, by that event's own time
	leapNs int64 // how far a mark's time may lie beyond both the last mark's and the clock without being doubted

	// owedNs is the last boundary whose mark went back below the head, and so was not taken.
	owedNs int64

	doubted     *mark
	filledThen  mark
	accept      func(from eventindex.Head, m mark) error
	onWrongMark func()
}

// events checks events from first up to end, of which the last is said to be at lastNs, and reports whether any is new.
func (c *checker) events(first, end uint64, lastNs int64) (fresh bool, err error) {
	if end <= c.resumed.NextID || c.resumed.Ended {
		return false, nil
	}
	first = max(first, c.resumed.NextID)
	if c.doubted != nil && first < c.doubted.id {
		if err := c.settle(first); err != nil {
			return false, err
		}
	}
	switch head := c.marks.Head; {
	case !head.Started:
		return false, board.Refuse(board.CodeOrder, "fragment of event %d before the first mark, which must be at 0 ns", first)
	case first < head.NextID:
		return false, board.Refuse(board.CodeOrder, "fragment of event %d after the mark (%d ns, ID %d) that covers it", first, head.BeamNs, head.NextID)
	case first-head.NextID >= maxIDJump:
		return false, board.Refuse(board.CodeLimit, "fragment of event %d: more than 2^32 beyond the last mark's ID, %d", first, head.NextID)
	}
	if end > c.filled.id {
		c.filled = mark{beamNs: lastNs + 1, id: end}
	}
	return true, nil
}

// mark checks a mark, and has it accepted now or later.
func (c *checker) mark(m mark) error {
	if c.resumed.Ended {
		return nil
	}
	if c.resumed.Started && m.beamNs < c.resumed.BeamNs && !m.end {
		return c.checkRepeat(m)
	}
	if d := c.doubted; d != nil && d.early && m.beamNs < d.beamNs {
		c.leaveOut()
	}
	if err := c.settle(m.id); err != nil {
		return err
	}
	if err := c.catchUp(m); err != nil {
		return err
	}
	head := c.marks.Head
	if err := c.marks.Check(m.beamNs, m.id); err != nil {
		return board.Refuse(board.CodeOrder, "%v", err)
	}
	m.early = m.early && m.beamNs-head.BeamNs > c.leapNs && m.beamNs != c.marks.NextBoundaryNs()
	if head.Started && !m.end && (m.early || m.id > max(c.filled.id, head.NextID) && (c.shared == nil || m.id > c.shared())) {
		c.doubted, c.filledThen = &m, c.filled
		return nil
	}
	return c.pass(m)
}

// catchUp deals with a counter that ran ahead and has been put right. Its marks are refused, all alike, until they reach
// the head again. The boundaries among them then begin at the head, since the IDs below it may have their decisions.
func (c *checker) catchUp(m mark) error {
	head, blockNs := c.marks.Head, int64(c.marks.Block)
	if m.id < head.NextID && m.beamNs > head.BeamNs {
		if m.beamNs == max(c.marks.NextBoundaryNs(), c.owedNs+blockNs) {
			c.owedNs = m.beamNs
		}
		return board.Refuse(board.CodeOrder, "a mark goes back from (%d ns, ID %d)", head.BeamNs, head.NextID)
	}
	for next := c.marks.NextBoundaryNs(); head.Started && next <= c.owedNs && next < m.beamNs; next += blockNs {
		if err := c.pass(mark{beamNs: next, id: head.NextID}); err != nil {
			return err
		}
	}
	return nil
}

// settle accepts the mark that is in doubt, given an ID that came after it. If that ID shows the mark to be wrong, the
// mark is corrected to cover only the events sent before it. One lane of several does not know those, and takes the
// later ID: the lowest of all the lanes' marks counts.
func (c *checker) settle(laterID uint64) error {
	m := c.doubted
	if m == nil {
		return nil
	}
	// A mark that trails the events sent says nothing of which it was meant to cover.
	if laterID < m.id && (m.early || c.filledThen.beamNs > m.beamNs && m.beamNs < c.marks.NextBoundaryNs()) {
		c.leaveOut()
		return nil
	}
	if c.doubted = nil; laterID < m.id {
		if c.shared == nil {
			laterID = min(c.filledThen.id, laterID)
		}
		m.id = max(laterID, c.marks.Head.NextID)
		c.onWrongMark()
	}
	return c.pass(*m)
}

// leaveOut drops a mark that has proved wrong. It was no boundary, so the next mark does all that it would have.
func (c *checker) leaveOut() {
	c.doubted = nil
	c.onWrongMark()
}

// breakOff settles the mark that is in doubt when the connection ends. Nothing can now confirm one that leaps inside a
// block, and its feeder may never be back. So it counts as far as the events sent before it bear it out.
func (c *checker) breakOff() error {
	m, head, sent := c.doubted, c.marks.Head, c.filledThen
	if m == nil || !m.early && (m.beamNs == c.marks.NextBoundaryNs() || m.id-max(sent.id, head.NextID) <= maxUnsent) {
		return c.settle(board.MaxID)
	}
	if c.doubted = nil; m.id < sent.id { // the time of its own last event is not known
		sent = mark{id: m.id}
	}
	if sent.beamNs = max(sent.beamNs, head.BeamNs+1); sent.id <= head.NextID || sent.beamNs > m.beamNs { // a ring may have been read past the mark
		return nil
	}
	return c.pass(sent)
}

func (c *checker) pass(m mark) error {
	head := c.marks.Head
	if head.Started && m.id-head.NextID > maxIDJump {
		return board.Refuse(board.CodeLimit, "mark's ID %d is more than 2^32 beyond the last mark's, %d", m.id, head.NextID)
	}
	if err := c.accept(head, m); err != nil {
		return err
	}
	c.marks.Mark(m.beamNs, m.id)
	return nil
}

// checkRepeat catches a feeder that has begun its numbering afresh.
func (c *checker) checkRepeat(m mark) error {
	blockNs := int64(c.marks.Block)
	block := m.beamNs / blockNs
	if m.id > c.resumed.NextID || m.id < c.marks.Boundaries[block] || m.beamNs%blockNs == 0 && m.id != c.marks.Boundaries[block] {
		return board.Refuse(board.CodeOrder, "mark (%d ns, ID %d) contradicts earlier ones: block %d begins at ID %d, and the run has reached (%d ns, ID %d)",
			m.beamNs, m.id, block, c.marks.Boundaries[block], c.resumed.BeamNs, c.resumed.NextID)
	}
	return nil
}
