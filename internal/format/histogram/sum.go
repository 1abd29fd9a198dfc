package histogram

import "slices"

// listedBytes is about what a Sum takes for a listed entry, beside its cells.
const listedBytes = 32

// Sum adds up entries of one histogram. It keeps them encoded until they have two bytes for each cell, so its memory
// follows the counts that it was given, however many bins are empty.
type Sum struct {
	events, eligible uint64

	size   int
	listed [][]byte
	bytes  int      // of listed
	cells  []uint64 // nil while the entries are listed
}

// NewSum returns an empty sum with that many cells.
func NewSum(cells int) Sum { return Sum{size: cells} }

// Events is as in an Entry.
func (s *Sum) Events() uint64 { return s.events }

// Eligible is as in an Entry.
func (s *Sum) Eligible() uint64 { return s.eligible }

// Size is the number of cells.
func (s *Sum) Size() int { return s.size }

// Add copies what it keeps of the entry. A malformed one adds its cells up to the fault, and gives an error unless it is listed.
func (s *Sum) Add(e Entry) error {
	s.events, s.eligible = s.events+e.Events, s.eligible+e.Eligible
	if s.cells == nil {
		if s.bytes += listedBytes + len(e.cells); s.bytes < 2*s.size {
			s.listed = append(s.listed, slices.Clone(e.cells))
			return nil
		}
		s.cells, s.listed = s.Cells(nil), nil
	}
	return e.AddTo(s.cells)
}

// AddTo adds the sum to a histogram's cells.
func (s *Sum) AddTo(cells []uint64) {
	for _, encoded := range s.listed {
		_ = Entry{cells: encoded}.AddTo(cells) // see Add
	}
	for i, count := range s.cells {
		cells[i] += count
	}
}

// Cells returns a copy of the counts, in the memory of room if that is large enough.
func (s *Sum) Cells(room []uint64) []uint64 {
	cells := slices.Grow(room[:0], s.size)[:s.size]
	clear(cells)
	s.AddTo(cells)
	return cells
}
