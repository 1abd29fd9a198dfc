package parcel

import (
	"bytes"
	"slices"

	"valmont.example/kestrel/internal/format/ids"
)

// StretchIDs is the width at which Stretches decodes a few megabytes at a time. A verdict
// takes 160 bytes decoded and under two encoded, and a production block has two million.
const StretchIDs = 1 << 17

// Cursor is a sheet whose verdicts on a range of IDs are still encoded.
type Cursor struct {
	heading Sheet
	want    ids.Range
	next    Verdict // what is left in want of the verdict that was decoded last; empty after the last
	decoder decoder
}

// NewCursor reads an encoded sheet up to its first verdict in want, and reports
// whether it has one. The cursor shares no memory with src.
func NewCursor(src []byte, want ids.Range) (c Cursor, found bool, err error) {
	if c.heading, c.decoder, err = decodeHeading(src); err != nil {
		return Cursor{}, false, err
	}
	c.want = want
	if c.advance(); c.next.Empty() {
		return Cursor{}, false, c.decoder.err()
	}
	c.decoder.src = bytes.Clone(c.decoder.src)
	return c, true, nil
}

func (c *Cursor) advance() {
	if c.decoder.nextIn(c.want, &c.next) {
		c.next.Range = c.next.Clip(c.want)
	} else {
		c.next.Range = ids.Range{}
	}
}

// take appends the verdicts on the IDs below end, and moves past them.
func (c *Cursor) take(dst []Verdict, end uint64) ([]Verdict, error) {
	for !c.next.Empty() && c.next.First < end {
		if dst = append(dst, c.next); c.next.End > end {
			dst[len(dst)-1].End, c.next.First = end, end
			break
		}
		c.advance()
	}
	return dst, c.decoder.err()
}

// Stretches decodes the sheets of several segments side by side, a stretch of IDs at a time. The
// cursors must have been made for the IDs in all, which the stretches tile in order. A stretch goes on for
// width IDs after the first verdict that ends in it, so one long verdict is no more work than a short one.
//
// each is given every segment's sheets that have verdicts in the stretch, cut down to it. They
// are valid only during the call. The cursors do not move, and so can be read again.
func Stretches(segments [][]Cursor, all ids.Range, width uint64, each func(stretch ids.Range, sheets [][]Sheet) error) (err error) {
	cursors, sheets := make([][]Cursor, len(segments)), make([][]Sheet, len(segments))
	for i := range segments {
		cursors[i] = slices.Clone(segments[i])
	}
	var verdicts []Verdict
	for rest := all; ; {
		stretch := ids.Range{First: rest.First, End: firstEnd(cursors, rest.End)}
		stretch.End += min(width, rest.End-stretch.End)
		verdicts = verdicts[:0]
		for i := range cursors {
			sheets[i] = nil
			for j := range cursors[i] {
				c, from := &cursors[i][j], len(verdicts)
				if verdicts, err = c.take(verdicts, stretch.End); err != nil {
					return err
				}
				if len(verdicts) > from {
					sheets[i] = append(sheets[i], c.heading)
					sheets[i][len(sheets[i])-1].Verdicts = slices.Clip(verdicts[from:])
				}
			}
		}
		if rest.First, err = stretch.End, each(stretch, sheets); err != nil || rest.Empty() {
			return err
		}
	}
}

// firstEnd is the lowest end of any cursor's next verdict, or limit if that is lower.
func firstEnd(cursors [][]Cursor, limit uint64) uint64 {
	for i := range cursors {
		for j := range cursors[i] {
			if next := &cursors[i][j].next; !next.Empty() {
				limit = min(limit, next.End)
			}
		}
	}
	return limit
}
