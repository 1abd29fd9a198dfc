package histogram

// Encoded counts are a list of entries, one for each histogram that has counted anything. Numbers are unsigned varints.
//
//	ID        8 bytes, little-endian
//	events    how many the histogram has seen
//	eligible  how many it would have seen with no sample, and with none skipped
//	length    of the rest of the entry, in bytes
//	cells     each cell's count, up to the last that is not empty; but a stretch of empty cells is a 0 and its length

import (
	"encoding/binary"
	"errors"

	"valmont.example/kestrel/internal/format/uvarint"
)

// ErrMalformed means that bytes are no encoded counts.
var ErrMalformed = errors.New("the counts of a histogram are malformed")

// Entry is one histogram's encoded counts.
type Entry struct {
	ID               ID
	Events, Eligible uint64
	cells            []byte
}

// Append encodes one histogram's counts, unless it has none.
func Append(dst []byte, id ID, events, eligible uint64, cells []uint64) []byte {
	if events == 0 && eligible == 0 {
		return dst
	}
	var room [512]byte
	encoded, next := room[:0], 0
	for cell, count := range cells {
		if count == 0 {
			continue
		} else if cell > next {
			encoded = binary.AppendUvarint(append(encoded, 0), uint64(cell-next))
		}
		encoded, next = binary.AppendUvarint(encoded, count), cell+1
	}
	dst = binary.LittleEndian.AppendUint64(dst, uint64(id))
	return uvarint.AppendBytes(binary.AppendUvarint(binary.AppendUvarint(dst, events), eligible), encoded)
}

// Entries divides encoded counts by histogram. The entries share the memory of counts.
func Entries(counts []byte) (entries []Entry, _ error) {
	for r := (uvarint.Reader{Rest: counts}); len(r.Rest) > 0; {
		id, events, eligible, cells := r.Take(8), r.Number(), r.Number(), r.Bytes()
		if r.Bad {
			return nil, ErrMalformed
		}
		entries = append(entries, Entry{ID(binary.LittleEndian.Uint64(id)), events, eligible, cells})
	}
	return entries, nil
}

// AddTo adds the entry's counts to a histogram's cells. If it fails, it may have added some.
func (e Entry) AddTo(cells []uint64) error {
	skipping := false
	for at, cell := 0, uint64(0); at < len(e.cells); {
		number, size := binary.Uvarint(e.cells[at:])
		switch at += size; {
		case size <= 0 || cell >= uint64(len(cells)):
			return ErrMalformed
		case skipping:
			cell, skipping = cell+min(number, uint64(len(cells))), false
		case number == 0:
			skipping = true
		default:
			cells[cell] += number
			cell++
		}
	}
	return nil
}
