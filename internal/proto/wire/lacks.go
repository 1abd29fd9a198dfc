package wire

import "cmp"

// Lacks is what a dispatcher needs and cannot reach, whether that is down or cut off from it.
type Lacks struct {
	// Readouts is how many readouts do not answer it.
	Readouts int
	// Farm means that it has fewer than three quarters of the farm's builders.
	Farm bool
	// Control means that no leader of control answers it.
	Control bool
}

// Compare is positive if l is worse than other. To lack a readout or the farm costs events, and to lack control only time.
func (l Lacks) Compare(other Lacks) int {
	return cmp.Or(cmp.Compare(l.Readouts, other.Readouts), cmp.Compare(bit(l.Farm), bit(other.Farm)), cmp.Compare(bit(l.Control), bit(other.Control)))
}
