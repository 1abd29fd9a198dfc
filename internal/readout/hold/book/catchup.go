package book

import (
	"math"
	"slices"
)

// catchUp follows how far the marks are behind the clock.
type catchUp struct {
	mostLagNs int64 // since they last gained
	until     int64
}

var noCatchUp = catchUp{mostLagNs: math.MinInt64, until: math.MinInt64}

// NoteLag is to be called after each mark. What the marks gain by dead time is no catching up.
func (k *Book) NoteLag(nowNs int64) {
	c, lag := &k.catchUp, nowNs-k.Head.BeamNs
	if c.mostLagNs = max(c.mostLagNs, lag); c.mostLagNs-lag <= int64(k.Buffer/8) {
		return
	}
	if c.mostLagNs = lag; nowNs >= k.deadTime.givenUpUntil {
		c.until = nowNs + int64(k.Buffer/2)
	}
}

// CatchingUp reports whether the marks have lately gained on the clock, and the oldest
// events in memory come from feeders that wait for room. A board that writes a ring does not.
func (k *Book) CatchingUp(nowNs int64) bool {
	batches := k.inMemory()
	return nowNs < k.catchUp.until && len(batches) > 0 && !slices.ContainsFunc(batches[0].Parts, func(p Part) bool { return !p.Lease.Reserved })
}
