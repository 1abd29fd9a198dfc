package segment

import (
	"errors"
	"fmt"
	"io"
	"slices"
)

// Reader reads one sealed segment from any number of copies. It verifies each
// record, and takes it from whichever copy has it intact. An error wraps
// ErrDamaged only if every copy answered and no mix of them passes.
// A Reader is not safe for concurrent use.
type Reader struct {
	ID     ID
	Copies []io.ReaderAt // best first
	// OnDamage is called with the index in Copies of a copy that gave bad bytes. It may be nil.
	OnDamage func(copy int)
	// Window is what was read ahead. Set it to reuse another Reader's memory.
	Window []byte
	// Index, unless it is nil, is shared with other readers of the same segment, so that only one of them decodes it.
	Index *Index

	windowAt, windowEnd int64
	first               int // the copy that filled the window; it is asked first next time
}

// fetch returns the size bytes at offset, once they pass check. If the window does not hold them, fetch reads the range
// from..to, which must enclose them. The bytes are valid until the next call.
func (r *Reader) fetch(offset int64, size int, from, to int64, check func([]byte) bool) ([]byte, error) {
	end := offset + int64(size)
	if offset < 0 || end > r.ID.Bytes {
		return nil, fmt.Errorf("%w: %v has no bytes %d to %d", ErrDamaged, r.ID, offset, end)
	}
	if offset < r.windowAt || end > r.windowEnd {
		if err := r.fill(max(from, 0), min(to, r.ID.Bytes)); err != nil {
			return nil, err
		}
	}
	b := r.Window[offset-r.windowAt : end-r.windowAt]
	if check(b) {
		return b, nil
	}
	return b, r.mend(offset, b, check)
}

// fill loads the window from the first copy that answers.
func (r *Reader) fill(from, to int64) error {
	r.Window = slices.Grow(r.Window[:0], int(to-from))[:to-from]
	r.windowAt, r.windowEnd = 0, 0
	failures := []error{fmt.Errorf("no copy of %v can be read", r.ID)}
	for range r.Copies {
		_, err := r.Copies[r.first].ReadAt(r.Window, from)
		if err == nil {
			r.windowAt, r.windowEnd = from, to
			return nil
		}
		failures = append(failures, err)
		r.first = (r.first + 1) % len(r.Copies)
	}
	return errors.Join(failures...)
}

// mend replaces b, which failed check, with good bytes from the other copies.
func (r *Reader) mend(offset int64, b []byte, check func([]byte) bool) error {
	if newer := r.checkNewer(offset, b); newer != nil {
		return newer
	}
	r.blame(r.first)
	var unanswered error
	for i, source := range r.Copies {
		if i == r.first {
			continue
		}
		other := make([]byte, len(b))
		if _, err := source.ReadAt(other, offset); err != nil {
			unanswered = err
			continue
		}
		if check(other) {
			copy(b, other)
			return nil
		}
		if newer := r.checkNewer(offset, other); newer != nil {
			return newer
		}
		r.blame(i)
		if splice(b, other, check) {
			return nil
		}
	}
	if unanswered != nil {
		return fmt.Errorf("one copy of %v is bad at byte %d, and another cannot be read: %w", r.ID, offset, unanswered)
	}
	return fmt.Errorf("%w: the record at byte %d of %v is bad in all %d copies read", ErrDamaged, offset, r.ID, len(r.Copies))
}

func (r *Reader) blame(copy int) {
	if r.OnDamage != nil {
		r.OnDamage(copy)
	}
}

// maxSplices bounds the places in which two copies of a record may differ and
// still be combined. With 4,096 mixes tried, a wrong one passes a 32-bit
// checksum about once in a million such records.
const maxSplices = 12

// splice looks for a mix of two damaged copies of one record that passes check,
// and leaves it in a. If there is none, a is unchanged.
func splice(a, b []byte, check func([]byte) bool) bool {
	var places [][2]int // runs of bytes that differ
	for i := 0; i < len(a); i++ {
		if from := i; a[i] != b[i] {
			for i < len(a) && a[i] != b[i] {
				i++
			}
			if places = append(places, [2]int{from, i}); len(places) > maxSplices {
				return false
			}
		}
	}
	original := slices.Clone(a)
	for mix := 1; mix < 1<<len(places); mix++ {
		for bit, p := range places {
			copy(a[p[0]:p[1]], [2][]byte{original, b}[mix>>bit&1][p[0]:])
		}
		if check(a) {
			return true
		}
	}
	copy(a, original)
	return false
}
