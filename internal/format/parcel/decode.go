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

// DecodeSheet reads what Append wrote. The sheet shares no memory with src.
func DecodeSheet(src []byte) (Sheet, error) { return DecodeRange(src, everything) }

var everything = ids.Range{End: math.MaxUint64}

// DecodeRange is DecodeSheet for the verdicts that overlap want, each with its
// whole range. It builds no others, which makes a lookup in a large sheet cheap.
func DecodeRange(src []byte, want ids.Range) (Sheet, error) {
	body, err := unwrap(src)
	if err != nil {
		return Sheet{}, err
	}
	d := decoder{src: body}
	s := Sheet{Weak: d.next(1) == 1, Run: uint32(d.next(math.MaxUint32)), Block: d.next(math.MaxUint64), Level: int(d.next(math.MaxInt32))}
	s.Menu = string(d.bytes(d.next(math.MaxUint8)))
	count := d.next(uint64(d.left()))
	if want == everything && count > 0 {
		s.Verdicts = make([]Verdict, 0, count)
	}
	for ; count > 0 && !d.failed && d.end < want.End; count-- {
		count -= d.skip(count-1, want.First)
		if r, k, boards := d.verdict(); !d.failed && !r.Clip(want).Empty() {
			s.Verdicts = append(s.Verdicts, d.kinds[k].verdict(r, boards))
		}
	}
	if d.failed || count == 0 && d.left() > 0 || count > 0 && want == everything {
		return Sheet{}, fmt.Errorf("%w: bad value before byte %d", ErrMalformed, len(magic)+1+d.at)
	}
	return s, nil
}

// unwrap checks magic, version and checksum, and returns what lies between them.
func unwrap(src []byte) ([]byte, error) {
	end := len(src) - crc32.Size
	switch {
	case end <= len(magic) || string(src[:len(magic)]) != magic:
		return nil, fmt.Errorf("%w: it does not begin with %q", ErrMalformed, magic)
	case crc32.Checksum(src[:end], castagnoli) != binary.LittleEndian.Uint32(src[end:]):
		return nil, fmt.Errorf("%w: wrong checksum", ErrMalformed)
	case src[len(magic)] != version:
		return nil, fmt.Errorf("%w: format version %d, and this program reads %d", ErrMalformed, src[len(magic)], version)
	}
	return src[len(magic)+1 : end], nil
}

func (k kind) verdict(r ids.Range, boards []uint16) Verdict {
	return Verdict{
		Range:   r,
		Outcome: Outcome{Reason(k.flags >> flagBits), k.passed, k.fired, uint32(k.streams)},
		Boards:  boards, Held: k.flags&isHeld != 0, Late: k.flags&isLate != 0,
	}
}

// decoder reads bounded numbers. A bad one reads as zero and sets failed.
type decoder struct {
	src    []byte
	at     int
	failed bool
	kinds  []kind
	end    uint64 // of the last verdict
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
	at, end, tags := d.at, d.end, min(len(d.kinds)<<tagBits, 0x80)
	for ; skipped < limit && at+1 < len(d.src) && end < id; skipped++ {
		tag := int(d.src[at])
		// Arithmetic in place of a branch, which would often be mispredicted.
		long := tag & hasLength
		length := uint64(int(d.src[at+1])*long + 1 - long)
		if tag >= tags || tag&(hasGap|hasBoards) != 0 || length-1 >= 0x7f || length > id-end {
			break
		}
		at, end = at+1+long, end+length
	}
	d.at, d.end = at, end
	return skipped
}

// verdict reads one verdict and returns its range, the number of its kind and its boards.
func (d *decoder) verdict() (r ids.Range, number int, boards []uint16) {
	tag := d.next(uint64(len(d.kinds)+1)<<tagBits - 1)
	if number = int(tag >> tagBits); number == len(d.kinds) {
		d.kinds = append(d.kinds, kind{d.next(uint64(reasons)<<flagBits - 1), d.next(math.MaxUint64), d.next(math.MaxUint64), d.next(math.MaxUint32)})
	}
	r.First = d.end
	if tag&hasGap != 0 {
		r.First += d.next(math.MaxUint64 - r.First)
	}
	r.End = r.First + 1
	if tag&hasLength != 0 {
		r.End = r.First + d.next(math.MaxUint64-r.First)
	}
	if tag&hasBoards != 0 {
		for range d.next(uint64(min(d.left(), math.MaxUint16+1))) {
			boards = append(boards, uint16(d.next(math.MaxUint16)))
		}
	}
	d.end, d.failed = r.End, d.failed || r.Empty()
	return r, number, boards
}
