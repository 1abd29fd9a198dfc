package host

// A readout that has no feeder ends a stopped fill after a while, since the boards may be off. Only the dispatcher can see
// that other readouts are fed, and that such an end would make their events incomplete.

import "valmont.example/kestrel/internal/format/ids"

// awaitsFirstMark reports whether a fed readout's events wait for one that has no mark yet.
func (t *tracker) awaitsFirstMark(f *follower) bool {
	v := &t.vote
	return t.fed && f.BeamNs == 0 && !f.Mute && len(v.Boundaries) > 0 && !t.released.Covers(ids.Range{First: v.Boundaries[0], End: v.NextID})
}

// fedPast reports whether another readout's feeders have taken a stopped fill further than this one has got.
func (t *tracker) fedPast(f *follower) bool { return !f.Mute && f.BeamNs < t.fedToNs }

// noteFed finds how far feeders have taken a stopped fill, without ending it themselves. An unfed end before there does
// not count. The furthest readout is never awaited, so no two can wait for each other.
func (l *lead) noteFed(t *tracker) {
	t.fed, t.fedToNs = false, 0
	waits := t.ordered.Stop && t.ordered.External && !t.ordered.Forced && !t.abandoned && t.late == nil && !t.vote.Ended
	for i := 0; waits && i < len(t.readouts); i++ {
		f := &t.readouts[i]
		fed := f.Counts() && !f.unfed && !l.skipped(i) && f.Filled > f.Load.Recalled && f.BeamNs > 0
		if t.fed = t.fed || fed; fed && (!f.Ended || t.reachedStop(f)) {
			t.fedToNs = max(t.fedToNs, f.BeamNs)
		}
	}
	for i := 0; t.ordered.Stop && i < len(t.readouts); i++ {
		if f := &t.readouts[i]; f.unfed {
			f.Ended = !t.fedPast(f)
		}
	}
}
