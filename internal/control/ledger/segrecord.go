package ledger

// Millions of segments can be waiting, and a new leader reads them all, so their
// records are binary. Every number is a uvarint, and a list starts with its length.
//
//	+-------+--------+--------+--------+------------+-----------------------+
//	| order | wonSum | stores | blocks | sets of IDs | rare fields, as JSON |
//	+-------+--------+--------+--------+------------+-----------------------+
//
// A store is twice its index, plus 1 if its copy is damaged. A block is its run,
// and how far its number is past the one before, modulo 2^64. The JSON is left
// out when it would be empty.

import (
	"encoding/binary"
	"errors"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/uvarint"
)

var errBadSegRecord = errors.New("it is not a segment's record")

// storedCopy is a store's index, doubled, with whether its copy is damaged in the last bit.
type storedCopy uint64

func (c storedCopy) index() int { return int(c >> 1) }

func (c storedCopy) damaged() bool { return c&1 == 1 }

func (s *seg) appendRecord(dst []byte) []byte { return s.appendAs(dst, &s.segRecord) }

// appendAs appends a record, with this segment's copies.
func (s *seg) appendAs(dst []byte, r *segRecord) []byte {
	copies := make([]storedCopy, 0, 4)
	for _, c := range s.copies {
		stored := storedCopy(c.store.Node.Index) << 1
		if c.damaged {
			stored++
		}
		copies = append(copies, stored)
	}
	return r.append(dst, copies)
}

func (r *segRecord) append(dst []byte, copies []storedCopy) []byte {
	number := func(n uint64) { dst = binary.AppendUvarint(dst, n) }
	number(r.Order)
	number(r.WonSum)
	number(uint64(len(copies)))
	for _, c := range copies {
		number(uint64(c))
	}
	number(uint64(len(r.Blocks)))
	var last uint64
	for _, k := range r.Blocks {
		number(uint64(k.fill()))
		number(k.block() - last)
		last = k.block()
	}
	number(uint64(len(r.IDs)))
	for _, set := range r.IDs {
		dst = set.Append(dst)
	}
	if len(r.Lost) > 0 || len(r.Crashes) > 0 || r.Gone || r.Salvage != nil || len(r.Deferred) > 0 || r.Kept != nil || r.Split != nil {
		dst = append(dst, mustJSON(r.segRareFields)...)
	}
	return dst
}

// decode reads what append wrote, and appends the copies to a list.
func (r *segRecord) decode(src []byte, copies []storedCopy) (_ []storedCopy, err error) {
	in := uvarint.Reader{Rest: src}
	r.Order, r.WonSum = in.Number(), in.Number()
	for range in.Length() {
		copies = append(copies, storedCopy(in.Number()))
	}
	r.Blocks = make([]blockKey, in.Length())
	var last uint64
	for i := range r.Blocks {
		r.Blocks[i] = keyOf(ids.Fill(in.Number()), last+in.Number())
		last = r.Blocks[i].block()
	}
	r.IDs = make([]ids.Set, in.Length())
	if in.Bad {
		return copies, errBadSegRecord
	}
	src = in.Rest
	for i := 0; i < len(r.IDs) && err == nil; i++ {
		r.IDs[i], src, err = ids.Decode(src)
	}
	if err == nil && len(src) > 0 {
		err = decodeRecord(src, formatVersion, &r.segRareFields) // no version has dropped one of these fields
	}
	return copies, err
}
