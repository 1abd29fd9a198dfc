package ids

import (
	"encoding/binary"
	"errors"

	"valmont.example/kestrel/internal/format/uvarint"
)

// ErrMalformed means that bytes are not an encoded set.
var ErrMalformed = errors.New("malformed ID set")

// Append encodes the set onto dst as uvarints: the number of ranges, then for
// each its distance from the end of the one before, and its length.
func (s Set) Append(dst []byte) []byte {
	dst = binary.AppendUvarint(dst, uint64(len(s)))
	var at uint64
	for _, r := range s {
		dst = binary.AppendUvarint(binary.AppendUvarint(dst, r.First-at), r.Len())
		at = r.End
	}
	return dst
}

// Decode reads what Append wrote, and returns the bytes after it.
func Decode(src []byte) (Set, []byte, error) { return DecodeReusing(src, nil) }

// DecodeReusing is Decode with spare memory for the set.
func DecodeReusing(src []byte, spare Set) (Set, []byte, error) {
	in := uvarint.Reader{Rest: src}
	count := in.Number()
	if in.Bad || count > uint64(len(in.Rest)/2) {
		return nil, nil, ErrMalformed
	}
	if spare == nil || count > uint64(cap(spare)) {
		spare = make(Set, count)
	}
	s := spare[:count]
	var at uint64
	for i := range s {
		var gap, length uint64
		if rest := in.Rest; len(rest) >= 2 && rest[0]|rest[1] < 0x80 { // as with nearly all the ranges of scattered events
			gap, length, in.Rest = uint64(rest[0]), uint64(rest[1]), rest[2:]
		} else {
			gap, length = in.Number(), in.Number()
		}
		first := at + gap
		s[i] = Range{first, first + length}
		if in.Bad || s[i].Empty() || i > 0 && first <= at {
			return nil, nil, ErrMalformed
		}
		at = s[i].End
	}
	return s, in.Rest, nil
}
