package host

import (
	"cmp"
	"time"

	"valmont.example/kestrel/internal/format/ids"
)

const (
	// stopNotice is how far ahead of the marks a stop is announced, so that the readouts seldom have to wait at their holds.
	stopNotice = 300 * time.Millisecond
	// crawlPatience is the longest that a stop waits for feeders which are slower than the clock by themselves.
	crawlPatience = 30 * time.Second
	// lastWords is the most beam time that a feeder is taken to lose by closing its connection too soon.
	lastWords = 100 * time.Millisecond
)

// stopRequest is how things stood when a dispatcher began to choose a stop.
type stopRequest struct {
	// at is the beam time by the clock.
	at time.Duration
	// The marks have been watched since a time, when they had reached a beam time and covered the IDs in marked.
	watched time.Time
	reached time.Duration
	marked  ids.Range
	// stalled means that the marks have stood still since the request.
	stalled bool
	// polled is when all readouts were last called to see whether they would hear of the stop.
	polled time.Time
}

// mayEnd reports whether a readout has a say in where a fill ends. A new dispatcher first gives the vote time to judge
// one whose marks are early.
func (l *lead) mayEnd(now time.Time, t *tracker, readout int) bool {
	f := &t.readouts[readout]
	return f.Counts() && (!f.Early || now.Sub(l.began) > l.stuckAfter())
}

// abreast reports whether a readout is in step, and its marks are moving beside the rest. A stop leaves such a readout
// time to hear of it even if it has no say, since the events that it took past the stop would be in no other.
func (l *lead) abreast(now time.Time, t *tracker, readout int) bool {
	f := &t.readouts[readout]
	return f.heard && !f.Outvoted && !l.stuck(now, t, readout) && time.Duration(f.BeamNs-t.vote.BeamNs).Abs() <= l.stuckAfter()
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
		switch f := &t.readouts[i]; {
		case !f.Counts() && !l.abreast(now, t, i):
		case f.Counts() && !l.mayEnd(now, t, i) || f.hold == 0 && !f.Ended && now.Sub(l.peers[i].heard) <= l.stuckAfter():
			return
		default:
			latest = max(latest, f.hold)
		}
	}
	t.stop, l.node.out.CallAll = cmp.Or(latest, t.hold), true
}

// announceStop asks the readouts to hold at a block that none is known to have reached. A stop never acts in the past,
// so that block also lies after the moment of the request, however far the marks lag.
func (l *lead) announceStop(now time.Time, t *tracker) {
	if t.stopping == nil {
		t.stopping = &stopRequest{at: now.Sub(t.start)}
	}
	asked := t.stopping
	asked.stalled = asked.stalled || now.Sub(t.advanced) > l.stuckAfter()
	reached, known := l.reached(now, t)
	if !known {
		return
	}
	if t.ordered.Stop && reached+stopNotice < asked.at {
		crawls, sure := l.crawls(now, t, reached)
		if !sure {
			return
		}
		if !crawls {
			reached = asked.at
		}
	}
	if l.abandoned(now, t) || l.allWillHear(now, t) {
		t.hold, l.node.out.CallAll = uint64((reached+stopNotice)/t.ordered.Block)+1, true
	}
}

// reached is the furthest beam time of the ledger's blocks and of the readouts that count. It is not known while all
// marks may be old, or while a readout that has yet to answer may know of a stop that an earlier dispatcher chose.
func (l *lead) reached(now time.Time, t *tracker) (reached time.Duration, known bool) {
	reached = time.Duration(t.ordered.BlocksAtStop) * t.ordered.Block
	for i := range t.readouts {
		f, silent := &t.readouts[i], l.silent(now, i)
		if !f.Counts() {
			if l.abreast(now, t, i) {
				reached = max(reached, time.Duration(f.BeamNs))
			}
			continue
		} else if !f.heard && !silent || !l.mayEnd(now, t, i) {
			return 0, false
		}
		fresh := now.Sub(l.peers[i].answered) <= l.stuckAfter() // after this process's own pause, no readout counts as silent
		reached, known = max(reached, time.Duration(f.BeamNs)), known || f.heard && fresh && !silent
	}
	return reached, known
}

// crawls reports whether the feeders are slow by themselves, as in replaying a file, and would hold a stop up for long
// or for ever. Marks that stand still, keep pace with the clock or are held back by the site may have a backlog behind them.
func (l *lead) crawls(now time.Time, t *tracker, reached time.Duration) (crawls, sure bool) {
	asked, v := t.stopping, &t.vote
	if asked.stalled {
		return false, true
	}
	if asked.watched.IsZero() && len(v.Boundaries) > 0 {
		asked.watched, asked.reached, asked.marked = now, reached, ids.Range{First: v.Boundaries[0], End: v.NextID}
	}
	waited := now.Sub(asked.watched)
	if asked.watched.IsZero() || waited < max(l.node.Dispatch.Timing.Buffer, 2*l.stuckAfter()) {
		return false, false
	}
	const keepingPace = 0.9
	speed := float64(reached-asked.reached) / float64(waited)
	return speed < keepingPace && (asked.at-reached).Seconds() > speed*crawlPatience.Seconds() && t.released.Covers(asked.marked), true
}

// allWillHear reports whether every readout that events wait for has just answered, or will hear of a stop before it takes another mark.
// One that is cut off goes on marking, and the events that it took past a stop would lack the others' fragments.
func (l *lead) allWillHear(now time.Time, t *tracker) bool {
	if now.Sub(t.stopping.polled) > l.stuckAfter() {
		t.stopping.polled, l.node.out.CallAll = now, true
	}
	for i := range l.peers {
		if p := &l.peers[i]; p.answered.Before(t.stopping.polled) && (!p.halted || p.rejected) && !t.readouts[i].Ended && !t.readouts[i].Mute && !l.skipped(i) {
			return false
		}
	}
	return true
}

// abandoned reports whether half of the feeders that have a say have ended a fill, and the rest stand still at that
// end or a moment before it. Their last words may have been lost as they closed their connections. A feeder that stands
// anywhere else is only late, and is waited for as in the middle of a run.
func (l *lead) abandoned(now time.Time, t *tracker) bool {
	var ended, still int
	var endNs int64
	for i := range t.readouts {
		if f := &t.readouts[i]; !f.Mute && f.Ended {
			ended, endNs = ended+1, max(endNs, f.BeamNs)
		}
	}
	for i := range t.readouts {
		if f := &t.readouts[i]; !f.Mute && !f.Ended {
			if short := time.Duration(endNs - f.BeamNs); short < 0 || short > lastWords || now.Sub(f.moved) <= l.stuckAfter() {
				return false
			}
			still++
		}
	}
	return still > 0 && ended >= still
}
