package host

// A fill can end without its feeders, which may then return minutes apart. Once an event is released, the feeders that have
// returned drop it, and it can never be whole. So the events that some readouts have wait for the others'
// feeders. The wait ends when the next fill starts, since the readouts then stop listening for them. It also ends when a
// readout runs out of room, or when an operator gives up on those feeders.

import (
	"time"

	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/wire"
)

// stragglersWithin is how long a late fill's IDs wait for feeders at the least, even if an operator has given up on them.
const stragglersWithin = 30 * time.Second

// stragglersOverdue reports whether a late fill's IDs have waited for that long.
func (t *tracker) stragglersOverdue(now time.Time) bool {
	return !t.lateIDsSince.IsZero() && now.Sub(t.lateIDsSince) > stragglersWithin
}

// givenUpOn reports whether an operator has said that a late fill is to do without a readout's feeders.
func (l *lead) givenUpOn(t *tracker, readout int) bool {
	return t.late != nil && (t.late.Forced || l.masked(t, readout) || l.absent(readout))
}

// endIfGivenUpOn treats a late fill as ended on a readout that holds it open for feeders that are given up on, although
// a readout has long had IDs past the end. Those IDs are then built without the feeders.
func (t *tracker) endIfGivenUpOn(now time.Time, f *follower, s *wire.FillStatus, givenUpOn bool) {
	if t.late == nil {
		return
	}
	brought := s.NextID > t.late.Settled()
	if brought && t.lateIDsSince.IsZero() {
		t.lateIDsSince = now
	}
	switch {
	case !givenUpOn || s.Ended || !t.stragglersOverdue(now):
	case !brought:
		*s = wire.FillStatus{FillProgress: wire.FillProgress{Ended: true}}
	case s.BeamNs == f.BeamNs && !f.markedLately: // its feeders have come, and have left again
		s.Ended = true
	}
}

// awaitsDespiteMask reports whether a fill that was cut short still waits for a readout that was masked only afterwards.
// The tail's events are incomplete without that readout, whose feeders therefore get a last chance to return.
func (l *lead) awaitsDespiteMask(now time.Time, t *tracker, readout int) bool {
	return t.late != nil && t.late.CutShort && !t.stragglersOverdue(now) &&
		!model.AllMasked(l.node.Readouts[readout], t.ordered.LastMask())
}
