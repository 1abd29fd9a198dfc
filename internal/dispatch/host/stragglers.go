package host

// A fill can end without its feeders, which may then return minutes apart. Once an event is released, the feeders that have
// returned drop it, and it can never be whole. So once one readout's feeders are back, its events wait for the other
// feeders. The wait ends when the next fill starts, since the readouts then stop listening for them. It also ends when a
// readout runs out of room, or when an operator gives up on those feeders.

import (
	"time"

	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/wire"
)

// stragglersWithin is how long a late fill's IDs wait for feeders if none has returned, so that the boards may be off, or
// if an operator has given up on them.
const stragglersWithin = 30 * time.Second

// stragglersOverdue reports whether a late fill's IDs have waited for that long.
func (t *tracker) stragglersOverdue(now time.Time) bool {
	return !t.lateIDsSince.IsZero() && now.Sub(t.lateIDsSince) > stragglersWithin
}

// awaitsStragglers reports whether some of a late fill's feeders have returned, and no forced stop has given up on the rest.
func (t *tracker) awaitsStragglers() bool { return t.refed && !t.late.Forced }

// noteRefed records if feeders have brought a readout to a late fill's stop, after it had given up on them.
func (t *tracker) noteRefed(s *wire.FillStatus) {
	t.refed = t.refed || t.late != nil && s.Ended && !s.Unfed && len(s.Lacked) > 0 && s.NextID > t.late.Settled()
}

// givenUpOn reports whether a late fill is to do without a readout's feeders once they are overdue.
func (l *lead) givenUpOn(t *tracker, readout int) bool {
	return t.late != nil && (!t.awaitsStragglers() || l.masked(t, readout) || l.absent(readout))
}

// waitsInVain reports whether a readout holds a late fill open for feeders that are given up on, although another
// readout has long had IDs past the end. Those IDs are then built without it.
func (t *tracker) waitsInVain(now time.Time, s *wire.FillStatus, givenUpOn bool) bool {
	switch {
	case t.late == nil:
	case s.NextID <= t.late.Settled():
		return givenUpOn && !s.Ended && t.stragglersOverdue(now)
	case t.lateIDsSince.IsZero():
		t.lateIDsSince = now
	}
	return false
}

// awaitsDespiteMask reports whether a fill that was cut short still waits for a readout that was masked only afterwards.
// The tail's events are incomplete without that readout, whose feeders therefore get a last chance to return.
func (l *lead) awaitsDespiteMask(now time.Time, t *tracker, readout int) bool {
	return t.late != nil && t.late.CutShort && !t.stragglersOverdue(now) &&
		!model.AllMasked(l.node.Readouts[readout], t.ordered.LastMask())
}
