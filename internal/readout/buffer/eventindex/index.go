// Package eventindex is a readout's bookkeeping for one run: which events it has,
// where, since when, and which it may forget. It does no I/O, reads no clock and
// takes no lock; times are beam times in nanoseconds.
package eventindex

import (
	"slices"
	"sort"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/wire"
)

// Hooks tell the index's owner what to do. All must be set.
type Hooks struct {
	// Unspill is called once for each spilled batch that is no longer needed.
	Unspill func(Place)
	// Residence is called for events as they are released or spilled, whichever is first.
	Residence func(age time.Duration, events uint64)
}

// Index knows the state of every ID below the head. In order of precedence, an
// ID is given up, released, in a batch, overflowed, or else lost.
type Index struct {
	Marks
	Released ids.Set
	// Overflow holds the events that found no room, until they are released.
	Overflow ids.Set
	// GivenUp holds the events that the dispatcher has declared dead time.
	GivenUp ids.Set
	// Depth is how long memory is meant to last.
	Depth time.Duration

	// recalled holds the marks that were found on disk after a restart. They may be ahead of the head.
	recalled Marks
	// askedAgain is as given to AskAgain. Until one of these IDs is marked anew, any release of it is the old one.
	askedAgain ids.Set

	hooks   Hooks
	holes   ids.Set  // see NoteHoles
	gone    ids.Set  // released or given up
	batches []*Batch // sorted and disjoint; each has an unreleased event
	// Batches spill in order, so all below this ID are spilled. Above it, only some that a restart found are.
	spilledTo   uint64
	largestMark float64 // the most data that one mark has lately brought, as a share of its ring
	releasedNs  int64   // when something new was last released
	deadTime    deadTime
	catchUp     catchUp
}

// New starts an index from what a journal kept, or from nothing but a block length.
func New(marks Marks, released ids.Set, hooks Hooks) *Index {
	return &Index{Marks: marks, Released: released, gone: released.Clone(), hooks: hooks, deadTime: noDeadTime, catchUp: noCatchUp}
}

// Lacking is the IDs of r that no batch has. After a restart the spill has events beyond
// the head, which are marked anew, and it can have holes that a feeder fills.
func (ix *Index) Lacking(r ids.Range) ids.Set {
	lacking := ids.Of(r)
	for _, b := range ix.Overlapping(r) {
		lacking.Remove(b.Range)
	}
	return lacking
}

// Add enters a batch that the index lacks, and takes over the duty to unpin it. Batches that were found in the spill
// must be entered first, and the others in order.
func (ix *Index) Add(b *Batch) {
	at, to := ix.search(b.Range)
	if at != to {
		panic("index: batches overlap")
	}
	if !b.Spilled() {
		ix.spilledTo = min(ix.spilledTo, b.First)
	}
	if ix.gone.Covers(b.Range) {
		ix.drop(b)
		return
	}
	ix.batches = slices.Insert(ix.batches, at, b)
}

// Overlapping lists the batches that share an ID with r, until the next change.
func (ix *Index) Overlapping(r ids.Range) []*Batch {
	from, to := ix.search(r)
	return ix.batches[from:to]
}

func (ix *Index) search(r ids.Range) (from, to int) {
	from = sort.Search(len(ix.batches), func(i int) bool { return ix.batches[i].End > r.First })
	if r.Empty() {
		return from, from
	}
	return from, from + sort.Search(len(ix.batches)-from, func(i int) bool { return ix.batches[from+i].First >= r.End })
}

// Release forgets the events in s, which may be released already or not here yet.
func (ix *Index) Release(s ids.Set, nowNs int64) {
	if len(ix.askedAgain) > 0 {
		s = s.Minus(ix.askedAgain.Within(ids.Range{First: ix.Head.NextID, End: ^uint64(0)}))
	}
	for _, r := range s {
		if !ix.Released.Covers(r) {
			ix.Released.Add(r)
			ix.releasedNs = nowNs
			ix.forget(r, nowNs)
		}
	}
}

// GiveUp forgets the events in s that have no result, without releasing them. It
// returns how many of them were not dead time already.
func (ix *Index) GiveUp(s ids.Set, nowNs int64) uint64 {
	fresh := s.Minus(ix.gone)
	dead := fresh.Minus(ix.Overflow).Len()
	for _, r := range fresh {
		ix.deadTime.givenUpUntil = nowNs + ix.lately()
		ix.GivenUp.Add(r)
		ix.forget(r, nowNs)
	}
	ix.giveUpOverflow(nowNs)
	return dead
}

// Refusal is the answer to a grant of r if any of it is gone, and otherwise wire.Sent.
// What was given up has no result, and must never be called released.
func (ix *Index) Refusal(r ids.Range) wire.Piece {
	switch {
	case ix.GivenUp.Overlaps(r):
		return wire.Piece{Answer: wire.GivenUp, Gone: ix.GivenUp.Within(r)}
	case ix.Released.Overlaps(r):
		return wire.Piece{Answer: wire.Released, Gone: ix.Released.Clone()}
	}
	return wire.Piece{Answer: wire.Sent}
}

// Overflowed notes events that found no room, and returns how many of them were still wanted.
func (ix *Index) Overflowed(r ids.Range, nowNs int64) uint64 {
	dead := ix.Lacking(ids.Range{First: max(r.First, ix.Head.NextID), End: r.End}).Minus(ix.gone)
	ix.Overflow.AddSet(dead)
	ix.deadTime.overflowUntil = nowNs + ix.lately()
	ix.giveUpOverflow(nowNs)
	return dead.Len()
}

func (ix *Index) forget(r ids.Range, nowNs int64) {
	for _, fresh := range ix.gone.Missing(r) {
		ix.gone.Add(fresh)
		ix.Overflow.Remove(fresh)
		for _, b := range ix.Overlapping(fresh) {
			if !b.Spilled() {
				b.leave(b.Clip(fresh), nowNs, ix.hooks.Residence)
			}
		}
		ix.dropCovered(fresh, ix.gone.Covers)
	}
}

// DropFrom forgets the batches that lie wholly at or after id, past the run's end.
func (ix *Index) DropFrom(id uint64) {
	ix.dropCovered(ids.Range{First: id, End: ^uint64(0)}, func(r ids.Range) bool { return r.First >= id })
}

// dropCovered drops the batches that overlap r and that covered accepts. Batches wholly inside r are dropped without
// asking, since only the two at its edges can have other events.
func (ix *Index) dropCovered(r ids.Range, covered func(ids.Range) bool) {
	from, to := ix.search(r)
	if from < to && !covered(ix.batches[from].Range) {
		from++
	}
	if from < to && !covered(ix.batches[to-1].Range) {
		to--
	}
	for _, b := range ix.batches[from:to] {
		ix.drop(b)
	}
	if from > len(ix.batches)-to {
		ix.batches = slices.Delete(ix.batches, from, to)
	} else if gone := to - from; gone > 0 { // move the shorter side: a long backlog drains from its front
		copy(ix.batches[gone:], ix.batches[:from])
		clear(ix.batches[:gone])
		ix.batches = ix.batches[gone:]
	}
}

func (ix *Index) drop(b *Batch) {
	if b.Spilled() {
		ix.hooks.Unspill(b.Place)
		return
	}
	b.Unpin()
}

// inMemory lists the batches from the oldest that is in memory. Later ones may be spilled.
func (ix *Index) inMemory() []*Batch {
	batches := ix.Overlapping(ids.Range{First: ix.spilledTo, End: ^uint64(0)})
	for len(batches) > 0 && batches[0].Spilled() {
		ix.spilledTo, batches = batches[0].End, batches[1:]
	}
	return batches
}

func (ix *Index) firstWanted(b *Batch) uint64 { return ix.gone.Missing(b.Range)[0].First }

// Oldest is the first unreleased event in memory.
type Oldest struct {
	ID     uint64
	BeamNs int64
	Fill   float64 // the share of its ring that cannot be reused because of it
}

// Oldest returns the first unreleased event in memory, if any.
func (ix *Index) Oldest() (Oldest, bool) {
	batches := ix.inMemory()
	if len(batches) == 0 {
		return Oldest{}, false
	}
	b := batches[0]
	id := ix.firstWanted(b)
	return Oldest{id, b.timeOf(id), b.Fill()}, true
}

// Backlog is the beam time from the oldest unreleased event, in memory or spilled, to the newest mark.
func (ix *Index) Backlog() time.Duration {
	if len(ix.batches) == 0 {
		return 0
	}
	first := ix.batches[0]
	oldest := ix.firstWanted(first)
	if first.LastNs != 0 || !first.Spilled() {
		return time.Duration(ix.Furthest().Head.BeamNs - first.timeOf(oldest))
	}
	// The spill that a restart found has no times, so the marks stand in for them. Those may be lost, hence the least value.
	marks := ix.Furthest()
	after, _ := slices.BinarySearch(marks.Boundaries, oldest+1)
	return max(time.Duration(marks.Head.BeamNs)-time.Duration(max(after-1, 0))*marks.Block, ix.Depth)
}

// HoldsBefore reports whether the first batch, in memory or spilled, is wholly from before a beam time.
func (ix *Index) HoldsBefore(beamNs int64) bool {
	return len(ix.batches) > 0 && ix.batches[0].LastNs < beamNs
}

// SpillAtFill is the share of a ring at which spilling begins. It leaves the beam a quarter of the ring while the spill
// is written, or room for two marks' events if that is more, but at most half.
func (ix *Index) SpillAtFill() float64 { return max(0.5, min(0.75, 1-2*ix.largestMark)) }

// Weigh takes all the batches of the next mark, and updates the estimates of how much one mark brings, and how fast.
func (ix *Index) Weigh(batches []*Batch, beamNs, nowNs int64) {
	const kept = 0.99 // the share of the old estimate that is kept at each mark
	var share float64
	for _, b := range batches {
		share += b.ringShare()
	}
	ix.largestMark = max(kept*ix.largestMark, share)
	ix.noteFlow(share, beamNs-ix.Head.BeamNs, nowNs)
}

// restartRoom is the share of Depth that a board's ring must have left, to last through a restart of half of Depth and until
// the spill runs again.
const restartRoom = 0.58

// DueBeforeNs is the beam time before which events are to be spilled: those that are older than age. While nothing is
// released, so that no work is overtaken, it is sooner if a board's ring would be left with less than restartRoom.
func (ix *Index) DueBeforeNs(nowNs int64, age time.Duration) int64 {
	oldest, waiting := ix.Oldest()
	if !waiting || oldest.Fill == 0 || nowNs-ix.releasedNs < int64(ix.Depth/4) || !ix.inMemory()[0].inBoardsRing() {
		return nowNs - int64(age)
	}
	depth := float64(ix.Depth)
	lasts := max(float64(ix.Head.BeamNs-oldest.BeamNs)/oldest.Fill, depth)
	return nowNs - int64(min(float64(age), lasts-restartRoom*depth))
}

// Due returns copies of the oldest batches in memory that should be spilled: those with an unreleased event from before
// beforeNs, and those that hold up SpillAtFill of a ring. It stops at the first batch that fits refuses.
func (ix *Index) Due(beforeNs int64, fits func(*Batch) bool) []Batch {
	var due []Batch
	for _, b := range ix.inMemory() {
		if b.Spilled() {
			continue
		}
		if b.Fill() < ix.SpillAtFill() && b.timeOf(ix.firstWanted(b)) >= beforeNs || !fits(b) {
			break
		}
		due = append(due, *b)
	}
	return due
}

// Spilled records that the batch r is durable at place. Batches must be reported in the order in which Due returned
// them. It returns how many of the batch's events were still unreleased.
func (ix *Index) Spilled(r ids.Range, place Place, nowNs int64) uint64 {
	ix.spilledTo = r.End
	found := ix.Overlapping(r)
	if len(found) == 0 { // released while it was being written
		ix.hooks.Unspill(place)
		return 0
	}
	b, waiting := found[0], ix.gone.Missing(r)
	for _, part := range waiting {
		b.leave(part, nowNs, ix.hooks.Residence)
	}
	ix.drop(b)
	found[0] = &Batch{Range: b.Range, FirstNs: b.FirstNs, LastNs: b.LastNs, Place: place} // b would keep its offsets alive
	return waiting.Len()
}
