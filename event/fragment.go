// Package event defines the fragment, which is what one board records of one
// collision, and the event, a view of one verified fragment from each board.
//
// A fragment is little endian, a multiple of 8 bytes long and at most as large as an event:
//
//	head     | 0x4B u8 | version u8 | board u16 | length of the whole fragment u32 |
//	payload  | length-32 bytes                                                     |
//	tail     | event ID u64 | beam time in ns u64 | run u32 | CRC-32C u32          |
//
// The CRC covers every byte before it. What changes from event to event comes
// last, so that a source can continue a CRC that it computed earlier.
package event

import (
	"encoding/binary"
	"hash/crc32"
)

// The fixed parts and limits of a fragment.
const (
	Magic            = 0x4B
	Version          = 1
	HeadBytes        = 8
	TailBytes        = 24
	MinFragmentBytes = HeadBytes + TailBytes
	MaxFragmentBytes = MaxEventBytes
	MaxPayloadBytes  = MaxFragmentBytes - MinFragmentBytes
)

var (
	le         = binary.LittleEndian
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
)

// AppendFragment appends a fragment to dst, padding the payload with zeros to
// a multiple of 8 bytes. It panics if the payload exceeds MaxPayloadBytes.
func AppendFragment(dst []byte, board uint16, fill uint32, id uint64, beamNs int64, payload []byte) []byte {
	if len(payload) > MaxPayloadBytes {
		panic("event: payload longer than MaxPayloadBytes")
	}
	var zeros [7]byte
	padding := zeros[:-len(payload)&7]
	start := len(dst)
	dst = le.AppendUint16(append(dst, Magic, Version), board)
	dst = le.AppendUint32(dst, uint32(MinFragmentBytes+len(payload)+len(padding)))
	dst = append(append(dst, payload...), padding...)
	dst = le.AppendUint64(dst, id)
	dst = le.AppendUint64(dst, uint64(beamNs))
	dst = le.AppendUint32(dst, fill)
	return le.AppendUint32(dst, crc32.Checksum(dst[start:], castagnoli))
}

// intact returns the length and board of the fragment at the start of data, or
// length 0 unless it is undamaged and belongs to this fill and event.
func intact(data []byte, fill uint32, id uint64) (length, board int) {
	if len(data) < MinFragmentBytes || data[0] != Magic || data[1] != Version {
		return 0, 0
	}
	n := le.Uint32(data[4:])
	if n%8 != 0 || n < MinFragmentBytes || n > MaxFragmentBytes || int(n) > len(data) {
		return 0, 0
	}
	tail := data[n-TailBytes : n]
	if le.Uint64(tail) != id || le.Uint32(tail[16:]) != fill || le.Uint32(tail[20:]) != crc32.Checksum(data[:n-4], castagnoli) {
		return 0, 0
	}
	return int(n), int(le.Uint16(data[2:]))
}

// fragmentAt is the already verified fragment that starts at data[at].
func fragmentAt(data []byte, at uint32) []byte {
	end := int(at) + int(le.Uint32(data[int(at)+4:]))
	return data[at:end:end]
}
