package fetch

// A job's table of offsets has a row for each event, and is too large for a core's cache. A piece of one board would
// load and store a cache line of it for each fragment, only to change four bytes. So such a piece writes its offsets
// end to end, into a column of its own, and the columns are copied to the table when the step ends
// (journal/the-farms-share.md).

import (
	"slices"
	"sync"

	"valmont.example/kestrel/internal/util/prefetch"
)

// groupBoards is how many neighbouring columns are copied together.
const groupBoards = 8

// columns holds offsets during one step.
type columns struct {
	events int
	memory []uint32 // has room for the column of each board
	groups []int    // the first board of each group that has columns
}

var idleColumns = sync.Pool{New: func() any { return new(columns) }}

// openColumns gives columns to the requests of the step that has begun. It does so for each group of boards that are all
// asked for singly, and for all the slice's events.
func (j *Job) openColumns() *columns {
	c := idleColumns.Get().(*columns)
	c.events, c.groups = int(j.Range.Len()), c.groups[:0]
	narrow := func(r *Request) bool { return r.boards == 1 && r.Events.Len() == j.Range.Len() }
	requests, narrowIn := j.waiting.others, make([]uint8, len(j.Offsets)/c.events/groupBoards+1)
	for i := range requests {
		if narrow(&requests[i]) {
			narrowIn[requests[i].firstBoard/groupBoards]++
		}
	}
	for group, count := range narrowIn {
		if count == groupBoards {
			c.groups = append(c.groups, group*groupBoards)
			c.memory = slices.Grow(c.memory[:0], len(j.Offsets))[:len(j.Offsets)]
		}
	}
	for i := range requests {
		if r := &requests[i]; narrowIn[r.firstBoard/groupBoards] == groupBoards {
			r.column = c.part(r.firstBoard, 0, c.events)
		}
	}
	return c
}

// part is so many of a board's offsets, from those of the first event on.
func (c *columns) part(board, first, events int) []uint32 {
	return c.memory[board*c.events+first:][:events]
}

// copyTo puts the offsets in the table. It takes a band of rows at a time, which stays in the cache.
func (c *columns) copyTo(table []uint32) {
	const bandEvents = 128
	width := len(table) / c.events
	for first := 0; first < c.events; first += bandEvents {
		n := min(bandEvents, c.events-first)
		for i, board := range c.groups {
			for next := 0; next < groupBoards && i+1 < len(c.groups); next++ {
				prefetch.Slice(c.part(c.groups[i+1]+next, first, n))
			}
			c.copyGroup(table[first*width+board:], width, board, first, n)
		}
	}
}

func (c *columns) copyGroup(rows []uint32, width, board, first, n int) {
	c0, c1, c2, c3 := c.part(board, first, n), c.part(board+1, first, n), c.part(board+2, first, n), c.part(board+3, first, n)
	c4, c5, c6, c7 := c.part(board+4, first, n), c.part(board+5, first, n), c.part(board+6, first, n), c.part(board+7, first, n)
	for i := range n {
		row := (*[groupBoards]uint32)(rows[i*width:])
		row[0], row[1], row[2], row[3] = c0[i], c1[i], c2[i], c3[i]
		row[4], row[5], row[6], row[7] = c4[i], c5[i], c6[i], c7[i]
	}
}

// close frees the memory. No piece of the step may still be arriving.
func (c *columns) close() { idleColumns.Put(c) }
