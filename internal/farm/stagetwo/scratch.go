package stagetwo

import (
	"slices"
	"sync"

	"valmont.example/kestrel/internal/format/parcel"
)

const (
	scratchChunkBytes = 4 << 20
	// A smaller event is not worth a chunk, and a larger one would waste too much of one.
	leastScratchBytes, mostScratchBytes = 1 << 10, scratchChunkBytes / 8
)

// scratch holds the events of the parcel that a task is putting together. Its memory is used again, since a heap that
// takes every saved event keeps the node's collector and the kernel's page faults busy while the beam waits for them.
type scratch struct {
	mu     sync.Mutex
	chunks [][]byte // as many as the largest parcel has needed
	used   int      // of those
	spare  []byte   // the end of the last one used
}

// clone is [parcel.Stored.Clone] for a copy that lasts until the scratch is rewound. Calls may overlap.
func (s *scratch) clone(e parcel.Stored) parcel.Stored {
	if len(e.Data) < leastScratchBytes || len(e.Data) > mostScratchBytes {
		return e.Clone()
	}
	return parcel.Stored{ID: e.ID, Data: append(s.take(len(e.Data)), e.Data...), Summary: slices.Clone(e.Summary)}
}

// take returns an empty slice with room for so many bytes.
func (s *scratch) take(bytes int) (room []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.spare) < bytes {
		if s.used == len(s.chunks) {
			s.chunks = append(s.chunks, make([]byte, scratchChunkBytes))
		}
		s.spare, s.used = s.chunks[s.used], s.used+1
	}
	room, s.spare = s.spare[:0:bytes], s.spare[bytes:]
	return room
}

// mark returns a function that ends the copies which are made from now on. No clone may be under way during either.
func (s *scratch) mark() (rewind func()) {
	used, spare := s.used, s.spare
	return func() { s.used, s.spare = used, spare }
}
