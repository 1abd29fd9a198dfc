package sim

import (
	"slices"
	"time"

	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/proto/api"
)

// This file has what the checker holds against control's orders.

// ordered takes the masks that a leader has recorded, whether or not they will last.
func (c *checker) ordered(orders *api.Orders) {
	if len(orders.Open) > 1 {
		c.w.seen["two open runs"]++
	}
	for _, run := range orders.Open {
		c.masks[run.Number] = append(c.masks[run.Number], run.Masks...)
		if _, known := c.stopAsked[run.Number]; run.Stop && !known {
			c.stopAsked[run.Number] = epoch.Add(c.w.now)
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
	if !slices.ContainsFunc(c.masks[s.Run], func(m api.MaskChange) bool { return m.FromID <= first && m.Boards == s.Masked }) {
		c.w.failf("early mask: event %d of run %d was built with boards %v masked, and control recorded %v", first, s.Run, s.Masked, c.masks[s.Run])
	}
}

// maskRecorded checks that the run's record, in the end, has the mask under which an event was decided.
func (c *checker) maskRecorded(run api.RunInfo, id uint64) {
	boards := c.event(run.Number, id).setting.Masked
	recorded := slices.ContainsFunc(run.Masks, func(m api.MaskChange) bool { return m.FromID <= id && m.Boards == boards })
	if !boards.Empty() && !recorded {
		c.w.failf("early mask: event %d of run %d was decided with boards %v masked, and its run has %v", id, run.Number, boards, run.Masks)
	}
}

// ended takes a readout's end of a run. It may drop no collision from before the order to stop. A readout
// that ends before another drops fragments that the other keeps, which only a fault among the readouts excuses.
func (c *checker) ended(run api.Run, stop uint64) {
	const clocks = time.Second / 2
	asked, known := c.stopAsked[run.Number]
	if at := run.Start.Add(time.Duration(stop) * run.Block); !known || at.Before(asked.Add(-clocks)) {
		c.w.failf("early stop: run %d ends at block %d, before it was asked to", run.Number, stop)
	}
	if first, known := c.firstStops[run.Number]; !known {
		c.firstStops[run.Number] = stop
	} else if first != stop && !slices.ContainsFunc(c.w.readouts, func(m *machine) bool { return m.troubledSince(asked) }) {
		c.w.failf("two stops: run %d ends at block %d, and at block %d", run.Number, first, stop)
	}
}

// troubledSince reports whether a machine has been down, paused, slowed or cut off since then.
func (m *machine) troubledSince(then time.Time) bool {
	until := max(m.downUntil, m.slowLinkUntil, slices.Max(m.cutUntil))
	return m.running == nil || epoch.Add(max(until, m.running.pausedUntil)).After(then.Add(-time.Second))
}
