package fetch

// A job's table of offsets has a row for each event, and is too large for a core's cache. A piece of one board would
// load and store a cache line of it for each fragment, only to change four bytes. So such a piece writes its offsets
// end to end, into a column of its own, and the columns are copied to the table when the step ends
// (journal/the-farms-share.md).

import (
	"slices"

	"valmont.example/kestrel/internal/proto/timing"
	"valmont.example/kestrel/internal/util/prefetch"
)

const (
	// groupBoards is how many neighbouring columns are copied together.
	groupBoards = 8
	// A step gets columns if it asks for at least one event in sparsest. The rows of fewer stay in the cache.
	sparsest = 8
)

// columns holds offsets during one step.
type columns struct {
	events int      // in the slice
	places []uint32 // of those that the step asks for
	memory []uint32 // has room for the column of each board
	groups []int    // the first board of each group that has columns
}

// idleColumns keeps the memory of as many steps as a builder has at once. A sync.Pool would lose it at every other
// collection, since a builder may take only one slice between two.
var idleColumns = make(chan *columns, timing.Depth)

// openColumns gives columns to the requests of the step that has begun. It does so for each group of boards that are all
// asked for singly, and for the same events.
func (j *Job) openColumns() *columns {
	c, requests := new(columns), j.waiting.others
	select {
	case c = <-idleColumns:
	default:
	}
	if c.events, c.places, c.groups = int(j.Range.Len()), nil, c.groups[:0]; len(requests) == 0 || len(requests[0].places)*sparsest < c.events {
		return c
	}
	c.places = requests[0].places
	narrow := func(r *Request) bool {
		return r.boards == 1 && (&r.places[0] == &c.places[0] || slices.Equal(r.places, c.places))
	}
	narrowIn := make([]uint8, len(j.Offsets)/c.events/groupBoards+1)
	for i := range requests {
		if narrow(&requests[i]) {
			narrowIn[requests[i].firstBoard/groupBoards]++
		}
	}
	for group, count := range narrowIn {
		if count == groupBoards {
			c.groups = append(c.groups, group*groupBoards)
		}
	}
	if len(c.groups) > 0 && len(c.memory) < len(j.Offsets) {
		c.memory = make([]uint32, len(j.Offsets)+len(j.Offsets)/2) // slices vary
	}
	for i := range requests {
		if r := &requests[i]; narrowIn[r.firstBoard/groupBoards] == groupBoards {
			r.column = c.of(r.firstBoard)
		}
	}
	return c
}

// of is a board's column.
func (c *columns) of(board int) []uint32 { return c.memory[board*c.events:][:c.events] }

// copyTo puts the offsets in the table. It takes a band of rows at a time, which stays in the cache.
func (c *columns) copyTo(table []uint32) {
	const bandRows = 128
	for band := range slices.Chunk(c.places, bandRows) {
		for i, board := range c.groups {
			for next := 0; next < groupBoards && i+1 < len(c.groups); next++ {
				prefetch.Slice(c.of(c.groups[i+1] + next)[band[0] : band[len(band)-1]+1])
			}
			c.copyGroup(table[board:], len(table)/c.events, board, band)
		}
	}
}

func (c *columns) copyGroup(rows []uint32, width, board int, places []uint32) {
	c0, c1, c2, c3 := c.of(board), c.of(board+1), c.of(board+2), c.of(board+3)
	c4, c5, c6, c7 := c.of(board+4), c.of(board+5), c.of(board+6), c.of(board+7)
	for _, i := range places {
		row := (*[groupBoards]uint32)(rows[int(i)*width:])
		row[0], row[1], row[2], row[3] = c0[i], c1[i], c2[i], c3[i]
		row[4], row[5], row[6], row[7] = c4[i], c5[i], c6[i], c7[i]
	}
}

// close frees the memory. No piece of the step may still be arriving.
func (c *columns) close() {
	select {
	case idleColumns <- c:
	default:
	}
}
