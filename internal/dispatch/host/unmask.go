package host

// A readout's feed may drop a masked feeder's packets until it hears of the unmask. So an unmask that comes late must
// begin after the last event of which that readout has dropped a fragment.

import (
	"time"

	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/wire"
	"valmont.example/kestrel/internal/site"
)

// unreportedDrops bounds what a readout may have dropped before it fell silent or restarted, and so cannot report.
type unreportedDrops struct {
	knownMasks int // how many changes of mask it was known to have
	untilNs    int64
	below      uint64 // the ID at untilNs, or the vote's if that has not got there yet
}

// assumeDrops is called when a readout's answers have broken off. A feed drops nothing once the dispatcher's calls have
// stopped coming, so it cannot have gone on for long after its last answer.
func (l *lead) assumeDrops(readout int) {
	for _, t := range l.fills {
		f, calls := &t.readouts[readout], l.node.calls
		if !f.heard || len(t.ordered.Masks) == 0 {
			continue
		}
		answered := max(l.peers[readout].answered.Sub(t.start), time.Duration(min(f.BeamNs, t.vote.BeamNs)))
		f.unreported.knownMasks, f.unreported.untilNs = max(f.knownMasks, 1), int64(answered+calls.Silence+3*calls.Every)
	}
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
		if f.dropped.Until > 0 && !f.Outvoted {
			dropped := f.dropped
			dropped.Until = min(dropped.Until, t.vote.NextID)
			t.stamps.inherit(dropped)
		}
		if l.silent(now, i) {
			l.assumeDrops(i)
		}
		if u := &f.unreported; u.knownMasks > 0 {
			id, _ := l.followed(t).marks.idAt(u.untilNs)
			u.below = max(u.below, id)
			if k := nextUnmask(changes, u.knownMasks, &l.node.Readouts[i]); k < len(changes) {
				t.stamps.inherit(wire.Missed{Change: k + 1, Until: u.below})
			}
		}
	}
}

// nextUnmask returns the index of the first change, from a given one on, that unmasks a board whose packets the readout
// may have been dropping. It returns len(changes) if there is none.
func nextUnmask(changes []model.MaskChange, from int, readout *site.Node) int {
	for k := max(from, 1); k < len(changes); k++ {
		if model.AllMasked(*readout, changes[k-1].Boards) { // the feed of such a readout drops nothing
			continue
		}
		for board := range changes[k-1].Boards.Minus(changes[k].Boards).All() {
			if board >= readout.FirstBoard && board < readout.FirstBoard+readout.Boards {
				return k
			}
		}
	}
	return len(changes)
}

// awaitsUnmask reports whether an unmask is due, and a readout that may be dropping its boards' packets has yet to answer
// that it knows of it. The events need that readout anyway, so the wait costs them one call at most.
func (l *lead) awaitsUnmask(now time.Time, t *tracker) bool {
	changes := t.ordered.Masks
	for i := range t.readouts {
		f := &t.readouts[i]
		k := nextUnmask(changes, f.knownMasks, &l.node.Readouts[i])
		if k < len(changes) && changes[k].Begins() < t.vote.NextID && !f.Mute && !l.skipped(i) && !l.silent(now, i) {
			return true
		}
	}
	return false
}
