package tally

// Samples are a small part of the events, so they seldom have a hit of a quiet board. This file looks for one among the others.

import "slices"

const (
	// mostSearched bounds the fragments that one search looks at.
	mostSearched = 2048
	// A board rests once so many samples in a row have had the same payload.
	leastRests = 4
	// leastSearched is the fewest events that are worth a search beside their sample.
	leastSearched = 4
)

// search looks at a slice's events, from and before the given places, until each of some boards has had a payload other than that of
// its last sample. It calls saw for each fragment, and leaves out the event at skip.
func (c *Contents) search(s Slice, from, to, skip int, boards []int, saw func(board int, changed bool)) {
	for n, left := from, mostSearched; n < to && left > 0 && len(boards) > 0; n++ {
		if n == skip {
			continue
		}
		e := s.event(n)
		boards = slices.DeleteFunc(boards, func(number int) bool {
			b, bytes := &c.boards[number], e.Payload(number)
			if left -= 1 + len(bytes)/256; bytes == nil {
				return false
			}
			changed := len(bytes) != b.bytes || payloadOf(bytes) != b.payload
			saw(number, changed)
			return changed
		})
	}
}

// searchUnproven looks through a slice for hits in the boards that have yet to change. No block is good until each board has, and
// the samples alone could take minutes to show that of a quiet one.
func (c *Contents) searchUnproven(s Slice) {
	var still []int
	_, last := s.ends()
	for number, b := range c.boards {
		if b.sum != 0 && b.at <= last && !b.hasChangedBy(last) {
			still = append(still, number)
		}
	}
	c.search(s, 0, s.Len(), -1, still, func(board int, changed bool) {
		if changed {
			c.boards[board].noteChange(last)
		}
	})
}

// searchResting looks for a hit of each resting board among the events from which the last sample was drawn. It counts the
// fragments that it compared, and lists the boards that changed. One hit ends a board's search, so a burst counts only once.
func (c *Contents) searchResting(s Slice, from, to, drawn int) (searched []int64, found []int) {
	if to-from < leastSearched {
		return nil, nil
	}
	var resting []int
	for number, b := range c.boards {
		if b.rests >= leastRests && b.at == c.latest && b.changed {
			resting = append(resting, number)
		}
	}
	if len(resting) > 0 {
		searched = make([]int64, len(c.boards))
	}
	c.search(s, from, to, drawn, resting, func(board int, changed bool) {
		if searched[board]++; changed {
			found = append(found, board)
		}
	})
	return searched, found
}
