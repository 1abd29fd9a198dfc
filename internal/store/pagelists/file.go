package pagelists

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"maps"
	"math"
	"slices"

	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/format/uvarint"
)

// A store saves its lists in one file, so that it can confirm the pages after a restart too. Every number is a uvarint,
// and zeros may follow the last section:
//
//	file:    "KQ" | version u8 | section of lists | section of records, if there are any
//	section: body's length | body | CRC-32C of the body, u32 little endian
//	lists:   store's index | count | list ...
//	list:    page's name | count | (segment's name | segment's bytes) ...
//	records: (page's name | length | (record's length | record) ...) ...
//
// A program of site version 1 reads only the first section.

const header = "KQ\x01"

var (
	castagnoli    = crc32.MakeTable(crc32.Castagnoli)
	errUnreadable = errors.New("the file is damaged, or was written by another store or a newer Kestrel")
)

// Encode returns the file for the store with this index.
func (l *Lists) Encode(store int) []byte {
	var body []byte
	pair := func(a, b uint64) { body = binary.AppendUvarint(binary.AppendUvarint(body, a), b) }
	pair(uint64(store), uint64(len(l.byPage)))
	for _, page := range slices.Sorted(maps.Keys(l.byPage)) {
		pair(page, uint64(len(l.byPage[page])))
		for _, id := range l.byPage[page] {
			pair(id.Name, uint64(id.Bytes))
		}
	}
	file := appendSection([]byte(header), body)
	if len(l.records) == 0 {
		return file
	}
	body = body[:0]
	for _, page := range slices.Sorted(maps.Keys(l.records)) {
		body = uvarint.AppendBytes(binary.AppendUvarint(body, page), l.records[page])
	}
	return appendSection(file, body)
}

func appendSection(file, body []byte) []byte {
	return binary.LittleEndian.AppendUint32(uvarint.AppendBytes(file, body), crc32.Checksum(body, castagnoli))
}

// readSection returns a reader of the next section's body. It is Bad if the section is damaged.
func readSection(file *uvarint.Reader) uvarint.Reader {
	body, sum := file.Bytes(), file.Take(crc32.Size)
	if file.Bad || binary.LittleEndian.Uint32(sum) != crc32.Checksum(body, castagnoli) {
		return uvarint.Reader{Bad: true}
	}
	return uvarint.Reader{Rest: body}
}

// Decode reads the file of the store with this index.
func Decode(file []byte, store int) (Lists, error) {
	rest, known := bytes.CutPrefix(file, []byte(header))
	sections := uvarint.Reader{Rest: rest}
	in := readSection(&sections)
	if !known || in.Bad {
		return Lists{}, errUnreadable
	}
	var l Lists
	owner := in.Number()
	for range in.Length() {
		page, list := in.Number(), make([]segment.ID, in.Length())
		for i := range list {
			list[i] = segment.ID{Kind: segment.Buffer, Name: in.Number(), Bytes: int64(in.UpTo(math.MaxInt64))}
		}
		l.put(page, list)
	}
	if in.Bad || owner != uint64(store) {
		return Lists{}, errUnreadable
	}
	// If the records are missing or damaged, the lists still hold, and the ledger is asked for the records.
	for in = readSection(&sections); len(in.Rest) > 0 && !in.Bad; {
		l.putRecords(in.Number(), slices.Clone(in.Bytes()))
	}
	return Lists{byPage: l.byPage, records: l.records}, nil
}
