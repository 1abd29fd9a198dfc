package host

import (
	"slices"
	"time"

	"valmont.example/kestrel/internal/proto/model"
)

const (
	// controlLostAfter outlasts an election, and the longest time between heartbeats.
	controlLostAfter = 5 * time.Second
	// builderLostAfter is how long a builder counts for a dispatcher after its last word.
	builderLostAfter = 2 * time.Second
)

// ControlSilent records for how long no leader of control has answered this node.
func (n *Node) ControlSilent(silence time.Duration) { n.lacksControl = silence > controlLostAfter }

// noteAnswer records whether the last attempt to call a readout reached it.
func (n *Node) noteAnswer(readout int, answered bool) {
	switch c := &n.peers[readout]; {
	case answered && c.lost:
		c.lost, n.lostReadouts = false, n.lostReadouts-1
	case !answered && !c.lost:
		c.lost, n.lostReadouts = true, n.lostReadouts+1
	}
}

// lackedReadouts counts the lost readouts that the site needs. To reach one that is masked or absent is no claim to the duty.
func (n *Node) lackedReadouts() (count int) {
	for i := 0; n.lostReadouts > 0 && i < len(n.peers); i++ {
		if n.peers[i].lost && !slices.Contains(n.orders.Absent, i) && !model.AllMasked(n.Readouts[i], n.orders.Masked) {
			count++
		}
	}
	return count
}

// watchRound is the time between a watcher's calls to one readout.
func (n *Node) watchRound() time.Duration {
	return max(n.calls.Every/2, time.Duration(len(n.Readouts))*watchSpacing)
}

// shortStaffed reports whether over a quarter of the farm does not work for this dispatcher.
func (s *session) shortStaffed(now time.Time) bool {
	n, present := s.lead.node, 0
	for _, spoke := range s.spoke {
		if now.Sub(spoke) < builderLostAfter {
			present++
		}
	}
	return 4*present < 3*(len(n.Farm)-len(n.orders.Retired))
}
