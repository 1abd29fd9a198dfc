// Package packed shrinks an event for the buffer, without loss and at gigabytes a
// second. It drops what all fragments repeat, and gives each field of a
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

// ErrMalformed means that the bytes are not what Append makes.
var ErrMalformed = errors.New("malformed packed event")

// Append appends an event's packed form, which is never longer than the event. If data is
// not a row of fragments with one ID, time and run, it reports false and appends nothing.
func Append(dst, data []byte) (_ []byte, ok bool) {
	start := len(dst)
	if len(data) > event.MaxEventBytes {
		return dst, false
	}
	// A fragment saves at least 16 bytes, which pays for the head and the slack from the second on.
	out := slices.Grow(dst, len(data)+headBytes+slackBytes)[:start+len(data)+headBytes+slackBytes]
	le.PutUint32(out[start:], uint32(len(data)))
	identity, at, board := (*[identityBytes]byte)(out[start+4:]), start+headBytes, uint16(0)
	for rest := data; len(rest) > 0; {
		if len(rest) < event.MinFragmentBytes || rest[0] != event.Magic || rest[1] != event.Version {
			return dst, false
		}
		n := uint64(le.Uint32(rest[4:]))
		if n%8 != 0 || n < event.MinFragmentBytes || n > uint64(min(len(rest), event.MaxFragmentBytes)) {
			return dst, false
		}
		words, tail := rest[event.HeadBytes:n-event.TailBytes], rest[n-event.TailBytes:n]
		if len(rest) == len(data) {
			*identity = [identityBytes]byte(tail)
		} else if *identity != [identityBytes]byte(tail) {
			return dst, false
		}
		at += binary.PutUvarint(out[at:], uint64(le.Uint16(rest[2:])-board))
		at += binary.PutUvarint(out[at:], uint64(len(words)/8))
		le.PutUint32(out[at:], le.Uint32(tail[identityBytes:]))
		at += 4 + packWords(out[at+4:], words)
		board, rest = le.Uint16(rest[2:]), rest[n:]
	}
	if at+slackBytes-start > len(data) {
		return dst, false
	}
	clear(out[at:][:slackBytes])
	return out[:at+slackBytes], true
}

// widths is the bits that each field keeps.
type widths struct{ amplitude, time, z, rise uint }

func (w widths) bits() uint { return w.amplitude + w.time + w.z + w.rise }

// valid is false for widths that no packed words have.
func (w widths) valid() bool {
	return w.bits() <= mostBits && w.amplitude <= timeAt && w.time-1 < zAt-timeAt && w.z-1 < phiAt-zAt && w.rise <= 64-phiAt
}

// bytes is the length of some words once they are packed.
func (w widths) bytes(words []byte) int { return (len(words)/8*int(w.bits()) + 7) / 8 }

func below(bit uint) uint64 { return 1<<(bit&63) - 1 }

// surveyPortably returns the bits that are set in any word, with the rise in the place of phi, and those
// that differ from the next higher in any. Here and below, phi is the one before the words, in its place in a hit.
func surveyPortably(words []byte, phi uint64) (plain, edges uint64) {
	for ; len(words) >= 8; words = words[8:] {
		w := le.Uint64(words)
		plain, edges, phi = plain|(w-phi), edges|(w^w>>1), w&^below(phiAt)
	}
	return plain, edges
}

// measure finds the widths of some words. A signed field needs one bit above its highest edge.
func measure(words []byte, phi uint64) widths {
	plain, edges := survey(words, phi)
	length := func(set uint64, from, to uint) uint { return uint(bits.Len64(set >> from & below(to-from))) }
	return widths{length(plain, 0, timeAt), length(edges, timeAt, zAt-1) + 1, length(edges, zAt, phiAt-1) + 1, length(plain, phiAt, 64)}
}

// packWords writes a fragment from its first phi on, and returns the length of that.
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
	start, size, identity := len(dst), int(le.Uint32(in)), [identityBytes]byte(in[4:])
	all := slices.Grow(dst, size)[:start+size]
	out, board := all[start:], uint16(0)
	for in = in[headBytes:]; len(out) > 0; {
		step, stepBytes := binary.Uvarint(in)
		count, countBytes := binary.Uvarint(in[max(stepBytes, 0):])
		if stepBytes <= 0 || countBytes <= 0 || count > event.MaxPayloadBytes/8 {
			return dst, ErrMalformed
		}
		n := event.MinFragmentBytes + 8*int(count)
		if in, board = in[stepBytes+countBytes:], board+uint16(step); n > len(out) || len(in) < fixedBytes+slackBytes {
			return dst, ErrMalformed
		}
		le.PutUint64(out, event.Magic|event.Version<<8|uint64(board)<<16|uint64(n)<<32)
		*(*[identityBytes]byte)(out[n-event.TailBytes:]) = identity
		le.PutUint32(out[n-4:], le.Uint32(in))
		used, ok := unpackWords(out[event.HeadBytes:n-event.TailBytes], in[4:])
		if !ok {
			return dst, ErrMalformed
		}
		in, out = in[4+used:], out[n:]
	}
	if len(in) != slackBytes {
		return dst, ErrMalformed
	}
	return all, nil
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
