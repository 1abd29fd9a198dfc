package succession

import "time"

// hurryAt is the share of spillPressed and memoryPressed at which a readout that holds up the rest is hurried.
const hurryAt = 0.8

// Regard is a dispatcher's word to a readout on its part in the run.
type Regard struct {
	// Hurried means that the readout is skipped, or soon will be. It must not wait for some of its own feeders at the cost of the others.
	Hurried bool `json:"hurried,omitempty"`
	// Outvoted means that its IDs are of other collisions, so that it has no say in dead time.
	Outvoted bool `json:"outvoted,omitempty"`
}

// regardPeers has the readouts called at once when one of them is newly hurried.
func (l *lead) regardPeers(now time.Time, t *tracker, spillFill, memoryFill float64) {
	pressing := spillFill >= hurryAt*spillPressed || memoryFill >= hurryAt*memoryPressed
	for i := range l.peers {
		var regard Regard
		if t != nil {
			regard = Regard{Hurried: l.skipped(i) || pressing && (l.stuck(now, t, i) || l.behind(t, i)), Outvoted: t.readouts[i].outvoted}
		}
		l.node.out.CallAll = l.node.out.CallAll || regard.Hurried && !l.peers[i].regard.Hurried
		l.peers[i].regard = regard
	}
}

// Regard is the last word of this readout's dispatcher, and whether that is recent.
func (n *Node) Regard(now time.Time) (regard Regard, recent bool) {
	if n.lead != nil {
		return n.lead.peers[n.Self].regard, true
	}
	return n.regard, n.Dispatcher(now) == n.caller
}
