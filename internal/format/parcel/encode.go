package parcel

import (
	"encoding/binary"
	"hash/crc32"
)

// An encoded sheet; every number without a size is a uvarint.
//
//	"KSHT" | version u8 | weak u8 | run | block | level | len, menu | count | verdicts | CRC-32C u32
//
//	verdict: kind<<3 | hasBoards<<2 | hasGap<<1 | hasLength
//	         [reason<<2 | held<<1 | late, passed, fired, streams]  if the kind is new
//	         [gap since the last verdict] [length, else 1] [count, boards...]
//
// Kinds are numbered in order of first use. A sheet has few of them, so a parked
// event and the run of rejections after it take about three bytes together.
const (
	magic   = "KSHT"
	version = 1

	hasLength, hasGap, hasBoards = 1, 2, 4
	tagBits                      = 3
	isLate, isHeld               = 1, 2
	flagBits                     = 2
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// kind is the part of a verdict that repeats. It has no padding, so that it hashes fast.
type kind struct{ flags, passed, fired, streams uint64 }

func kindOf(v *Verdict) kind {
	flags := uint64(v.Reason)<<flagBits | flag(v.Held, isHeld) | flag(v.Late, isLate)
	return kind{flags, v.Passed, v.Fired, uint64(v.Streams)}
}

func flag(set bool, bit uint64) uint64 {
	if set {
		return bit
	}
	return 0
}

// Append encodes the sheet onto dst.
func (s *Sheet) Append(dst []byte) []byte {
	start := len(dst)
	dst = append(append(dst, magic...), version, byte(flag(s.Weak, 1)))
	dst = appendUvarints(dst, uint64(s.Run), s.Block, uint64(s.Level), uint64(len(s.Menu)))
	dst = binary.AppendUvarint(append(dst, s.Menu...), uint64(len(s.Verdicts)))
	kinds := make(map[kind]uint64)
	var at uint64
	for i := range s.Verdicts {
		dst = appendVerdict(dst, &s.Verdicts[i], at, kinds)
		at = s.Verdicts[i].End
	}
	return binary.LittleEndian.AppendUint32(dst, crc32.Checksum(dst[start:], castagnoli))
}

func appendVerdict(dst []byte, v *Verdict, at uint64, kinds map[kind]uint64) []byte {
	k := kindOf(v)
	number, known := kinds[k]
	if !known {
		number = uint64(len(kinds))
		kinds[k] = number
	}
	tag := number<<tagBits | flag(len(v.Boards) > 0, hasBoards) | flag(v.First != at, hasGap) | flag(v.Len() != 1, hasLength)
	dst = binary.AppendUvarint(dst, tag)
	if !known {
		dst = appendUvarints(dst, k.flags, k.passed, k.fired, k.streams)
	}
	if tag&hasGap != 0 {
		dst = binary.AppendUvarint(dst, v.First-at)
	}
	if tag&hasLength != 0 {
		dst = binary.AppendUvarint(dst, v.Len())
	}
	if tag&hasBoards != 0 {
		dst = binary.AppendUvarint(dst, uint64(len(v.Boards)))
		for _, board := range v.Boards {
			dst = binary.AppendUvarint(dst, uint64(board))
		}
	}
	return dst
}

func appendUvarints(dst []byte, values ...uint64) []byte {
	for _, v := range values {
		dst = binary.AppendUvarint(dst, v)
	}
	return dst
}
