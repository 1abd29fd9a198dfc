package eventindex

import (
	"math"

	"valmont.example/kestrel/internal/format/ids"
)

// deadTime remembers whether events have lately been given up, and whether they have lately overflowed.
type deadTime struct {
	// The last give-up and the last overflow count as still going on until these beam times.
	givenUpUntil, overflowUntil int64
}

// noDeadTime is the initial state. It cannot be zero, because beam time is negative before a run's start.
var noDeadTime = deadTime{givenUpUntil: math.MinInt64, overflowUntil: math.MinInt64}

func (ix *Index) lately() int64 { return int64(ix.Depth / 4) }

// giveUpOverflow turns events that found no room into dead time, if the dispatcher was naming dead time just then: its
// order merely came too late for them. Building the other readouts' parts of those events would cost as many whole
// ones.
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
