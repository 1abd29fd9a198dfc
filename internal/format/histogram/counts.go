package histogram

// Encoded counts are a list of entries, one for each histogram that has seen an event. Numbers are unsigned varints.
//
//	ID      8 bytes, little-endian
//	events  how many the histogram has seen
//	length  of the rest of the entry, in bytes
//	pairs   for each cell that is not empty: how many empty cells come before it since the last pair, and its count

import (
	"encoding/binary"
	"errors"

	"valmont.example/kestrel/internal/format/uvarint"
)

// ErrMalformed means that bytes are no encoded counts.
var ErrMalformed = errors.New("the counts of a histogram are malformed")

// Entry is one histogram's encoded counts.
type Entry struct {
	ID     ID
	Events uint64
	pairs  []byte
}

// Append encodes one histogram's counts, unless it has seen no event.
func Append(dst []byte, id ID, events uint64, cells []uint64) []byte {
	if events == 0 {
		return dst
	}
	var room [512]byte
	pairs, next := room[:0], 0
	for cell, count := range cells {
		if count > 0 {
			pairs, next = binary.AppendUvarint(binary.AppendUvarint(pairs, uint64(cell-next)), count), cell+1
		}
	}
	return uvarint.AppendBytes(binary.AppendUvarint(binary.LittleEndian.AppendUint64(dst, uint64(id)), events), pairs)
}

// Entries divides encoded counts by histogram. The entries share the memory of counts.
func Entries(counts []byte) (entries []Entry, _ error) {
	for r := (uvarint.Reader{Rest: counts}); len(r.Rest) > 0; {
		id, events, pairs := r.Take(8), r.Number(), r.Bytes()
		if r.Bad {
			return nil, ErrMalformed
		}
		entries = append(entries, Entry{ID(binary.LittleEndian.Uint64(id)), events, pairs})
	}
	return entries, nil
}

// AddTo adds the entry's counts to a histogram's cells. If it fails, it may have added some.
func (e Entry) AddTo(cells []uint64) error {
	for r := (uvarint.Reader{Rest: e.pairs}); len(r.Rest) > 0; {
		empty, count := r.Number(), r.Number()
		if r.Bad || empty >= uint64(len(cells)) {
			return ErrMalformed
		}
		cells[empty] += count
		cells = cells[empty+1:]
	}
	return nil
}
