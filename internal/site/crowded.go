package site

// Crowded reports whether the nodes of a machine with so many cores include a farm node and very many readouts. The kernel
// shares a core equally among threads, so a dispatcher or builder would wait there for long enough to be taken for hung.
// The readouts therefore run niced, and their time must still count as busy (journal/tipping-over.md).
func Crowded(nodes []Node, cores int) bool {
	count := map[Role]int{}
	for _, n := range nodes {
		count[n.Role]++
	}
	return count[Farm] > 0 && count[Readout] >= max(4*cores, 64)
}
