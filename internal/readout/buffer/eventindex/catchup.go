package eventindex

import (
	"math"
	"time"
)

// A burst is data that comes over burstSpeed times as fast, by beam time, as memory is made for, until the excess is
// burstShare of the memory.
const burstSpeed, burstShare = 2, 0.125

// catchUp follows how far the marks are behind the clock, and whether they bring a burst.
type catchUp struct {
	mostLagNs int64 // the largest lag since the marks last gained on the clock
	excess    float64
	until     int64
}

var noCatchUp = catchUp{mostLagNs: math.MinInt64, until: math.MinInt64}

// NoteLag must be called after each mark. Time that the marks gain through dead time does not count as catching up.
func (ix *Index) NoteLag(nowNs int64) {
	c, lag := &ix.catchUp, nowNs-ix.Head.BeamNs
	if c.mostLagNs = max(c.mostLagNs, lag); c.mostLagNs-lag <= int64(ix.Depth/8) {
		return
	}
	if c.mostLagNs = lag; nowNs >= ix.deadTime.givenUpUntil {
		c.until = nowNs + int64(ix.Depth/2)
	}
}

// noteFlow takes the share of a ring that a mark brings, and the beam time that it covers. A burst fills memory before the
// site could have built any of it, so it is a backlog from its start, and no sign of a shortfall.
func (ix *Index) noteFlow(share float64, spanNs, nowNs int64) {
	c := &ix.catchUp
	if c.excess = max(0, c.excess+share-burstSpeed*float64(spanNs)/float64(ix.Depth)); c.excess > burstShare {
		c.excess, c.until = burstShare, nowNs+int64(ix.Depth/2)
	}
}

// NoteStall is called while a feeder waits for a disk that stands still. One that was catching up still is, though its marks gain nothing.
func (ix *Index) NoteStall(nowNs int64) {
	if c := &ix.catchUp; nowNs < c.until {
		c.until = nowNs + int64(ix.Depth/2)
	}
}

// NotePause is called when the process has been kept from running. A feeder that was catching up before that still is.
func (ix *Index) NotePause(lasted time.Duration, nowNs int64) {
	if c := &ix.catchUp; nowNs-int64(lasted) < c.until {
		c.until = nowNs + int64(ix.Depth/2)
	}
}

// CatchingUp reports whether the marks have lately gained on the clock or brought a burst, and the oldest events in memory
// come from feeders that can wait for room. A board that writes a ring cannot wait.
func (ix *Index) CatchingUp(nowNs int64) bool {
	batches := ix.inMemory()
	return nowNs < ix.catchUp.until && len(batches) > 0 && !batches[0].inBoardsRing()
}
