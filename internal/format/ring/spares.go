package ring

// ringPerSpares limits a reader's spares to the size of its ring divided by this. The offsets of a ring that is full of
// 250-byte records take that much.
const ringPerSpares = 64

// spares keeps the offsets of packets that have been returned, for later packets to use. They would otherwise be most
// of a readout's garbage.
type spares struct {
	kept  [][]uint32
	bytes uint64
}

func (s *spares) put(offsets []uint32, ringBytes uint64) {
	if bytes := 4 * uint64(cap(offsets)); bytes > 0 && s.bytes+bytes <= ringBytes/ringPerSpares {
		s.kept, s.bytes = append(s.kept, offsets), s.bytes+bytes
	}
}

// take returns nil if there is none.
func (s *spares) take() []uint32 {
	last := len(s.kept) - 1
	if last < 0 {
		return nil
	}
	offsets := s.kept[last]
	s.kept[last] = nil
	s.kept, s.bytes = s.kept[:last], s.bytes-4*uint64(cap(offsets))
	return offsets
}
