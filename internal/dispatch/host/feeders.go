package host

// A stopped fill waits for its feeders without a limit. The dispatcher sees all readouts, so it tells control which of them
// hold up the end, and for how long they have stood still.

import (
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/nodeapi"
)

// waitsForFeeders reports whether an open fill has been stopped, and is to end only once its feeders have reached the stop.
func (t *tracker) waitsForFeeders() bool {
	return t.ordered.Stop && t.ordered.External && !t.ordered.Forced && !t.abandoned && t.late == nil
}

// feederWait describes what a stopped fill waits for. It names no readout once all that have a say have ended the fill.
func (l *lead) feederWait(now time.Time, t *tracker) (wait nodeapi.FeederWait) {
	if !t.waitsForFeeders() {
		return wait
	}
	if t.stopSeen.IsZero() {
		t.stopSeen = now
	}
	still := now.Sub(t.stopSeen)
	for i := range t.readouts {
		if f := &t.readouts[i]; !f.Mute && (!f.Ended || (l.silent(now, i) || len(f.elsewhere) > 0) && !t.drained()) {
			wait.Readouts, still = append(wait.Readouts, i), min(still, now.Sub(f.markedAt))
			wait.StillFor = still
		}
	}
	return wait
}

// withholdUnfed keeps from the builders the IDs for which a stopped fill's readout awaits a feeder. A mask may end that wait,
// and a slice that had been given out before would be built without the mask. The readout's next marks bring the mask with them.
//
// It does the same for a readout that holds a backlog, which the builders would never get to while their slices wait,
// and for the IDs for which a readout awaits a former holder of its place.
func (s *session) withholdUnfed() {
	l, t, d := s.lead, s.fill, s.dispatcher
	var unfed ids.Set
	for i := range t.readouts {
		f := &t.readouts[i]
		matters := t.waitsForFeeders() || f.Load.SpillFill > 0 && t.firstUnreleased() < f.NextID
		if matters && f.heard && !f.Ended && !l.skipped(i) && !l.silent(s.now, i) && s.now.Sub(f.markedAt) > l.stuckAfter() {
			unfed.Add(ids.Range{First: f.NextID, End: never})
		}
		if len(f.elsewhere) > 0 && s.unasked[i] > 0 {
			unfed.AddSet(f.elsewhere.Minus(t.released))
		}
	}
	if unfed.Minus(d.Withheld).Overlaps(ids.Range{End: t.vote.NextID}) {
		s.orders = d.Recall(s.orders)
	}
	d.Withheld = unfed
}
