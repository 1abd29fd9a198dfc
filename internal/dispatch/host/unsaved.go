package host

// A readout frees its ring at once, and saves its releases a moment later. If all readouts have restarted and the
// dispatcher is new, nobody knows of the last releases. Those events look lost, although their whole results will win.

import (
	"math"
	"time"
)

// unsavedFor is the most beam time by which a readout's journal on a sound disk is behind.
const unsavedFor = 750 * time.Millisecond

// leastRecalled is the lowest mark at which a readout has resumed the fill. It is 0 if some readout has not restarted.
func (t *tracker) leastRecalled() uint64 {
	least := uint64(math.MaxUint64)
	for i := range t.readouts {
		if f := &t.readouts[i]; f.NextID > 0 || f.Load.Recalled > 0 {
			least = min(least, f.Load.Recalled)
		}
	}
	if least == math.MaxUint64 {
		return 0
	}
	return least
}

// doubtForgotten leaves it to the ledger to count the losses among the events that an earlier dispatcher may have released.
func (s *session) doubtForgotten() {
	v := &s.fill.vote
	if !s.dated {
		s.recalled = s.fill.leastRecalled()
	}
	if s.recalled > 0 && v.BeamNs > 0 {
		perS := max(s.fill.rate.perS, float64(v.NextID-v.Boundaries[0])/time.Duration(v.BeamNs).Seconds())
		s.dispatcher.DoubtLossesBelow(s.recalled + uint64(perS*unsavedFor.Seconds()))
	}
}
