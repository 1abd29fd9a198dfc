package parcel

import "math"

// Version 1 has no mask, holds each set of lines or streams in one number, and lists boards with each verdict.
//
//	verdict: kind<<3 | hasBoards<<2 | hasGap<<1 | hasLength
//	         [reason<<2 | held<<1 | late, passed, fired, streams]  if the kind is new
//	         [gap] [length] [count, boards...]
const v1TagBits, v1HasBoards, v1FlagBits = 3, 4, 2

func (d *decoder) v1Kind() (v Verdict) {
	flags := d.next(uint64(DeadTime+1)<<v1FlagBits - 1)
	v.Reason, v.Held, v.Late = Reason(flags>>v1FlagBits), flags&isHeld != 0, flags&isLate != 0
	v.Passed, v.Fired, v.Streams = SetOfWord(d.next(math.MaxUint64)), SetOfWord(d.next(math.MaxUint64)), SetOfWord(d.next(math.MaxUint32))
	return v
}

func (d *decoder) v1Boards() (boards []uint16) {
	for range d.next(uint64(min(d.left(), MaxMember+1))) {
		boards = append(boards, uint16(d.next(MaxMember)))
	}
	return boards
}
