package link

// The kernel copies many small parts slowly, and waits for memory at each. So they are gathered first, through a buffer
// that is small enough to stay in the cache (journal/the-cost-of-an-event.md).

import (
	"sync"

	"valmont.example/kestrel/internal/util/prefetch"
)

const (
	// gatherBytes is written at a time. It fits one of the largest packets that a kernel makes.
	gatherBytes = 63 << 10
	// More than fewParts are gathered if their mean size is under smallPartBytes.
	fewParts, smallPartBytes = 16, 4 << 10
	// The first prefetchBytes of a part are asked of memory prefetchAhead parts before their turn.
	prefetchAhead, prefetchBytes = 8, 1 << 10
)

// gatherings are shared by all sockets, since a readout has thousands.
var gatherings = sync.Pool{New: func() any { return new([gatherBytes]byte) }}

func worthGathering(parts [][]byte) bool {
	if len(parts) <= fewParts {
		return false
	}
	bytes := 0
	for _, part := range parts {
		bytes += len(part)
	}
	return bytes < len(parts)*smallPartBytes
}

// offerGathered is Offer for any number of small parts.
func (s *Socket) offerGathered(parts [][]byte) (written int, err error) {
	room := gatherings.Get().(*[gatherBytes]byte)
	defer gatherings.Put(room)
	filled := 0
	for i, part := range parts {
		ahead := parts[min(i+prefetchAhead, len(parts)-1)]
		prefetch.Slice(ahead[:min(len(ahead), prefetchBytes)])
		for len(part) > len(room)-filled {
			part, filled = part[copy(room[filled:], part):], 0
			n, err := s.offerVectors([][]byte{room[:]})
			if written += n; n < len(room) || err != nil {
				return written, err
			}
		}
		filled += copy(room[filled:], part)
	}
	n, err := s.offerVectors([][]byte{room[:filled]})
	return written + n, err
}
