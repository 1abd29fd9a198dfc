// Package releasestore keeps releases of physics code on the stores, and gets copies of them to the machines that run them.
//
// The bytes of a release's files are cut into *pieces*, and each piece is a segment whose name comes from the hash of
// its bytes. So a model that two releases share is stored once, and a large release is spread over many stores, all of
// which serve the farm at the same time. An *index* lists the pieces, and an *anchor* points to the index. The anchor's
// ID follows from the release's hash alone, so a node can find a release while control is down.
// docs/formats/release.md has the layout of all three.
//
// [Put] stores a release. A [Cache] keeps verified copies in a local folder, and gets them from an [Origin], which is
// either a site's stores or a tar file.
//
// The package's invariant is that a Cache hands out a copy only after it has checked every byte against the release's hash.
package releasestore

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"

	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/selection/release"
)

const (
	// maxPieceBytes is the size of the pieces of a large file.
	maxPieceBytes = 4 << 20
	// ownPiecesFrom is the size from which a file shares no piece with another. Its pieces are then the same in every
	// release that has the file. Smaller files are packed together, since each segment costs a sync and a record.
	ownPiecesFrom = 64 << 10
	// recordBytes is the size of the records in a piece's segment. Two damaged copies are mended record by record.
	recordBytes = 256 << 10

	indexMagic, anchorMagic = "kestrel release index 1\n", "kestrel release anchor 1\n"
)

// reference identifies the bytes of a piece or an index, and the segment that holds them.
type reference struct {
	Sum          [sha256.Size]byte
	Bytes        int64
	SegmentBytes int64
}

var referenceBytes = binary.Size(reference{})

func referenceTo(data []byte) reference {
	return reference{sha256.Sum256(data), int64(len(data)), sealedBytes(data)}
}

func (r reference) segment() segment.ID { return segmentID(r.Sum, r.SegmentBytes) }

func segmentID(sum [sha256.Size]byte, bytes int64) segment.ID {
	return segment.ID{Kind: segment.Release, Name: binary.BigEndian.Uint64(sum[:]), Bytes: bytes}
}

// asParcel puts data in the form that segments hold. Its records take the place of events, and the sheet is empty.
func asParcel(data []byte) *parcel.Parcel {
	p := &parcel.Parcel{}
	for record := range slices.Chunk(data, recordBytes) {
		p.Events = append(p.Events, parcel.Stored{ID: uint64(len(p.Events)), Data: record})
	}
	return p
}

// sealedBytes returns the length of the file in which a store would keep data.
func sealedBytes(data []byte) int64 {
	builder := segment.NewBuilder(segment.Release, 0)
	if _, err := builder.Feed(segment.AppendParcel(nil, asParcel(data))); err != nil {
		panic(err) // the records have just been made
	}
	return builder.ID().Bytes
}

// AnchorID returns the ID of a release's anchor. All anchors have the same length.
func AnchorID(hash release.Hash) segment.ID {
	return segmentID(sha256.Sum256([]byte(anchorMagic+string(hash))), sealedBytes(encodeAnchor(reference{})))
}

func encodeAnchor(index reference) []byte { return appendBinary([]byte(anchorMagic), index) }

func decodeAnchor(data []byte) (index reference, err error) {
	if data, err = afterMagic(data, anchorMagic); err == nil {
		_, err = binary.Decode(data, binary.LittleEndian, &index)
	}
	return index, err
}

// index says how to put a release together. The pieces, one after another, have the same bytes as the files do.
type index struct {
	pieces   []reference
	contents release.Contents
}

func (x index) encode() []byte {
	return append(appendBinary(appendBinary([]byte(indexMagic), uint32(len(x.pieces))), x.pieces), x.contents.Encode()...)
}

var errMalformedIndex = errors.New("the release's index is malformed")

// decodeIndex reads the index of the release that has the given hash.
func decodeIndex(data []byte, hash release.Hash) (x index, err error) {
	if data, err = afterMagic(data, indexMagic); err != nil {
		return x, err
	}
	var count uint32
	used, err := binary.Decode(data, binary.LittleEndian, &count)
	if data = data[used:]; err != nil || int(count) > len(data)/referenceBytes {
		return x, errMalformedIndex
	}
	x.pieces = make([]reference, count)
	if used, err = binary.Decode(data, binary.LittleEndian, x.pieces); err != nil {
		return x, errMalformedIndex
	}
	if x.contents, err = release.Decode(data[used:], hash); err != nil {
		return x, err
	}
	left := TotalBytes(x.contents)
	for _, piece := range x.pieces {
		if left -= piece.Bytes; piece.Bytes <= 0 || left < 0 {
			return x, errMalformedIndex
		}
	}
	if left > 0 {
		return x, errMalformedIndex
	}
	return x, nil
}

// TotalBytes is the size of all a release's files together.
func TotalBytes(contents release.Contents) (total int64) {
	for _, f := range contents {
		total += f.Bytes
	}
	return total
}

func appendBinary(dst []byte, value any) []byte {
	dst, err := binary.Append(dst, binary.LittleEndian, value)
	if err != nil {
		panic(err) // only values of a fixed size are passed
	}
	return dst
}

func afterMagic(data []byte, magic string) ([]byte, error) {
	if !strings.HasPrefix(string(data), magic) {
		return nil, fmt.Errorf("a segment of the release begins with %.40q, and this version of Kestrel reads only %q", data, magic)
	}
	return data[len(magic):], nil
}

// cut chooses the lengths of a release's pieces.
func cut(contents release.Contents) (lengths []int64) {
	packing := false // the last piece has small files, and may take more
	for _, f := range contents {
		switch {
		case f.Bytes == 0:
		case f.Bytes >= ownPiecesFrom:
			for left := f.Bytes; left > 0; left -= maxPieceBytes {
				lengths, packing = append(lengths, min(left, maxPieceBytes)), false
			}
		case packing && lengths[len(lengths)-1]+f.Bytes <= maxPieceBytes:
			lengths[len(lengths)-1] += f.Bytes
		default:
			lengths, packing = append(lengths, f.Bytes), true
		}
	}
	return lengths
}

// extent is a stretch of one file.
type extent struct {
	file          release.File
	offset, bytes int64
}

// extentsOf lists, for each piece, the stretches of files that it consists of. The lengths must add up to TotalBytes.
func extentsOf(contents release.Contents, lengths []int64) [][]extent {
	extents := make([][]extent, len(lengths))
	var offset int64
	for i, left := range lengths {
		for left > 0 {
			if offset == contents[0].Bytes {
				contents, offset = contents[1:], 0
				continue
			}
			bytes := min(left, contents[0].Bytes-offset)
			extents[i] = append(extents[i], extent{contents[0], offset, bytes})
			offset, left = offset+bytes, left-bytes
		}
	}
	return extents
}
