// Package packed shrinks an event for the buffer, or a readout's records for the network, without
// loss and at gigabytes a second. It drops what all fragments repeat, and gives each field of a
// [detector.Hit] only the bits that its fragment needs. Little endian:
//
//	event:    | unpacked length u32 | event ID u64 | beam time u64 | run u32 | fragment ... | 0 u64 |
//	fragment: | board, less the one before, uvarint | words uvarint | CRC u32 | first phi u24 | widths u24 | words |
//
// The widths are 6 bits each, lowest first: amplitude, time, z, and the rise in phi from the word
// before. A word is those fields' low bits, lowest first, and the last is padded to a byte. Words
// that would need over 56 bits are kept as they are, with all widths 0. Each fragment keeps its
// own CRC, so whoever verifies the event checks this package too.
package packed

import (
	"encoding/binary"
	"errors"
	"math/bits"
	"slices"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/format/ids"
)

const (
	identityBytes     = event.TailBytes - 4
	headBytes         = 4 + identityBytes
	phiAndWidthsBytes = 3 + 3
	fixedBytes        = 4 + phiAndWidthsBytes // of a fragment, between its uvarints and its words
	// slackBytes lets every word be moved by one access of 8 bytes.
	slackBytes = 8
	mostBits   = 56

	// Where a hit's fields begin.
	timeAt, zAt, phiAt = 12, 20, 40
)

var le = binary.LittleEndian

// ErrMalformed means that the bytes are not what this package makes.
var ErrMalformed = errors.New("malformed packed event")

// Append appends an event's packed form, which is never longer than the event. If data is
// not a row of fragments with one ID, time and run, it reports false and appends nothing.
func Append(dst, data []byte) (_ []byte, ok bool) {
	start := len(dst)
	if len(data) < event.MinFragmentBytes || len(data) > event.MaxEventBytes {
		return dst, false
	}
	// A fragment saves at least 16 bytes, which pays for the head and the slack from the second on.
	out := slices.Grow(dst, len(data)+headBytes+slackBytes)[:start+len(data)+headBytes+slackBytes]
	le.PutUint32(out[start:], uint32(len(data)))
	shared := identityAt(data[len(data)-event.TailBytes:])
	n, ok := packFragments(out[start+headBytes:], data, shared)
	end := start + headBytes + n + slackBytes
	if !ok || end-start > len(data) {
		return dst, false
	}
	shared.put(out[start+4:])
	clear(out[end-slackBytes : end])
	return out[:end], true
}

// identity is what all of an event's fragments have at the start of their tails.
type identity struct {
	id, beamNs uint64
	fill       ids.Fill
}

func identityAt(tail []byte) identity {
	return identity{le.Uint64(tail), le.Uint64(tail[8:]), ids.Fill(le.Uint32(tail[16:]))}
}

func (i identity) put(tail []byte) {
	le.PutUint64(tail, i.id)
	le.PutUint64(tail[8:], i.beamNs)
	le.PutUint32(tail[16:], uint32(i.fill))
}

// packFragments writes a row of fragments, which must all have that identity, and returns the length of that.
// It needs as much room as data has, and the slack.
func packFragments(out, data []byte, shared identity) (at int, ok bool) {
	board := uint16(0)
	for rest := data; len(rest) > 0; {
		if len(rest) < event.MinFragmentBytes || rest[0] != event.Magic || rest[1] != event.Version {
			return 0, false
		}
		n := uint64(le.Uint32(rest[4:]))
		if n%8 != 0 || n < event.MinFragmentBytes || n > uint64(min(len(rest), event.MaxFragmentBytes)) {
			return 0, false
		}
		words, tail := rest[event.HeadBytes:n-event.TailBytes], rest[n-event.TailBytes:n]
		if shared != identityAt(tail) {
			return 0, false
		}
		at += binary.PutUvarint(out[at:], uint64(le.Uint16(rest[2:])-board))
		at += binary.PutUvarint(out[at:], uint64(len(words)/8))
		le.PutUint32(out[at:], le.Uint32(tail[identityBytes:]))
		at += 4 + packWords(out[at+4:], words)
		board, rest = le.Uint16(rest[2:]), rest[n:]
	}
	return at, true
}

// widths is the bits that each field keeps.
type widths struct{ amplitude, time, z, rise uint }

func (w widths) bits() uint { return w.amplitude + w.time + w.z + w.rise }

// valid reports whether packing could have produced these widths.
func (w widths) valid() bool {
	return w.bits() <= mostBits && w.amplitude <= timeAt && w.time-1 < zAt-timeAt && w.z-1 < phiAt-zAt && w.rise <= 64-phiAt
}

// bytes is the length of some words once they are packed.
func (w widths) bytes(words []byte) int { return (len(words)/8*int(w.bits()) + 7) / 8 }

func below(bit uint) uint64 { return 1<<(bit&63) - 1 }

// surveyPortably returns two masks. plain has the bits that are set in any word, after the word's phi is replaced by
// its rise from the previous word. edges has the bits that differ from the next higher bit in any word. Here and below,
// the argument phi is the phi that precedes the first word, shifted to its position in a hit.
func surveyPortably(words []byte, phi uint64) (plain, edges uint64) {
	for ; len(words) >= 8; words = words[8:] {
		w := le.Uint64(words)
		plain, edges, phi = plain|(w-phi), edges|(w^w>>1), w&^below(phiAt)
	}
	return plain, edges
}

// measure finds the field widths that the words need. A signed field needs one bit above its highest edge.
func measure(words []byte, phi uint64) widths {
	plain, edges := survey(words, phi)
	length := func(set uint64, from, to uint) uint { return uint(bits.Len64(set >> from & below(to-from))) }
	return widths{length(plain, 0, timeAt), length(edges, timeAt, zAt-1) + 1, length(edges, zAt, phiAt-1) + 1, length(plain, phiAt, 64)}
}

// packWords writes a fragment's first phi, widths and words, and returns the number of bytes written.
func packWords(out, words []byte) int {
	var phi uint64
	if len(words) > 0 {
		phi = le.Uint64(words) &^ below(phiAt)
	}
	w := measure(words, phi)
	if !w.valid() {
		le.PutUint64(out, 0)
		return phiAndWidthsBytes + copy(out[phiAndWidthsBytes:], words)
	}
	le.PutUint64(out, phi>>phiAt|uint64(w.amplitude|w.time<<6|w.z<<12|w.rise<<18)<<24)
	squeeze(out[phiAndWidthsBytes:], words, phi, w)
	return phiAndWidthsBytes + w.bytes(words)
}

func squeezePortably(out, words []byte, phi uint64, w widths) {
	timeTo, zTo, riseTo, size := w.amplitude, w.amplitude+w.time, w.amplitude+w.time+w.z, w.bits()
	amplitudeMask, timeMask, zMask := below(timeTo), below(zTo)&^below(timeTo), below(riseTo)&^below(zTo)
	phi >>= phiAt
	var pending uint64
	var bit uint
	for ; len(words) >= 8; words = words[8:] {
		hit := le.Uint64(words)
		small := hit&amplitudeMask | hit>>((timeAt-timeTo)&63)&timeMask | hit>>((zAt-zTo)&63)&zMask | (hit>>phiAt-phi)&below(w.rise)<<(riseTo&63)
		pending |= small << (bit & 7)
		le.PutUint64(out[bit/8:], pending)
		pending >>= (bit&7 + size) & 56
		phi, bit = hit>>phiAt, bit+size
	}
}

// Unpack appends to dst the event that Append was given.
func Unpack(dst, in []byte) ([]byte, error) {
	if len(in) < headBytes+slackBytes || le.Uint32(in) > event.MaxEventBytes {
		return dst, ErrMalformed
	}
	start, size := len(dst), int(le.Uint32(in))
	all := slices.Grow(dst, size)[:start+size]
	if rest, ok := unpackFragments(all[start:], in[headBytes:], identityAt(in[4:])); !ok || len(rest) != slackBytes {
		return dst, ErrMalformed
	}
	return all, nil
}

// unpackFragments undoes packFragments until out is full, and returns what is left of in.
func unpackFragments(out, in []byte, shared identity) (rest []byte, ok bool) {
	for board := uint16(0); len(out) > 0; {
		step, stepBytes := binary.Uvarint(in)
		count, countBytes := binary.Uvarint(in[max(stepBytes, 0):])
		if stepBytes <= 0 || countBytes <= 0 || count > event.MaxPayloadBytes/8 {
			return nil, false
		}
		n := event.MinFragmentBytes + 8*int(count)
		if in, board = in[stepBytes+countBytes:], board+uint16(step); n > len(out) || len(in) < fixedBytes+slackBytes {
			return nil, false
		}
		le.PutUint64(out, event.Magic|event.Version<<8|uint64(board)<<16|uint64(n)<<32)
		shared.put(out[n-event.TailBytes:])
		le.PutUint32(out[n-4:], le.Uint32(in))
		used, ok := unpackWords(out[event.HeadBytes:n-event.TailBytes], in[4:])
		if !ok {
			return nil, false
		}
		in, out = in[4+used:], out[n:]
	}
	return in, true
}

// unpackWords undoes packWords.
func unpackWords(words, in []byte) (used int, ok bool) {
	head := le.Uint64(in)
	width := func(i int) uint { return uint(head >> (24 + 6*i) & 63) }
	w := widths{width(0), width(1), width(2), width(3)}
	if in = in[phiAndWidthsBytes:]; w.bits() == 0 {
		return phiAndWidthsBytes + copy(words, in), len(words)+slackBytes <= len(in)
	}
	if used = w.bytes(words); !w.valid() || used+slackBytes > len(in) {
		return 0, false
	}
	expand(words, in, head<<phiAt, w)
	return phiAndWidthsBytes + used, true
}

func expandPortably(words, in []byte, phi uint64, w widths) {
	timeTo, zTo, riseTo, size := w.amplitude, w.amplitude+w.time, w.amplitude+w.time+w.z, w.bits()
	amplitudeMask, riseMask := below(timeTo), below(w.rise)
	for bit := uint(0); len(words) >= 8; words, bit = words[8:], bit+size {
		small := le.Uint64(in[bit/8:]) >> (bit & 7)
		time := int64(small<<((64-zTo)&63)) >> ((64 - w.time) & 63)
		z := int64(small<<((64-riseTo)&63)) >> ((64 - w.z) & 63)
		phi += small >> (riseTo & 63) & riseMask << phiAt
		le.PutUint64(words, phi|uint64(z)&below(phiAt-zAt)<<zAt|uint64(uint8(time))<<timeAt|small&amplitudeMask)
	}
}
