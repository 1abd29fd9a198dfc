package collision

// Generated is how many collisions a library simulates, apart from those in
// files. Each takes about the detector's mean event size.
func Generated() (collisions int) {
	for _, r := range recipe {
		collisions += r.collisions + r.collisions/busyOneIn
	}
	return collisions
}
