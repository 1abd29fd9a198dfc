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
// and zeros may follow the checksum:
//
//	file: "KQ" | version u8 | body's length | body | CRC-32C of the body, u32 little endian
//	body: store's index | count | list ...
//	list: page's name | count | (segment's name | segment's bytes) ...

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
	return binary.LittleEndian.AppendUint32(uvarint.AppendBytes([]byte(header), body), crc32.Checksum(body, castagnoli))
}

// Decode reads the file of the store with this index.
func Decode(file []byte, store int) (Lists, error) {
	rest, known := bytes.CutPrefix(file, []byte(header))
	in := uvarint.Reader{Rest: rest}
	body, sum := in.Bytes(), in.Take(crc32.Size)
	if !known || in.Bad || binary.LittleEndian.Uint32(sum) != crc32.Checksum(body, castagnoli) {
		return Lists{}, errUnreadable
	}
	var l Lists
	in = uvarint.Reader{Rest: body}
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
	return Lists{byPage: l.byPage}, nil
}
