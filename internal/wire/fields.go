package wire

import (
	"encoding/binary"

	"valmont.example/kestrel/internal/ids"
)

func appendNumbers(dst []byte, numbers ...uint64) []byte {
	for _, n := range numbers {
		dst = binary.AppendUvarint(dst, n)
	}
	return dst
}

// fields reads a body's uvarints, and remembers whether any was bad.
type fields struct {
	rest []byte
	bad  bool
}

// upTo reads a number that may not exceed limit.
func (f *fields) upTo(limit uint64) uint64 {
	v, n := binary.Uvarint(f.rest)
	if n <= 0 || v > limit {
		f.bad = true
		return 0
	}
	f.rest = f.rest[n:]
	return v
}

func (f *fields) number() uint64 { return f.upTo(1<<64 - 1) }

func (f *fields) count() int { return int(f.upTo(1<<31 - 1)) }

// slice reads a range of at most MaxSliceEvents IDs.
func (f *fields) slice() ids.Range {
	first := f.number()
	r := ids.Range{First: first, End: first + f.upTo(MaxSliceEvents)}
	f.bad = f.bad || r.End < first
	return r
}

func (f *fields) set() ids.Set {
	s, rest, err := ids.Decode(f.rest)
	f.rest, f.bad = rest, f.bad || err != nil
	return s
}

func (f *fields) err() error {
	if f.bad {
		return ErrMalformed
	}
	return nil
}
