package tracker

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

	"valmont.example/kestrel/internal/control/ledger/persist"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/uvarint"
)

var errBadSegRecord = errors.New("it is not a segment's record")

// StoredCopy is a store's index, doubled, with whether its copy is damaged in the last bit.
type StoredCopy uint64

func (c StoredCopy) Index() int { return int(c >> 1) }

func (c StoredCopy) Damaged() bool { return c&1 == 1 }

func (s *Segment) AppendRecord(dst []byte) []byte { return s.AppendAs(dst, &s.Record) }

// AppendAs appends a record, with this segment's copies.
func (s *Segment) AppendAs(dst []byte, r *Record) []byte {
	copies := make([]StoredCopy, 0, 4)
	for _, c := range s.Copies {
		stored := StoredCopy(c.Store.Node.Index) << 1
		if c.Damaged {
			stored++
		}
		copies = append(copies, stored)
	}
	return r.Append(dst, copies)
}

func (r *Record) Append(dst []byte, copies []StoredCopy) []byte {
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
		number(uint64(k.Fill()))
		number(k.Block() - last)
		last = k.Block()
	}
	number(uint64(len(r.IDs)))
	for _, set := range r.IDs {
		dst = set.Append(dst)
	}
	if len(r.Lost) > 0 || len(r.Crashes) > 0 || r.Gone || r.Salvage != nil || len(r.Deferred) > 0 || r.Kept != nil || r.Split != nil {
		dst = append(dst, persist.MustJSON(r.segRareFields)...)
	}
	return dst
}

// Decode reads what append wrote, and appends the copies to a list.
func (r *Record) Decode(src []byte, copies []StoredCopy) (_ []StoredCopy, err error) {
	in := uvarint.Reader{Rest: src}
	r.Order, r.WonSum = in.Number(), in.Number()
	for range in.Length() {
		copies = append(copies, StoredCopy(in.Number()))
	}
	r.Blocks = make([]persist.BlockKey, in.Length())
	var last uint64
	for i := range r.Blocks {
		r.Blocks[i] = persist.KeyOf(ids.Fill(in.Number()), last+in.Number())
		last = r.Blocks[i].Block()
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
		err = persist.DecodeRecord(src, persist.FormatVersion, &r.segRareFields) // no version has dropped one of these fields
	}
	return copies, err
}
