package host

import (
	"cmp"
	"time"

	"valmont.example/kestrel/internal/format/ids"
)

// stopNotice is how far ahead of the marks a stop is announced, so that the readouts seldom have to wait at their holds.
const stopNotice = 300 * time.Millisecond

// stopRequest is how things stood when a dispatcher began to choose a stop.
type stopRequest struct {
	// at is the beam time by the clock, and reached that of the furthest mark.
	at, reached time.Duration
	marked      ids.Range
	// polled is when all readouts were last called to see whether they would hear of the stop.
	polled time.Time
}

// chooseStop turns control's request to stop, or the feeders' end, into a block that no readout has passed.
//
// It takes two steps, since a readout cannot go back from a mark, nor go on from an end. First each readout
// names a boundary at which it will hold. Then the fill is stopped at the latest of those.
func (l *lead) chooseStop(now time.Time, t *tracker) {
	switch {
	case t.stop != 0 || t.late != nil || !l.node.turn.Leading(now):
	case t.hold != 0:
		l.stopAtHolds(now, t)
	case t.ordered.Stop || l.abandoned(now, t):
		l.announceStop(now, t)
	}
}

// stopAtHolds sets the stop once every readout has named its hold. One that stays silent is not waited for, since the rest take no marks meanwhile.
func (l *lead) stopAtHolds(now time.Time, t *tracker) {
	var latest uint64
	for i := range t.readouts {
		f := &t.readouts[i]
		if f.hold == 0 && !f.Ended && now.Sub(l.peers[i].heard) <= l.stuckAfter() {
			return
		}
		latest = max(latest, f.hold)
	}
	t.stop, l.node.out.CallAll = cmp.Or(latest, t.hold), true
}

// announceStop asks the readouts to hold at a block that none is known to have reached.
func (l *lead) announceStop(now time.Time, t *tracker) {
	reached, heard, awaited := time.Duration(t.ordered.BlocksAtStop)*t.ordered.Block, false, false
	for i := range t.readouts {
		f := &t.readouts[i]
		fresh := now.Sub(l.peers[i].answered) <= l.stuckAfter() // after this process's own pause, no readout counts as silent
		reached, heard, awaited = max(reached, time.Duration(f.BeamNs)), heard || f.heard && fresh && !l.silent(now, i), awaited || !f.heard && !l.silent(now, i)
	}
	if !heard { // the marks that are known may be old
		t.stopping = nil
	} else if t.stopping == nil {
		t.stopping = &stopRequest{at: now.Sub(t.start), reached: reached}
	}
	if v := &t.vote; heard && t.stopping.marked.Empty() && len(v.Boundaries) > 0 {
		t.stopping.marked = ids.Range{First: v.Boundaries[0], End: v.NextID}
	}
	if !heard || awaited { // a readout that has yet to answer may know of a stop that an earlier dispatcher chose
		return
	}
	// A stop must not act in the past, so marks that lag the clock go on to the moment of the request if they are catching up,
	// or if the site has held them back. A feeder that is slow by itself, as in replaying a file, must not hold the stop up.
	if asked := t.stopping; t.ordered.Stop && reached+stopNotice < asked.at {
		waited := now.Sub(t.start) - asked.at
		if waited < l.node.Dispatch.Timing.Buffer {
			return
		}
		if reached-asked.reached > waited || !t.released.Covers(asked.marked) {
			reached = asked.at
		}
	}
	if l.abandoned(now, t) || l.allWillHear(now, t) {
		t.hold, l.node.out.CallAll = uint64((reached+stopNotice)/t.ordered.Block)+1, true
	}
}

// allWillHear reports whether every readout that events wait for has just answered, or will hear of a stop before it takes another mark.
// One that is cut off goes on marking, and the events that it took past a stop would lack the others' fragments.
func (l *lead) allWillHear(now time.Time, t *tracker) bool {
	if now.Sub(t.stopping.polled) > l.stuckAfter() {
		t.stopping.polled, l.node.out.CallAll = now, true
	}
	for i := range l.peers {
		if p := &l.peers[i]; p.answered.Before(t.stopping.polled) && !p.halted && !t.readouts[i].Ended && !l.skipped(i) {
			return false
		}
	}
	return true
}

// abandoned reports whether half of the feeders have ended a fill, and the rest stand still.
// Their last words may have been lost as they closed their connections.
func (l *lead) abandoned(now time.Time, t *tracker) bool {
	ended := 0
	for i := range t.readouts {
		if f := &t.readouts[i]; f.Ended {
			ended++
		} else if now.Sub(f.moved) <= l.stuckAfter() {
			return false
		}
	}
	return 2*ended >= len(t.readouts) && ended < len(t.readouts)
}
