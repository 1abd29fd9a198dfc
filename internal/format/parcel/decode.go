package parcel

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"math"

	"valmont.example/kestrel/internal/format/ids"
)

// ErrMalformed means that bytes are not an intact encoded sheet.
var ErrMalformed = errors.New("malformed sheet")

// ErrNewer means that bytes are intact, and in a format that this program does not know.
var ErrNewer = errors.New("only a newer version of Kestrel can read this")

// DecodeSheet reads what Append wrote. The sheet shares no memory with src.
func DecodeSheet(src []byte) (Sheet, error) { return DecodeRange(src, everything) }

var everything = ids.Range{End: math.MaxUint64}

// DecodeRange is DecodeSheet for the verdicts that overlap want, each with its
// whole range. It builds no others, which makes a lookup in a large sheet cheap.
func DecodeRange(src []byte, want ids.Range) (Sheet, error) {
	s, d, err := decodeHeading(src)
	if err != nil {
		return Sheet{}, err
	}
	if want == everything && d.count > 0 {
		s.Verdicts = make([]Verdict, 0, d.count)
	}
	for v := (Verdict{}); d.nextIn(want, &v); {
		s.Verdicts = append(s.Verdicts, v)
	}
	if d.failed = d.failed || d.count > 0 && want == everything; d.err() != nil {
		return Sheet{}, d.err()
	}
	return s, nil
}

// HasSummaries reports whether an encoded sheet has the version that summaries need. It checks nothing else.
func HasSummaries(src []byte) bool { return len(src) > len(magic) && src[len(magic)] >= 5 }

// decodeHeading returns a sheet without its verdicts, and a decoder that stands before them.
func decodeHeading(src []byte) (Sheet, decoder, error) {
	body, err := unwrap(src)
	if err != nil {
		return Sheet{}, decoder{}, err
	}
	d := decoder{src: body, tagBits: tagBits, v4: src[len(magic)] >= 4, v5: src[len(magic)] >= 5}
	if d.v1 = src[len(magic)] == 1; d.v1 {
		d.tagBits = v1TagBits
	}
	flags := d.next(isProvisional | isEarly | hasPrograms | flag(src[len(magic)] >= 3, isCovered) | flag(d.v4, hasBuilder|hasFetchedLast))
	s := Sheet{Provisional: flags&isProvisional != 0, Covered: flags&isCovered != 0, Fill: ids.Fill(d.next(math.MaxUint32)), Block: d.next(math.MaxUint64)}
	s.Setting = Setting{Early: flags&isEarly != 0, Level: int(d.next(math.MaxInt32)), Menu: string(d.bytes(d.next(math.MaxUint8)))}
	if !d.v1 {
		s.Masked = SetOf(d.members()...)
	}
	if flags&hasPrograms != 0 {
		for range d.next(uint64(d.left())) {
			s.Programs = append(s.Programs, string(d.bytes(d.next(uint64(d.left())))))
		}
	}
	if flags&hasBuilder != 0 {
		s.Builder = string(d.bytes(d.next(uint64(d.left()))))
	}
	if flags&hasFetchedLast != 0 {
		s.FetchedLast = SetOf(d.members()...)
	}
	d.count = d.next(uint64(d.left()))
	return s, d, nil
}

// unwrap checks magic, version and checksum, and returns what lies between them.
func unwrap(src []byte) ([]byte, error) {
	end := len(src) - crc32.Size
	switch {
	case end <= len(magic) || string(src[:len(magic)]) != magic:
		return nil, fmt.Errorf("%w: it does not begin with %q", ErrMalformed, magic)
	case crc32.Checksum(src[:end], castagnoli) != binary.LittleEndian.Uint32(src[end:]):
		return nil, fmt.Errorf("%w: wrong checksum", ErrMalformed)
	case src[len(magic)] > version:
		return nil, fmt.Errorf("%w: a sheet has format version %d, and this program reads 1 to %d", ErrNewer, src[len(magic)], version)
	case src[len(magic)] < 1:
		return nil, fmt.Errorf("%w: format version %d, and this program reads 1 to %d", ErrMalformed, src[len(magic)], version)
	}
	return src[len(magic)+1 : end], nil
}

// decoder reads bounded numbers. A bad one reads as zero and sets failed.
type decoder struct {
	src        []byte
	at         int
	failed     bool
	v1, v4, v5 bool // the version is 1; is 4 or later; is 5 or later
	tagBits    int
	kinds      []Verdict // with no range
	end        uint64    // of the last verdict
	count      uint64    // of the verdicts that are still to come
}

// nextIn sets v to the next verdict that overlaps want, if there is one.
func (d *decoder) nextIn(want ids.Range, v *Verdict) bool {
	for d.count > 0 && !d.failed && d.end < want.End {
		d.count -= d.skip(d.count-1, want.First) + 1
		if d.verdict(v); !d.failed && !v.Clip(want).Empty() {
			return true
		}
	}
	return false
}

func (d *decoder) err() error {
	if d.failed || d.count == 0 && d.left() > 0 {
		return fmt.Errorf("%w: bad value before byte %d", ErrMalformed, len(magic)+1+d.at)
	}
	return nil
}

func (d *decoder) left() int { return len(d.src) - d.at }

func (d *decoder) next(limit uint64) uint64 {
	v, n := binary.Uvarint(d.src[d.at:])
	if n <= 0 || v > limit {
		d.failed = true
		return 0
	}
	d.at += n
	return v
}

func (d *decoder) bytes(n uint64) []byte {
	if n > uint64(d.left()) {
		d.failed = true
		return nil
	}
	d.at += int(n)
	return d.src[d.at-int(n) : d.at]
}

// skip passes over at most limit verdicts that end by id, and returns how many.
// It stops at any that is not of the commonest form: a known kind, no gap or
// boards, and one byte for each number.
func (d *decoder) skip(limit, id uint64) (skipped uint64) {
	at, end, tags := d.at, d.end, min(len(d.kinds)<<d.tagBits, 0x80)
	rare := (1<<d.tagBits - 1) &^ hasLength
	for ; skipped < limit && at+1 < len(d.src) && end < id; skipped++ {
		tag := int(d.src[at])
		// Arithmetic in place of a branch, which would often be mispredicted.
		long := tag & hasLength
		length := uint64(int(d.src[at+1])*long + 1 - long)
		if tag >= tags || tag&rare != 0 || length-1 >= 0x7f || length > id-end {
			break
		}
		at, end = at+1+long, end+length
	}
	d.at, d.end = at, end
	return skipped
}

// members reads a set.
func (d *decoder) members() (members []uint16) {
	var member uint64
	for range d.next(uint64(min(d.left(), MaxMember+1))) {
		step := d.next(MaxMember - member)
		d.failed = d.failed || step == 0 && len(members) > 0
		member += step
		members = append(members, uint16(member))
	}
	return members
}

func (d *decoder) kind() (v Verdict) {
	if d.v1 {
		return d.v1Kind()
	}
	flags := d.next(flag(d.v5, hasSummaries) | flag(d.v4, isTimedOut|isDisputed) | reasonMask<<flagBits | isPartly | isHeld | isLate)
	v.Reason, v.Partly, v.Held, v.Late = Reason(flags>>flagBits&reasonMask), flags&isPartly != 0, flags&isHeld != 0, flags&isLate != 0
	v.Disputed, v.TimedOut = flags&isDisputed != 0, flags&isTimedOut != 0
	d.failed = d.failed || v.Reason >= reasons || v.Reason == Summarised && !d.v5
	for _, set := range []*Set{&v.Passed, &v.Fired, &v.Streams, &v.Failed, &v.Unexamined} {
		*set = SetOf(d.members()...)
	}
	if v.Boards = d.members(); flags&hasSummaries != 0 {
		v.Summaries = SetOf(d.members()...)
		d.failed = d.failed || v.Summaries.Empty()
	}
	return v
}

func (d *decoder) verdict(v *Verdict) {
	tag := d.next(uint64(len(d.kinds)+1)<<d.tagBits - 1)
	number := int(tag >> d.tagBits)
	if number == len(d.kinds) {
		d.kinds = append(d.kinds, d.kind())
	}
	*v = d.kinds[number]
	v.First = d.end
	if tag&hasGap != 0 {
		v.First += d.next(math.MaxUint64 - v.First)
	}
	v.End = v.First + 1
	if tag&hasLength != 0 {
		v.End = v.First + d.next(math.MaxUint64-v.First)
	}
	if d.v1 && tag&v1HasBoards != 0 {
		v.Boards = d.v1Boards()
	}
	d.end, d.failed = v.End, d.failed || v.Empty()
}
