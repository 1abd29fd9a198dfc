package host

// A readout that takes over without having watched has no connections. Opening hundreds at once delays its grants, which
// every slice needs, and its first calls too, so the next in line would take over as well. It therefore calls a few
// readouts first. Their answers make it yield if it was not needed (journal/riding-through-faults.md).

import (
	"slices"
	"time"
)

const (
	// scouts is how many readouts, from the front of the line, are called first. Half of them must answer.
	scouts = 16
	// longestScouting is how long the other calls wait for that.
	longestScouting = 150 * time.Millisecond
)

// MayBeginCalling reports whether the first call to one of the Callees may be made now.
func (n *Node) MayBeginCalling(now time.Time, readout int) bool {
	if n.lead == nil || n.turn.Watches() || len(n.readouts) <= 4*scouts || now.Sub(n.lead.began) >= longestScouting {
		return true
	}
	first, answered := n.readouts[:scouts], 0
	for _, scout := range first {
		if !n.lead.peers[scout].answered.IsZero() {
			answered++
		}
	}
	return 2*answered >= scouts || slices.Contains(first, readout)
}
