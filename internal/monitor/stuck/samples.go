package stuck

import (
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/proto/nodeapi"
)

// block is the whole farm's samples of one block, by their step in beam time.
type block map[int64]*step

// step sums up the records of one step. The records are grouped by the earliest event with which they compared.
type step struct {
	masked parcel.Set // in all of them
	groups map[place]*group
}

// place is where in the beam an event was.
type place struct {
	block uint64
	step  int64
}

type group struct {
	samples           int64
	unchanged, unseen map[int]int64 // by board
}

func (b block) with(r nodeapi.BoardSamples) block {
	if b == nil {
		b = block{}
	}
	if b[r.Step] == nil {
		b[r.Step] = &step{masked: r.Masked, groups: map[place]*group{}}
	}
	s, since := b[r.Step], place{r.Since, r.SinceStep}
	if s.masked = s.masked.Intersect(r.Masked); s.groups[since] == nil {
		s.groups[since] = &group{unchanged: map[int]int64{}, unseen: map[int]int64{}}
	}
	g := s.groups[since]
	g.samples += r.Samples
	for board, n := range r.Unchanged.All {
		g.unchanged[board] += n
	}
	for board, n := range r.Unseen.All {
		g.unseen[board] += n
	}
	for board := range r.Masked.All() {
		g.unseen[board] += r.Samples
	}
	return b
}

// of counts a board's samples and changes. A change shows that the board was still live after the earlier of its two
// events. live is the latest block for which the step shows that. Comparisons with events from before the step earliest
// are left out.
func (s *step) of(board int, earliest int64) (samples, changes int64, live uint64) {
	for since, g := range s.groups {
		if since.step < earliest {
			continue
		}
		seen := max(g.samples-g.unseen[board], 0)
		if samples += seen; seen > g.unchanged[board] {
			changes, live = changes+seen-g.unchanged[board], max(live, since.block)
		}
	}
	return samples, changes, live
}
