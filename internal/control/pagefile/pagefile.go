// Package pagefile has the formats in which the ledger keeps a long backlog out of its memory.
//
// A page holds the ledger's records of a few thousand segments that wait for stage two. It is a file on the stores, and
// never changes. The ledger itself keeps only a Summary of each page.
//
// A page is compressed with gzip, whose checksum covers it. Every number is a uvarint:
//
//	page:  "KP" | version u8 | count | entry ...
//	entry: segment's name | segment's bytes | record's length | record
package pagefile

import (
	"bytes"
	"compress/gzip"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"

	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/format/uvarint"
)

const (
	magic   = "KP"
	version = 1
)

var errMalformed = errors.New("it is not a page of the backlog")

// Entry is one buffer segment in a page.
type Entry struct {
	ID     segment.ID
	Record []byte // the ledger's record of the segment, which this package does not read
}

// Encode makes a page.
func Encode(entries []Entry) []byte {
	text := binary.AppendUvarint(append([]byte(magic), version), uint64(len(entries)))
	for _, e := range entries {
		text = binary.AppendUvarint(binary.AppendUvarint(text, e.ID.Name), uint64(e.ID.Bytes))
		text = uvarint.AppendBytes(text, e.Record)
	}
	var page bytes.Buffer
	zip, _ := gzip.NewWriterLevel(&page, gzip.BestSpeed) // the level is valid, and a Buffer takes every write
	_, _ = zip.Write(text)
	_ = zip.Close()
	return page.Bytes()
}

// Decode reads a page.
func Decode(page []byte) ([]Entry, error) {
	zip, err := gzip.NewReader(bytes.NewReader(page))
	if err != nil {
		return nil, err
	}
	text, err := io.ReadAll(zip)
	switch {
	case err != nil:
		return nil, err
	case len(text) <= len(magic) || !bytes.HasPrefix(text, []byte(magic)):
		return nil, errMalformed
	case text[len(magic)] != version:
		return nil, fmt.Errorf("it has format version %d, and this program reads %d", text[len(magic)], version)
	}
	in := uvarint.Reader{Rest: text[len(magic)+1:]}
	entries := make([]Entry, in.Length())
	for i := range entries {
		entries[i].ID = segment.ID{Kind: segment.Buffer, Name: in.Number(), Bytes: int64(in.UpTo(math.MaxInt64))}
		entries[i].Record = in.Bytes()
	}
	if in.Bad || len(in.Rest) > 0 {
		return nil, errMalformed
	}
	return entries, nil
}
