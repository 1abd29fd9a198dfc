package stuck

import (
	"cmp"
	"encoding/binary"
	"maps"
	"slices"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/proto/nodeapi"
)

// block is the whole farm's samples of one block, by their step in beam time.
type block map[int64]*step

// step sums up the records of one step. The records are grouped by the earliest event with which they compared.
type step struct {
	masked parcel.Set // in all of them
	// The boards in quiet and absent are so in any of them.
	quiet, absent parcel.Set
	groups        map[place]*group
	// events spans those from which the samples were drawn. unplaced means that an older program did not say which those were.
	events   ids.Range
	unplaced bool
	digests  []nodeapi.BoardSamples
}

// place is where in the beam an event was.
type place struct {
	block uint64
	step  int64
}

type group struct {
	samples           int64
	unchanged, unseen map[int]int64 // by board; searched events count as samples that make up for unseen ones
}

func (b block) with(r nodeapi.BoardSamples) block {
	if b == nil {
		b = block{}
	}
	if b[r.Step] == nil {
		b[r.Step] = &step{masked: r.Masked, groups: map[place]*group{}}
	}
	s := b[r.Step]
	s.masked, s.quiet, s.unplaced = s.masked.Intersect(r.Masked), s.quiet.Union(r.Quiet), s.unplaced || r.IDs.Empty()
	s.absent, s.events = s.absent.Union(r.Absent), ids.Of(s.events, r.IDs).Span()
	for board, n := range r.Searched.All {
		g := s.group(place{r.Block, r.Step})
		g.unseen[board], g.unchanged[board] = g.unseen[board]-n, g.unchanged[board]+n
	}
	for board, n := range r.Found.All {
		s.group(place{r.Block, r.Step}).unchanged[board] -= n
	}
	if len(r.Digests) > 0 {
		s.digests = append(s.digests, nodeapi.BoardSamples{IDs: r.IDs, Digests: r.Digests})
		slices.SortStableFunc(s.digests, func(a, b nodeapi.BoardSamples) int { return cmp.Compare(a.IDs.First, b.IDs.First) })
		return b
	}
	if r.SinceStep < r.Step-1 { // an older program compares events however far apart, which says nothing of the time between
		return b
	}
	g := s.group(place{r.Since, r.SinceStep})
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

func (s *step) group(since place) *group {
	if s.groups[since] == nil {
		s.groups[since] = &group{unchanged: map[int]int64{}, unseen: map[int]int64{}}
	}
	return s.groups[since]
}

func (b block) clone() block {
	copied := block{}
	for at, s := range b {
		own := *s
		own.groups, own.digests = map[place]*group{}, slices.Clone(s.digests)
		for since, g := range s.groups {
			own.groups[since] = &group{g.samples, maps.Clone(g.unchanged), maps.Clone(g.unseen)}
		}
		copied[at] = &own
	}
	return copied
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

// digest is the last checksum of a board's payload that a farm node left for control to compare. Its zero value is none.
type digest struct {
	sum   uint32
	id    uint64
	block uint64
}

// sumIn returns a board's checksum in a record, or 0 if that has none.
func sumIn(r nodeapi.BoardSamples, board int) uint32 {
	if len(r.Digests) < nodeapi.DigestBytes*(board+1) {
		return 0
	}
	return binary.LittleEndian.Uint32(r.Digests[nodeapi.DigestBytes*board:])
}

// follow compares a board's digests of one step, each with the one before it in the beam. Its results are like those of step.of.
func (d *digest) follow(s *step, board int, block uint64) (samples, changes int64, live uint64, found bool) {
	for _, r := range s.digests {
		next := digest{sumIn(r, board), r.IDs.First, block}
		if next.sum == 0 || d.sum != 0 && next.id == d.id { // two nodes may build one event
			continue
		}
		if d.sum != 0 {
			if samples++; next.sum != d.sum {
				changes, live = changes+1, d.block
			}
		}
		*d, found = next, true
	}
	return samples, changes, live, found
}
