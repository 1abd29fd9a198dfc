package wire

import (
	"encoding/binary"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/uvarint"
)

func appendNumbers(dst []byte, numbers ...uint64) []byte {
	for _, n := range numbers {
		dst = binary.AppendUvarint(dst, n)
	}
	return dst
}

// fields reads a body's uvarints, and remembers whether any was bad.
type fields struct{ uvarint.Reader }

func fieldsOf(body []byte) fields { return fields{uvarint.Reader{Rest: body}} }

func (f *fields) count() int { return int(f.UpTo(1<<31 - 1)) }

// slice reads a range of at most MaxSliceEvents IDs.
func (f *fields) slice() ids.Range {
	first := f.Number()
	r := ids.Range{First: first, End: first + f.UpTo(MaxSliceEvents)}
	f.Bad = f.Bad || r.End < first
	return r
}

func (f *fields) set() ids.Set {
	s, rest, err := ids.Decode(f.Rest)
	f.Rest, f.Bad = rest, f.Bad || err != nil
	return s
}

func (f *fields) err() error {
	if f.Bad {
		return ErrMalformed
	}
	return nil
}
