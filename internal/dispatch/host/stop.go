package host

// Control chooses where a fill stops, and the readouts learn that from the orders. This file has the things that the
// dispatcher adds.

import "time"

// lastWords is the most beam time that a feeder is taken to lose by closing its connection too soon.
const lastWords = 100 * time.Millisecond

// relayStop records the block at which a readout is to end the fill, so that calls pass it on to the other readouts. A
// stop goes out before it is mirrored, so the orders of a recovered ledger may lack one that some readouts have obeyed.
func (l *lead) relayStop(t *tracker, block uint64) {
	if block != 0 && (t.stop == 0 || block < t.stop) {
		t.stop, l.node.out.CallAll = block, true
	}
}

// reachedStop reports whether a readout has marked all of the stopped run. Any events that it lacks are in the fill's tail.
func (t *tracker) reachedStop(f *follower) bool {
	return t.ordered.StopAt != 0 && time.Duration(f.BeamNs) >= time.Duration(t.ordered.StopAt)*t.ordered.Block
}

// endIfAbandoned ends a fill that its feeders have ended by themselves, although some readouts never got the `end`.
func (l *lead) endIfAbandoned(now time.Time, t *tracker) {
	if t.abandoned || t.late != nil || !l.node.turn.Leading(now) {
		return
	}
	end, abandoned := l.abandonedAt(now, t)
	if !abandoned || t.stop != 0 && end >= time.Duration(t.stop)*t.ordered.Block { // then the stop ended those readouts, and no feeder did
		return
	}
	t.abandoned, l.node.out.CallAll = true, true
	l.relayStop(t, uint64(end/t.ordered.Block)+1)
}

// abandonedAt reports whether half of the readouts that have a say have ended a fill, and the rest stand still at that
// end or a moment before it. Their feeders' last words may have been lost as they closed their connections. A feeder that
// stands anywhere else is only late, and is waited for as in the middle of a run.
func (l *lead) abandonedAt(now time.Time, t *tracker) (end time.Duration, abandoned bool) {
	var ended, still int
	for i := range t.readouts {
		if f := &t.readouts[i]; !f.Mute && f.Ended && !f.unfed {
			ended, end = ended+1, max(end, time.Duration(f.BeamNs))
		}
	}
	for i := range t.readouts {
		if f := &t.readouts[i]; !f.Mute && !f.Ended {
			if short := end - time.Duration(f.BeamNs); short < 0 || short > lastWords || now.Sub(f.moved) <= l.stuckAfter() {
				return 0, false
			}
			still++
		}
	}
	return end, still > 0 && ended >= still
}
