package ledger

import (
	"encoding/binary"
	"errors"

	"valmont.example/kestrel/internal/format/uvarint"
)

var errBadRows = errors.New("its rows are malformed")

// series writes or reads rows of numbers, each much like the one before. A row is
// its length, then for each number a signed varint: how far it is, modulo 2^64,
// from the number above it, or from 0 if there is none.
type series struct{ above []uint64 }

func (s *series) at(i int) uint64 {
	if i < len(s.above) {
		return s.above[i]
	}
	return 0
}

func (s *series) append(dst []byte, row ...uint64) []byte {
	dst = binary.AppendUvarint(dst, uint64(len(row)))
	for i, n := range row {
		dst = binary.AppendVarint(dst, int64(n-s.at(i)))
	}
	s.above = append(s.above[:0], row...)
	return dst
}

// read returns the next row, or nil if that is empty.
func (s *series) read(in *uvarint.Reader) (row []uint64) {
	if length := in.Length(); length > 0 {
		row = make([]uint64, length)
	}
	for i := range row {
		zigzag := in.Number()
		row[i] = s.at(i) + (zigzag>>1 ^ -(zigzag & 1))
	}
	s.above = row
	return row
}
