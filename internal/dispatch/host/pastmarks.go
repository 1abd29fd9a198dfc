package host

import "sort"

const (
	// Kept marks are at least markSpacingNs apart. mostMarks of them cover a longer time than an order needs to arrive.
	markSpacingNs = 20e6
	mostMarks     = 1024
)

// mark says that the events before a beam time are those below an ID.
type mark struct {
	beamNs int64
	nextID uint64
}

// pastMarks is the latest marks of a fill, oldest first, by which a beam time is turned into an ID.
type pastMarks []mark

func (p *pastMarks) add(m mark) {
	switch n := len(*p); {
	case m.beamNs <= 0 || n > 0 && m.beamNs <= (*p)[n-1].beamNs:
	case n > 1 && (*p)[n-1].beamNs-(*p)[n-2].beamNs < markSpacingNs:
		(*p)[n-1] = m
	default:
		*p = append((*p)[max(n-mostMarks, 0):], m)
	}
}

// idAt estimates the beam's event ID at a beam time. It returns 0 for a time before the first mark. If the marks have
// not reached the time, it returns the last mark's ID and false.
func (p pastMarks) idAt(beamNs int64) (id uint64, reached bool) {
	next := sort.Search(len(p), func(i int) bool { return p[i].beamNs >= beamNs })
	switch {
	case next == 0:
		return 0, len(p) > 0 || beamNs <= 0
	case next == len(p):
		return p[next-1].nextID, false
	}
	from, to := p[next-1], p[next]
	share := float64(beamNs-from.beamNs) / float64(to.beamNs-from.beamNs)
	return from.nextID + uint64(share*float64(max(to.nextID, from.nextID)-from.nextID)), true
}
