package host

// A readout's feed may drop a masked feeder's packets until it hears of the unmask. So an unmask that comes late must
// begin after the last event of which that readout has dropped a fragment.

import (
	"time"

	"valmont.example/kestrel/internal/proto/model"
)

// postponeUnmasks moves each change of mask past the events that readouts have reported as dropped without it. It moves a
// change only as far as the vote has got, so that a readout with a wrong counter is outvoted before it does harm.
func (t *tracker) postponeUnmasks() {
	if len(t.ordered.Masks) < 2 {
		return
	}
	for i := range t.readouts {
		if f := &t.readouts[i]; f.dropped.Until > 0 && !f.Outvoted {
			dropped := f.dropped
			dropped.Until = min(dropped.Until, t.vote.NextID)
			t.stamps.inherit(dropped)
		}
	}
}

// awaitsUnmask reports whether an unmask is due, and a readout that may be dropping its boards' packets has yet to answer
// that it knows of it. The events need that readout anyway, so the wait costs them one call at most.
func (l *lead) awaitsUnmask(now time.Time, t *tracker) bool {
	changes := t.ordered.Masks
	for i := range t.readouts {
		f, readout := &t.readouts[i], &l.node.Readouts[i]
		for k := max(f.knownMasks, 1); k < len(changes) && changes[k].Begins() < t.vote.NextID; k++ {
			// The feed of a readout that is wholly masked drops nothing.
			if model.AllMasked(*readout, changes[k-1].Boards) || f.Mute || l.skipped(i) || l.silent(now, i) {
				continue
			}
			for board := range changes[k-1].Boards.Minus(changes[k].Boards).All() {
				if board >= readout.FirstBoard && board < readout.FirstBoard+readout.Boards {
					return true
				}
			}
		}
	}
	return false
}
