package eventindex

import (
	"math"

	"valmont.example/kestrel/internal/format/ids"
)

// spillPeriods is how many buffer times pass between a resting spill's tries.
const spillPeriods = 4

// deadTime is what a readout has lately seen of an overload that is past the ladder.
type deadTime struct {
	// Until these beam times, the last give-up and the last overflow count as going on.
	givenUpUntil, overflowUntil int64

	period int64
	// The events of this period: written to the spill, given up though written, and released.
	spilled, wasted, released uint64
	resting                   bool
}

// Beam time is negative before a run's start.
var noDeadTime = deadTime{givenUpUntil: math.MinInt64, overflowUntil: math.MinInt64}

// SpillRests reports whether to spill nothing for now, because most of what is written is then
// given up. Such a spill only takes processor and disk from the slices that do get through. It tries
// again when the dead time ends, and at fixed beam times, since an event is saved only if all readouts spill it.
func (ix *Index) SpillRests(nowNs int64) bool {
	d := &ix.deadTime
	if period := nowNs / max(1, spillPeriods*int64(ix.Depth)); period != d.period || nowNs >= d.givenUpUntil {
		d.period, d.spilled, d.wasted, d.released, d.resting = period, 0, 0, 0, false
	}
	kept := d.spilled - min(d.wasted, d.spilled)
	d.resting = d.resting || d.spilled > 0 && d.wasted > kept && d.released > kept
	return d.resting
}

func (ix *Index) lately() int64 { return int64(ix.Depth / 4) }

// giveUpOverflow makes dead time of events that found no room while the dispatcher was naming
// dead time: its word only came too late. To build the rest of them would cost as many whole events.
func (ix *Index) giveUpOverflow(nowNs int64) {
	if d := &ix.deadTime; nowNs < d.givenUpUntil && nowNs < d.overflowUntil {
		ix.Drop(ids.Range{End: math.MaxUint64}, nowNs)
	}
}

// Drop gives up those events of r that have overflowed.
func (ix *Index) Drop(r ids.Range, nowNs int64) {
	for _, dead := range ix.Overflow.Within(r) {
		ix.GivenUp.Add(dead)
		ix.forget(dead, nowNs)
	}
}
