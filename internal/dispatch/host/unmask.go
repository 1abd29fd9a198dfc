package host

// A readout's feed may drop a masked feeder's packets until it hears of the unmask. So an unmask that comes late must
// begin after the last event of which that readout has dropped a fragment.

import (
	"cmp"
	"slices"
	"time"

	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/wire"
)

// unreportedDrops bounds what a readout may have dropped before it fell silent or restarted, and so cannot report.
type unreportedDrops struct {
	knownMasks int // how many changes of mask it was known to have, or 0 if this dispatcher has not learnt that
	untilNs    int64
	below      uint64 // the ID at untilNs, or the vote's if that has not got there yet
	// restartNs is the beam time at which the readout first reported model.DroppedUntilRestart, or 0.
	restartNs int64
}

// assumeDrops is called when a readout's answers have broken off. A feed drops nothing once the dispatcher's calls have
// stopped coming, so it cannot have gone on for long after its last answer.
func (l *lead) assumeDrops(readout int) {
	for _, t := range l.fills {
		f, calls := &t.readouts[readout], l.node.calls
		if len(t.ordered.Masks) == 0 {
			continue
		} else if !f.heard { // it fell silent under an earlier dispatcher
			f.unreported.untilNs = int64(l.began.Sub(t.start) + calls.Silence + 3*calls.Every)
			continue
		}
		answered := max(l.peers[readout].answered.Sub(t.start), time.Duration(min(f.BeamNs, t.vote.BeamNs)))
		f.unreported.knownMasks, f.unreported.untilNs = f.knownMasks, int64(answered+calls.Silence+3*calls.Every)
	}
}

// masksBegun counts the changes of mask under which events are known to have been released. If all releases
// are forgotten it counts every change, since an old mask must not come back.
func (t *tracker) masksBegun() int {
	for i, change := range t.ordered.Masks {
		if len(t.released) > 0 && t.released.Span().End <= max(change.Begins(), t.stamps.missedMasks[i+1].notBefore()) {
			return i
		}
	}
	return len(t.ordered.Masks)
}

// outdates reports whether a restarted readout's report of drops is about an unmask that has already begun. Its disk is
// then older than the releases, and to postpone the unmask would bring the lifted mask back.
func (t *tracker) outdates(f *follower) bool {
	return f.dropsAssumed && t.released.Span().End > f.Load.Recalled && t.masksBegun() >= f.dropped.Change
}

// restartID returns an ID that a restarted readout's earlier process cannot have reached. That process had saved all but
// its last marks, so the report of an old disk postpones nothing recent.
func (l *lead) restartID(now time.Time, t *tracker, f *follower) uint64 {
	f.unreported.restartNs = cmp.Or(f.unreported.restartNs, int64(now.Sub(t.start)))
	id, _ := l.followed(t).marks.idAt(f.unreported.restartNs)
	if next, _ := slices.BinarySearch(t.vote.Boundaries, f.Load.Recalled+1); f.Load.Recalled > 0 && next+1 < len(t.vote.Boundaries) {
		return min(id, t.vote.Boundaries[next+1])
	}
	return id
}

// postponeUnmasks moves each change of mask past the events that readouts have dropped without it, or may have. It moves a
// change only as far as the vote has got, so that a readout with a wrong counter is outvoted before it does harm.
func (l *lead) postponeUnmasks(now time.Time, t *tracker) {
	changes := t.ordered.Masks
	if len(changes) == 0 {
		return
	}
	for i := range t.readouts {
		f := &t.readouts[i]
		if f.dropped.Until > 0 && !f.Outvoted && !t.outdates(f) {
			dropped := f.dropped
			if dropped.Until == model.DroppedUntilRestart {
				dropped.Until = l.restartID(now, t, f)
			} else {
				f.unreported.restartNs = 0
			}
			if dropped.Until = min(dropped.Until, t.vote.NextID); f.dropsAssumed {
				t.stamps.inherit(dropped)
			} else {
				t.stamps.learn(dropped, func(c *missedChange) { c.until = max(c.until, dropped.Until) })
			}
		}
		if l.silent(now, i) {
			l.assumeDrops(i)
		}
		if u := &f.unreported; u.untilNs > 0 {
			id, _ := l.followed(t).marks.idAt(u.untilNs)
			u.below = max(u.below, id)
			if k := model.NextUnmask(changes, cmp.Or(u.knownMasks, t.masksBegun()), &l.node.Readouts[i]); k < len(changes) {
				t.stamps.inherit(wire.Missed{Change: k + 1, Until: u.below})
			}
		}
	}
}

// awaitsUnmask reports whether an unmask is due, and a readout that may be dropping its boards' packets has yet to answer
// that it knows of it. The events need that readout anyway, so the wait costs them one call at most.
func (l *lead) awaitsUnmask(now time.Time, t *tracker) bool {
	changes := t.ordered.Masks
	for i := range t.readouts {
		f := &t.readouts[i]
		k := model.NextUnmask(changes, f.knownMasks, &l.node.Readouts[i])
		if k < len(changes) && changes[k].Begins() < t.vote.NextID && l.waitsFor(now, t, i) {
			return true
		}
	}
	return false
}
