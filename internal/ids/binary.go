package ids

import (
	"encoding/binary"
	"errors"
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
func Decode(src []byte) (Set, []byte, error) {
	ok := true
	next := func() uint64 {
		v, n := binary.Uvarint(src)
		ok = ok && n > 0
		src = src[max(n, 0):]
		return v
	}
	count := next()
	if !ok || count > uint64(len(src)/2) {
		return nil, nil, ErrMalformed
	}
	s := make(Set, count)
	var at uint64
	for i := range s {
		first := at + next()
		s[i] = Range{first, first + next()}
		if !ok || s[i].Empty() || i > 0 && first <= at {
			return nil, nil, ErrMalformed
		}
		at = s[i].End
	}
	return s, src, nil
}
