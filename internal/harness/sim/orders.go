package sim

import (
	"slices"
	"time"

	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/proto/model"
)

// This file checks control's orders against what the nodes do.

// ordered records the masks that a leader has ordered, whether or not they will last.
func (c *checker) ordered(orders *model.Orders) {
	c.absent = orders.Absent
	for _, fill := range orders.Open {
		c.masks[fill.Number] = append(c.masks[fill.Number], fill.Masks...)
		if _, known := c.stopAsked[fill.Number]; fill.Stop && !known {
			c.stopAsked[fill.Number] = epoch.Add(c.w.now)
			c.expectStop(fill.Number)
		}
	}
}

// noteAdvances records the masks that a leader has moved to an earlier ID, because the beam was slow to reach theirs.
// Such a mask must have been ordered, and must still begin after its command.
func (c *checker) noteAdvances(orders *model.Orders) {
	for _, fill := range orders.Open {
		for _, now := range fill.Masks {
			same := func(m model.MaskChange) bool { return m.Boards == now.Boards && m.GivenNs == now.GivenNs }
			known := func(m model.MaskChange) bool { return same(m) && m.FromID <= now.FromID }
			afterCommand := time.Duration(c.schedule.TimeOf(now.FromID+1)) >= time.Duration(now.GivenNs)
			if all := c.masks[fill.Number]; afterCommand && slices.ContainsFunc(all, same) && !slices.ContainsFunc(all, known) {
				c.masks[fill.Number] = append(all, now)
			}
		}
	}
}

// masked checks that a sheet has no mask from before its recorded ID.
func (c *checker) masked(s *parcel.Sheet) {
	if s.Masked.Empty() {
		return
	}
	c.w.seen["masked slice"]++
	first := s.IDs().Span().First
	if s.Covered {
		c.w.seen["mask that reached back"]++
		c.eachEvent(s, func(_ uint64, _ parcel.Verdict, e *history) { e.covered = append(e.covered, s.Masked) })
	}
	if !slices.ContainsFunc(c.masks[s.Fill], func(m model.MaskChange) bool { return m.FromID <= first && m.Boards == s.Masked }) && !s.Covered {
		c.w.failf("early mask: event %d of run %d was built with boards %v masked, and control recorded %v", first, s.Fill, s.Masked, c.masks[s.Fill])
	}
}

// maskRecorded checks that the run's record, in the end, has the mask under which an event was decided.
func (c *checker) maskRecorded(run model.RunInfo, id uint64) {
	e := c.event(run.Fill, id)
	boards := e.setting.Masked
	recorded := slices.ContainsFunc(run.Masks, func(m model.MaskChange) bool { return m.FromID <= id && m.Boards == boards })
	if slices.Contains(e.covered, boards) {
		for _, m := range c.masks[run.Fill] { // a run lists no change that another replaced before the run began
			boards = boards.Minus(m.Boards)
		}
	}
	if !boards.Empty() && !recorded {
		c.w.failf("early mask: event %d of run %d was decided with boards %v masked, and its run has %v", id, run.Number, boards, run.Masks)
	}
}

// troubledSince reports whether a machine has been down, paused, slowed or cut off since then.
func (m *machine) troubledSince(then time.Time) bool {
	until := max(m.downUntil, m.feederTroubleUntil, m.slowLinkUntil, slices.Max(m.cutUntil))
	return m.running == nil || epoch.Add(max(until, m.running.pausedUntil)).After(then.Add(-time.Second))
}
