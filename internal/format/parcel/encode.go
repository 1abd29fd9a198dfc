package parcel

import (
	"encoding/binary"
	"hash/crc32"

	"valmont.example/kestrel/internal/format/uvarint"
)

// An encoded sheet; every number without a size is a uvarint.
//
//	"KSHT" | version u8 | hasFetchedLast<<5 | hasBuilder<<4 | covered<<3 | hasPrograms<<2 | early<<1 | provisional | run | block | level | len, menu | masked |
//	[count, and len, name of each program] | [len, builder] | [fetched last] | count | verdicts | CRC-32C u32
//
//	verdict: kind<<2 | hasGap<<1 | hasLength
//	         [hasSummaries<<9 | timedOut<<8 | disputed<<7 | reason<<3 | partly<<2 | held<<1 | late, passed, fired, streams, failed, unexamined, boards, [summaries]]  if the kind is new
//	         [gap since the last verdict] [length, else 1]
//	set:     count | each member's distance from the one before it, or from 0
//
// Kinds are numbered in order of first use. A sheet has few of them, so a parked
// event and the run of rejections after it take about three bytes together.
const (
	magic   = "KSHT"
	version = 5 // the newest; see [Sheet.leastVersion]

	isProvisional, isEarly     = 1, 2
	hasPrograms, isCovered     = 4, 8
	hasBuilder, hasFetchedLast = 16, 32
	hasLength, hasGap          = 1, 2
	tagBits                    = 2
	isLate, isHeld, isPartly   = 1, 2, 4
	flagBits                   = 3
	reasonMask                 = 15
	isDisputed, isTimedOut     = 128, 256
	hasSummaries               = 512
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// kind is the part of a verdict that repeats.
type kind struct {
	Outcome
	boards     Set
	held, late bool
}

// kinds numbers the kinds of a sheet. Rejections and parked events alternate, so most verdicts have the kind of the last but one.
type kinds struct {
	numbers map[kind]uint64
	recent  [2]struct {
		verdict *Verdict
		number  uint64
	}
}

// number returns the number of the verdict's kind, and reports whether an earlier verdict had that kind.
func (k *kinds) number(v *Verdict) (number uint64, known bool) {
	if r := k.recent[1]; r.verdict != nil && r.verdict.saysTheSame(v) {
		number, known = r.number, true
	} else {
		key := kind{v.Outcome, SetOf(v.Boards...), v.Held, v.Late}
		if number, known = k.numbers[key]; !known {
			number = uint64(len(k.numbers))
			k.numbers[key] = number
		}
	}
	k.recent[1] = k.recent[0]
	k.recent[0].verdict, k.recent[0].number = v, number
	return number, known
}

func flag(set bool, bit uint64) uint64 {
	if set {
		return bit
	}
	return 0
}

// leastVersion is the oldest version of the format that can hold the sheet, which is the one that it is written in.
func (s *Sheet) leastVersion() byte {
	needs4 := s.Builder != "" || !s.FetchedLast.Empty()
	for i := range s.Verdicts {
		v := &s.Verdicts[i]
		if !v.Summaries.Empty() || v.Reason == Summarised {
			return 5
		}
		needs4 = needs4 || v.Disputed || v.TimedOut
	}
	switch {
	case needs4:
		return 4
	case s.Covered:
		return 3
	}
	return 2
}

// Append encodes the sheet onto dst.
func (s *Sheet) Append(dst []byte) []byte {
	start := len(dst)
	dst = append(append(dst, magic...), s.leastVersion(),
		byte(flag(s.Provisional, isProvisional)|flag(s.Early, isEarly)|flag(len(s.Programs) > 0, hasPrograms)|flag(s.Covered, isCovered)|
			flag(s.Builder != "", hasBuilder)|flag(!s.FetchedLast.Empty(), hasFetchedLast)))
	dst = appendUvarints(dst, uint64(s.Fill), s.Block, uint64(s.Level), uint64(len(s.Menu)))
	dst = appendSet(append(dst, s.Menu...), s.Masked)
	if len(s.Programs) > 0 {
		dst = binary.AppendUvarint(dst, uint64(len(s.Programs)))
		for _, program := range s.Programs {
			dst = uvarint.AppendBytes(dst, program)
		}
	}
	if s.Builder != "" {
		dst = uvarint.AppendBytes(dst, s.Builder)
	}
	if !s.FetchedLast.Empty() {
		dst = appendSet(dst, s.FetchedLast)
	}
	dst = binary.AppendUvarint(dst, uint64(len(s.Verdicts)))
	kinds := &kinds{numbers: map[kind]uint64{}}
	var at uint64
	for i := range s.Verdicts {
		dst = appendVerdict(dst, &s.Verdicts[i], at, kinds)
		at = s.Verdicts[i].End
	}
	return binary.LittleEndian.AppendUint32(dst, crc32.Checksum(dst[start:], castagnoli))
}

func appendVerdict(dst []byte, v *Verdict, at uint64, kinds *kinds) []byte {
	number, known := kinds.number(v)
	tag := number<<tagBits | flag(v.First != at, hasGap) | flag(v.Len() != 1, hasLength)
	dst = binary.AppendUvarint(dst, tag)
	if !known {
		dst = binary.AppendUvarint(dst, uint64(v.Reason)<<flagBits|flag(v.Partly, isPartly)|flag(v.Held, isHeld)|flag(v.Late, isLate)|
			flag(v.Disputed, isDisputed)|flag(v.TimedOut, isTimedOut)|flag(!v.Summaries.Empty(), hasSummaries))
		for _, set := range []Set{v.Passed, v.Fired, v.Streams, v.Failed, v.Unexamined, SetOf(v.Boards...)} {
			dst = appendSet(dst, set)
		}
		if !v.Summaries.Empty() {
			dst = appendSet(dst, v.Summaries)
		}
	}
	if tag&hasGap != 0 {
		dst = binary.AppendUvarint(dst, v.First-at)
	}
	if tag&hasLength != 0 {
		dst = binary.AppendUvarint(dst, v.Len())
	}
	return dst
}

func appendSet(dst []byte, s Set) []byte {
	dst = binary.AppendUvarint(dst, uint64(s.Len()))
	last := 0
	for member := range s.All() {
		dst, last = binary.AppendUvarint(dst, uint64(member-last)), member
	}
	return dst
}

func appendUvarints(dst []byte, values ...uint64) []byte {
	for _, v := range values {
		dst = binary.AppendUvarint(dst, v)
	}
	return dst
}
