package mirror

// A mirror is a run of frames, each padded with zeros to a multiple of 4096 bytes, so
// that a torn write harms no earlier one. Numbers are little endian.
//
//	frame:  "KM" | version u8 | 0 u8 | length u32 | era u64 | seq u64 | term u64 | run u32 | change ... | CRC-32C u32
//	change: key length uvarint | key | 0 to delete, or 1 + value length, uvarint | value
//
// A frame's position is that of the records once the frame is applied. It is zero in the frames of the snapshot,
// because the snapshot is taken while commits go on, and is consistent only once those commits have followed it.

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/uvarint"
	"valmont.example/kestrel/internal/proto/mirrorwire"
)

const (
	magic     = "KM"
	version   = 1
	headBytes = 36
	pageBytes = 4096
)

var (
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
	le         = binary.LittleEndian
)

func padded(n int) int { return (n + pageBytes - 1) / pageBytes * pageBytes }

// appendChange adds a record, or if value is nil its deletion.
func appendChange(dst []byte, key string, value []byte) []byte {
	dst = uvarint.AppendBytes(dst, key)
	if value == nil {
		return append(dst, 0)
	}
	return append(binary.AppendUvarint(dst, uint64(len(value))+1), value...)
}

func newFrame(at mirrorwire.Position, changes []byte) []byte {
	frame := append(make([]byte, 0, headBytes+len(changes)+crc32.Size), magic...)
	frame = le.AppendUint32(append(frame, version, 0), uint32(len(changes)))
	frame = le.AppendUint64(le.AppendUint64(le.AppendUint64(frame, uint64(at.Era)), at.Seq), at.Term)
	frame = append(le.AppendUint32(frame, uint32(at.Run)), changes...)
	return le.AppendUint32(frame, crc32.Checksum(frame, castagnoli))
}

func positionOf(frame []byte) mirrorwire.Position {
	return mirrorwire.Position{Era: int64(le.Uint64(frame[8:])), Seq: le.Uint64(frame[16:]), Term: le.Uint64(frame[24:]), Run: ids.Run(le.Uint32(frame[32:]))}
}

// Reader replays a mirror up to its end, or its first torn or damaged frame. It takes frames of any size, since earlier
// releases cut snapshots by their number of records.
type Reader struct {
	Records map[string][]byte   // nil to find only the position
	At      mirrorwire.Position // zero while the records are not whole
	Bytes   int64               // taken so far
	Err     error               // why no more frames can be read

	rest []byte
}

// Take replays the next bytes of the mirror.
func (r *Reader) Take(piece []byte) {
	if r.Bytes += int64(len(piece)); r.Err != nil {
		return
	}
	r.rest = append(r.rest, piece...)
	for r.Err == nil && len(r.rest) >= headBytes {
		end := headBytes + int(le.Uint32(r.rest[4:]))
		switch {
		case string(r.rest[:len(magic)]) != magic:
			r.Err = fmt.Errorf("no frame follows commit %d", r.At.Seq)
		case len(r.rest) < padded(end+crc32.Size):
			return
		case crc32.Checksum(r.rest[:end], castagnoli) != le.Uint32(r.rest[end:]):
			r.Err = fmt.Errorf("the frame after commit %d has a wrong checksum", r.At.Seq)
		case r.rest[len(magic)] != version:
			r.Err = fmt.Errorf("a frame has format version %d, and this program reads %d", r.rest[len(magic)], version)
		default:
			r.apply(r.rest[:end])
			r.rest = r.rest[padded(end+crc32.Size):]
		}
	}
}

func (r *Reader) apply(frame []byte) {
	r.At = positionOf(frame)
	for in := (uvarint.Reader{Rest: frame[headBytes:]}); r.Records != nil && len(in.Rest) > 0; {
		key := string(in.Bytes())
		if length := in.Number(); length == 0 {
			delete(r.Records, key)
		} else {
			r.Records[key] = append([]byte{}, in.Take(length-1)...)
		}
		if in.Bad {
			r.At, r.Err = mirrorwire.Position{}, fmt.Errorf("the frame of commit %d is malformed", r.At.Seq)
			return
		}
	}
}
