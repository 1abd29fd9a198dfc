package segment

import (
	"errors"
	"fmt"
	"iter"
	"math"
	"slices"
	"sync"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/packed"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/format/uvarint"
)

const (
	// tailGuessBytes is read with the trailer. It nearly always holds the sheets
	// and index of a buffer segment, which saves two round trips.
	tailGuessBytes = 32 << 10
	// windowBytes is how far a Reader reads ahead among records that are wanted. They are still in cache
	// when used, and a store can send them through one pipe of 512 KiB wherever they begin.
	windowBytes = 504 << 10
	// skipBytes is the longest stretch of unwanted bytes, in practice a sheet,
	// that is cheaper to read than to skip.
	skipBytes = 4 << 10
)

// record returns the verified record of the given type and payload length at offset. An event's record may be packed.
// If the window does not hold the record, it reads ahead as far as until.
func (r *Reader) record(offset int64, typ recordType, length int, until int64) ([]byte, error) {
	size := HeadBytes + length
	return r.fetch(offset, size, offset, max(until, offset+int64(size)), func(b []byte) bool {
		found := recordType(b[0])
		return (found == typ || found.isEvent() && typ.isEvent()) && intact(b, stamp(r.ID.Name, offset))
	})
}

// tail returns the payload of the sheets record or the index record.
func (r *Reader) tail(typ recordType) ([]byte, error) {
	at := r.ID.Bytes - HeadBytes
	trailer, err := r.fetch(at, HeadBytes, r.ID.Bytes-tailGuessBytes, r.ID.Bytes, func(b []byte) bool {
		return recordType(b[0]) == trailerRecord && intact(b, stamp(r.ID.Name, at))
	})
	if err != nil {
		return nil, err
	}
	sheets, length := int(le.Uint32(trailer[8:])), int(le.Uint32(trailer[12:]))
	if int64(sheets+length) > r.ID.Bytes {
		return nil, r.malformed("trailer")
	}
	offset := at - int64(HeadBytes+length)
	if typ == sheetsRecord {
		offset, length = offset-int64(HeadBytes+sheets), sheets
	}
	record, err := r.record(offset, typ, length, 0)
	if err != nil {
		return nil, err
	}
	return record[HeadBytes:], nil
}

func (r *Reader) malformed(part string) error {
	return fmt.Errorf("%w: the %s of %v is malformed", ErrDamaged, part, r.ID)
}

// Sheets returns every sheet in file order, each cut down to the verdicts that overlap want.
func (r *Reader) Sheets(want ids.Range) ([]parcel.Sheet, error) {
	return readSheets(r, func(encoded []byte) (parcel.Sheet, bool, error) {
		sheet, err := parcel.DecodeRange(encoded, want)
		return sheet, true, err
	})
}

// Cursors returns, in file order and still encoded, the sheets that have verdicts in want.
func (r *Reader) Cursors(want ids.Range) ([]parcel.Cursor, error) {
	return readSheets(r, func(encoded []byte) (parcel.Cursor, bool, error) { return parcel.NewCursor(encoded, want) })
}

// readSheets calls read with each encoded sheet, and returns the results that read says to keep.
func readSheets[T any](r *Reader, read func(encoded []byte) (made T, keep bool, err error)) ([]T, error) {
	rest, err := r.tail(sheetsRecord)
	if err != nil {
		return nil, err
	}
	var sheets []T
	for in := (uvarint.Reader{Rest: rest}); len(in.Rest) > 0; {
		encoded := in.Bytes()
		if in.Bad {
			return nil, r.malformed("list of sheets")
		}
		sheet, keep, err := read(encoded)
		if errors.Is(err, ErrNewer) {
			return nil, fmt.Errorf("%v: %w", r.ID, err)
		} else if err != nil {
			return nil, fmt.Errorf("%w: %v: %w", ErrDamaged, r.ID, err)
		}
		if keep {
			sheets = append(sheets, sheet)
		}
	}
	return sheets, nil
}

// Everything is the range that keeps sheets whole.
var Everything = ids.Range{End: math.MaxUint64}

var unpackingMemory = sync.Pool{New: func() any { return new([]byte) }}

// Scan calls fn, in file order, for each event whose ID is in want, or for all
// if want is nil. It reads no other event. The event's bytes are valid only during fn.
func (r *Reader) Scan(want ids.Set, fn func(fill ids.Fill, e parcel.Stored) error) error {
	places, err := r.places(want)
	if err != nil {
		return err
	}
	var until int64
	unpacked := unpackingMemory.Get().(*[]byte)
	defer unpackingMemory.Put(unpacked)
	for i, p := range places {
		if p.end() > until {
			until = runEnd(places[i:])
		}
		record, err := r.record(p.offset, eventRecord, p.length, until)
		if err != nil {
			return err
		}
		if le.Uint64(record[8:]) != p.id {
			return r.malformed("index")
		}
		data, summary := record[HeadBytes:], []byte(nil)
		switch recordType(record[0]) {
		case summaryRecord:
			var ok bool
			if summary, data, ok = splitSummary(data); !ok {
				return r.malformed("summary")
			}
		case packedRecord:
			if *unpacked, err = packed.Unpack((*unpacked)[:0], data); err != nil {
				return r.malformed("packed event")
			}
			data = *unpacked
		default:
		}
		if err := fn(p.fill, parcel.Stored{ID: p.id, Data: slices.Clip(data), Summary: summary}); err != nil {
			return err
		}
	}
	return nil
}

// Spoiled returns, by run, the events whose records are bad in every copy. It fails if there are more than most, or if
// the verdicts or the index cannot be read.
func (r *Reader) Spoiled(most int) (map[ids.Fill]ids.Set, error) {
	if _, err := r.Cursors(Everything); err != nil {
		return nil, err
	}
	places, err := r.places(nil)
	if err != nil {
		return nil, err
	}
	spoiled := map[ids.Fill]ids.Set{}
	for _, p := range places {
		_, err := r.record(p.offset, eventRecord, p.length, p.offset+windowBytes)
		if err == nil {
			continue
		} else if most--; most < 0 || !errors.Is(err, ErrDamaged) {
			return nil, err
		}
		set := spoiled[p.fill]
		set.Add(ids.One(p.id))
		spoiled[p.fill] = set
	}
	return spoiled, nil
}

// runEnd returns the offset at which a single read should end, if it starts with the first of the places.
func runEnd(places []place) int64 {
	end := places[0].end()
	for _, p := range places[1:] {
		if p.offset-end > skipBytes || p.end()-places[0].offset > windowBytes {
			break
		}
		end = p.end()
	}
	return end
}

// Records yields each record in file order, unstamped, and valid until the
// next. It needs no index, so it can mend a segment whose index is lost in every
// copy: feed a Builder until its ID is the Reader's.
func (r *Reader) Records() iter.Seq2[[]byte, error] {
	return func(yield func([]byte, error) bool) {
		r.windowEnd = 0
		defer func() { r.windowEnd = 0 }() // the window has lost its stamps
		for offset := int64(HeaderBytes); offset < r.ID.Bytes; {
			record, err := r.recordAt(offset)
			if !yield(record, err) || err != nil {
				return
			}
			offset += int64(len(record))
		}
	}
}

func (r *Reader) recordAt(offset int64) ([]byte, error) {
	var h head
	mark := stamp(r.ID.Name, offset)
	_, err := r.fetch(offset, HeadBytes, offset, offset+windowBytes, func(b []byte) (ok bool) {
		h, ok = parseHead(b, mark)
		return ok
	})
	if err != nil {
		return nil, err
	}
	record, err := r.record(offset, h.typ, h.length, offset+windowBytes)
	if err != nil {
		return nil, err
	}
	toggle(record, mark)
	return record, nil
}

func (r *Reader) header() ([]byte, error) {
	return r.fetch(0, HeaderBytes, 0, HeaderBytes, func(b []byte) bool {
		return HasHeader(b, r.ID.Kind, r.ID.Name)
	})
}

// Verify checks every byte of the segment.
func (r *Reader) Verify() error {
	if _, err := r.header(); err != nil {
		return err
	}
	var last recordType
	for record, err := range r.Records() {
		if err != nil {
			return err
		}
		last = recordType(record[0])
	}
	if last != trailerRecord {
		return r.malformed("end")
	}
	return nil
}

// Lengths calls fn with the length of the record of each event that is in want. It reads only the index.
func (r *Reader) Lengths(want ids.Set, fn func(fill ids.Fill, id uint64, length int)) error {
	places, err := r.places(want)
	for _, p := range places {
		fn(p.fill, p.id, p.length)
	}
	return err
}
