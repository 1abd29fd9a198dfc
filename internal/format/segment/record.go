package segment

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"math"

	"valmont.example/kestrel/internal/format/packed"
	"valmont.example/kestrel/internal/format/parcel"
)

// A sealed segment, little endian:
//
//	header | parcel ... | sheets record | index record | trailer record
//
//	header: "KSEG" | version u8 | kind u8 | 0 u16 | name u64 | epoch u32 | CRC-32C u32
//	parcel: event record ... | sheet record, which commits them
//	record: type u8 | 0 u24 | length u32 | value u64 | payload CRC-32C u32 | head check u32 | payload
//
// The head check is the CRC-32C of the 20 bytes before it. In a file it is
// XORed with a stamp made from the segment's name and the record's offset, so
// that a misplaced block, or event data that looks like a record, does not
// pass. A writer sends records unstamped, and so can send one buffer to any
// number of segments.
const (
	magic = "KSEG"
	// Version 2 adds packed records, which only buffer segments have. The other kinds stay at 1.
	// Version 3 differs from 2 only in that its epoch is not 0. It is read, and never written; the epoch is ignored.
	version = 3

	// HeaderBytes is the offset of the first record.
	HeaderBytes = 24
	// HeadBytes is the length of a record without its payload.
	HeadBytes = 24
	// MaxPayloadBytes bounds the record of an event or a sheet. In a segment without summaries, it also bounds the sheets
	// record and the index together.
	MaxPayloadBytes = 256 << 20
	// maxTailBytes bounds each of those two in a segment with summaries. The trailer has 32 bits for their lengths.
	maxTailBytes = math.MaxUint32
	// MaxSummaries is the most summaries that a block's archive is sure to have room for. Each adds up to five bytes to
	// the index, and about as many to the sheets.
	MaxSummaries = 800_000_000

	checkAt = HeadBytes - crc32.Size
	epochAt = 16
)

type recordType uint8

const (
	eventRecord   recordType = 1 + iota // value: the event's ID
	sheetRecord                         // value: the bytes of this parcel's event records
	sheetsRecord                        // every sheet again, so that one read gets them all
	indexRecord                         // the ID and length of every event
	trailerRecord                       // value: the lengths of the sheets and index payloads, u32 each
	packedRecord                        // an event record whose payload is packed
	summaryRecord                       // an event record whose payload is a summary's length u32, the summary, and then any fragments

	lastRecord = summaryRecord
)

func (t recordType) isEvent() bool {
	return t == eventRecord || t == packedRecord || t == summaryRecord
}

// ErrDamaged means that bytes failed a checksum, or are not what the format allows.
var ErrDamaged = errors.New("damaged segment")

var (
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
	le         = binary.LittleEndian
)

func checksum(b []byte) uint32 { return crc32.Checksum(b, castagnoli) }

type head struct {
	typ    recordType
	length int
	value  uint64
	sum    uint32
}

func (h head) recordBytes() int { return HeadBytes + h.length }

// stamp ties a record to its place.
func stamp(name uint64, offset int64) uint32 {
	return uint32((name + uint64(offset)) * 0x9E3779B97F4A7C15 >> 32)
}

// toggle puts a stamp on the record that b begins with, or takes it off.
func toggle(b []byte, stamp uint32) { le.PutUint32(b[checkAt:], le.Uint32(b[checkAt:])^stamp) }

// parseHead reads the head that b begins with, if it is intact and bears the stamp.
func parseHead(b []byte, stamp uint32) (h head, ok bool) {
	if len(b) < HeadBytes {
		return head{}, false
	}
	typ, length := le.Uint32(b), le.Uint32(b[4:])
	if typ < uint32(eventRecord) || typ > uint32(lastRecord) || length > MaxPayloadBytes && typ != uint32(sheetsRecord) && typ != uint32(indexRecord) ||
		checksum(b[:checkAt])^stamp != le.Uint32(b[checkAt:]) {
		return head{}, false
	}
	return head{recordType(typ), int(length), le.Uint64(b[8:]), le.Uint32(b[16:])}, true
}

// intact reports whether b is exactly one undamaged record.
func intact(b []byte, stamp uint32) bool {
	h, ok := parseHead(b, stamp)
	return ok && h.recordBytes() == len(b) && h.sum == checksum(b[HeadBytes:])
}

// finishRecord fills in the head of a record whose payload is in place.
func finishRecord(record []byte, typ recordType, value uint64) {
	le.PutUint32(record, uint32(typ))
	le.PutUint32(record[4:], uint32(len(record)-HeadBytes))
	le.PutUint64(record[8:], value)
	le.PutUint32(record[16:], checksum(record[HeadBytes:]))
	le.PutUint32(record[checkAt:], checksum(record[:checkAt]))
}

var blankHead [HeadBytes]byte

func appendRecord(dst []byte, typ recordType, value uint64, payload []byte) []byte {
	start := len(dst)
	dst = append(append(dst, blankHead[:]...), payload...)
	finishRecord(dst[start:], typ, value)
	return dst
}

// EventBytes is the length of p's event records, which is nearly all of what AppendParcel adds.
func EventBytes(p *parcel.Parcel) int {
	n := len(p.Events) * HeadBytes
	for i := range p.Events {
		if n += p.Events[i].Bytes(); len(p.Events[i].Summary) > 0 {
			n += summaryLengthBytes
		}
	}
	return n
}

// AppendParcel adds p's records to dst as a writer sends them.
func AppendParcel(dst []byte, p *parcel.Parcel) []byte { return appendParcel(dst, p, appendEvent) }

// StreamParcel is AppendParcel for a writer that sends as it goes. After each record, pass gets all that is in dst, and
// returns the part that it has not sent.
func StreamParcel(dst []byte, p *parcel.Parcel, pass func([]byte) []byte) []byte {
	for _, e := range p.Events {
		dst = pass(appendEvent(dst, e))
	}
	return pass(appendSheet(dst, &p.Sheet, EventBytes(p)))
}

// AppendPackedParcel is AppendParcel for a buffer segment, with the events packed where they can be.
func AppendPackedParcel(dst []byte, p *parcel.Parcel) []byte {
	return appendParcel(dst, p, appendPacked)
}

const summaryLengthBytes = 4

func appendEvent(dst []byte, e parcel.Stored) []byte {
	if len(e.Summary) == 0 {
		return appendRecord(dst, eventRecord, e.ID, e.Data)
	}
	start := len(dst)
	dst = le.AppendUint32(append(dst, blankHead[:]...), uint32(len(e.Summary)))
	dst = append(append(dst, e.Summary...), e.Data...)
	finishRecord(dst[start:], summaryRecord, e.ID)
	return dst
}

// splitSummary divides the payload of a summary record.
func splitSummary(payload []byte) (summary, fragments []byte, ok bool) {
	if len(payload) < summaryLengthBytes {
		return nil, nil, false
	}
	length, rest := int(le.Uint32(payload)), payload[summaryLengthBytes:]
	if length == 0 || length > len(rest) {
		return nil, nil, false
	}
	return rest[:length:length], rest[length:], true
}

func appendPacked(dst []byte, e parcel.Stored) []byte {
	longer, ok := packed.Append(append(dst, blankHead[:]...), e.Data)
	if !ok || len(e.Summary) > 0 {
		return appendEvent(dst, e)
	}
	finishRecord(longer[len(dst):], packedRecord, e.ID)
	return longer
}

func appendParcel(dst []byte, p *parcel.Parcel, add func([]byte, parcel.Stored) []byte) []byte {
	start := len(dst)
	for _, e := range p.Events {
		dst = add(dst, e)
	}
	return appendSheet(dst, &p.Sheet, len(dst)-start)
}

// appendSheet adds the record that commits the event records before it, which have so many bytes.
func appendSheet(dst []byte, s *parcel.Sheet, eventBytes int) []byte {
	start := len(dst)
	dst = s.Append(append(dst, blankHead[:]...))
	finishRecord(dst[start:], sheetRecord, uint64(eventBytes))
	return dst
}

// AppendEnd adds the end mark, a bare trailer by which a writer says that the segment is complete.
func AppendEnd(dst []byte) []byte { return appendRecord(dst, trailerRecord, 0, nil) }

// AppendHeader adds the first bytes of a segment's file.
func AppendHeader(dst []byte, kind Kind, name uint64) []byte {
	if kind == Buffer {
		return appendHeader(dst, 2, kind, name, 0)
	}
	return appendHeader(dst, 1, kind, name, 0)
}

// HasHeader reports whether a file begins with an intact header of this segment.
func HasHeader(file []byte, kind Kind, name uint64) bool {
	if len(file) < HeaderBytes {
		return false
	}
	v, epoch := file[len(magic)], uint32(0)
	if v >= 3 {
		epoch = le.Uint32(file[epochAt:])
	}
	return v <= version && bytes.Equal(file[:HeaderBytes], appendHeader(nil, v, kind, name, epoch))
}

func appendHeader(dst []byte, version byte, kind Kind, name uint64, epoch uint32) []byte {
	start := len(dst)
	dst = append(append(dst, magic...), version, byte(kind), 0, 0)
	dst = le.AppendUint32(le.AppendUint64(dst, name), epoch)
	return le.AppendUint32(dst, checksum(dst[start:]))
}
