package sim

// This file checks what could go wrong with attempts that outlive their dispatcher. changes.go checks their stamps.

import (
	"slices"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/siteversion"
)

// recallWithin is more of a builder's ticks than a recall needs to follow the setup that skips a readout, on links that are not slow.
const recallWithin = 4

// siteVersion is what a process takes the site's version for. In drawn schedules, some never learn that it has been raised.
func (p *process) siteVersion() siteversion.Version {
	if !p.scripted && p.id%4 == 0 {
		return siteversion.Third - 1
	}
	return siteversion.Third
}

// checkRecalls checks that no attempt goes on waiting for a readout which the present dispatcher does not wait for.
func (c *connection) checkRecalls() {
	for _, w := range c.works {
		waits := c.prompt && !c.socket.closed && c.setup != nil && slices.ContainsFunc(c.setup.Skipped, func(readout int) bool {
			_, asked := w.asked[readout]
			return asked
		})
		if w.inVain++; !waits {
			w.inVain = 0
		} else if w.inVain > recallWithin {
			c.failf("missed recall: %v still waits for one of the readouts %v", w.Range, c.setup.Skipped)
		}
	}
}

// reportedLost takes the losses that a dispatcher reports to the crew.
func (c *checker) reportedLost(fill ids.Fill, losses []nodeapi.BlockLoss) {
	for _, loss := range losses {
		for _, r := range loss.Dead {
			for id := r.First; id < r.End && c.w.exact; id++ {
				c.event(fill, id).reportedDead = true
				c.w.seen["dead time reported"]++
			}
		}
	}
}

// checkReported checks that a decided event was not reported as dead time, unless it is.
func (c *checker) checkReported(fill ids.Fill, id uint64, e *history) {
	if e.reportedDead && e.decided && e.lost != allLost {
		c.w.failf("false dead time: event %d of run %d was reported lost, and has a decision", id, fill)
	}
}
