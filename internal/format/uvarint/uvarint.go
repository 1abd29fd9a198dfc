// Package uvarint reads unsigned varints, and byte strings that follow their lengths, from bytes that are not trusted.
package uvarint

import (
	"encoding/binary"
	"math"
)

// Reader takes numbers from the front of Rest. A number that is cut short or out
// of bounds reads as zero and sets Bad, which stays set, so that a decoder need
// check only in its loops and at its end.
type Reader struct {
	Rest []byte
	Bad  bool
}

// UpTo reads a number that may not exceed limit.
func (r *Reader) UpTo(limit uint64) uint64 {
	v, n := binary.Uvarint(r.Rest)
	if n <= 0 || v > limit {
		r.Bad = true
		return 0
	}
	r.Rest = r.Rest[n:]
	return v
}

// Number reads any number.
func (r *Reader) Number() uint64 { return r.UpTo(math.MaxUint64) }

// Length reads the length of a list. Each item takes a byte at least, so a
// length that passes is safe to allocate.
func (r *Reader) Length() uint64 { return r.UpTo(uint64(len(r.Rest))) }

// Take reads the next n bytes, which share the memory of Rest. If there are fewer, it returns nil and sets Bad.
func (r *Reader) Take(n uint64) (taken []byte) {
	if r.Bad = r.Bad || n > uint64(len(r.Rest)); !r.Bad {
		taken, r.Rest = r.Rest[:n], r.Rest[n:]
	}
	return taken
}

// Bytes reads what AppendBytes wrote, as Take does.
func (r *Reader) Bytes() []byte { return r.Take(r.Number()) }

// AppendBytes appends the length of a byte string, and then the string.
func AppendBytes[T ~string | ~[]byte](dst []byte, text T) []byte {
	return append(binary.AppendUvarint(dst, uint64(len(text))), text...)
}
