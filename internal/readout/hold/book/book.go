// Package book is a readout's bookkeeping for one run: which events it has,
// where, since when, and which it may forget. It does no I/O, reads no clock and
// takes no lock; times are beam times in nanoseconds.
package book

import (
	"slices"
	"sort"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/wire"
)

// Hooks tell the book's owner what to do. All must be set.
type Hooks struct {
	// Unspill is called once for each spilled batch that is no longer needed.
	Unspill func(Place)
	// Residence is called for events as they are released or spilled, whichever is first.
	Residence func(age time.Duration, events uint64)
}

// Book knows the state of every ID below the head. In order of precedence, an
// ID is given up, released, in a batch, overflowed, or else lost.
type Book struct {
	Marks
	Released ids.Set
	// Overflow is the events that found no room, until they are released.
	Overflow ids.Set
	// GivenUp is the events that the dispatcher has made dead time.
	GivenUp ids.Set
	// Buffer is how long memory is meant to last.
	Buffer time.Duration

	// recalled is the marks that a restart found, which may be ahead of the head.
	recalled Marks

	hooks   Hooks
	gone    ids.Set  // released or given up
	batches []*Batch // sorted and disjoint; each has an unreleased event
	// Batches spill in order, so all below this ID are spilled and none above.
	spilledTo    uint64
	memoryEvents uint64
	largestMark  float64 // lately, as a share of its ring
	deadTime     deadTime
	catchUp      catchUp
}

// New starts a book from what a journal kept, or from nothing but a block length.
func New(marks Marks, released ids.Set, hooks Hooks) *Book {
	return &Book{Marks: marks, Released: released, gone: released.Clone(), hooks: hooks, deadTime: noDeadTime, catchUp: noCatchUp}
}

// Floor is the lowest ID that a new batch may have. After a restart it can lie
// beyond the head, where the spill has events that are marked anew.
func (k *Book) Floor() uint64 { return max(k.Head.NextID, k.spilledTo) }

// MemoryEvents is the number of events in batches that are in memory.
func (k *Book) MemoryEvents() uint64 { return k.memoryEvents }

// Add enters a batch that comes after all others, and is to unpin it. Batches
// found in the spill are entered first.
func (k *Book) Add(b *Batch) {
	if n := len(k.batches); n > 0 && b.First < k.batches[n-1].End {
		panic("book: batch out of order")
	}
	if b.Spilled() {
		k.spilledTo = b.End
	} else {
		k.memoryEvents += b.Len()
	}
	if k.gone.Covers(b.Range) {
		k.drop(b)
		return
	}
	k.batches = append(k.batches, b)
}

// Overlapping lists the batches that share an ID with r, until the next change.
func (k *Book) Overlapping(r ids.Range) []*Batch {
	from, to := k.search(r)
	return k.batches[from:to]
}

func (k *Book) search(r ids.Range) (from, to int) {
	from = sort.Search(len(k.batches), func(i int) bool { return k.batches[i].End > r.First })
	if r.Empty() {
		return from, from
	}
	return from, from + sort.Search(len(k.batches)-from, func(i int) bool { return k.batches[from+i].First >= r.End })
}

// Release forgets the events in s, which may be released already or not here yet.
func (k *Book) Release(s ids.Set, nowNs int64) {
	for _, r := range s {
		if !k.Released.Covers(r) {
			k.deadTime.released += k.gone.Missing(r).Len()
			k.Released.Add(r)
			k.forget(r, nowNs)
		}
	}
}

// GiveUp forgets the events in s that have no result, without releasing them. It
// returns how many of them were not dead time already.
func (k *Book) GiveUp(s ids.Set, nowNs int64) uint64 {
	fresh := s.Minus(k.gone)
	dead := fresh.Minus(k.Overflow).Len()
	for _, r := range fresh {
		k.deadTime.wasted += r.Clip(ids.Range{End: k.spilledTo}).Len()
		k.deadTime.givenUpUntil = nowNs + k.lately()
		k.GivenUp.Add(r)
		k.forget(r, nowNs)
	}
	k.giveUpOverflow(nowNs)
	return dead
}

// Refusal is the answer to a grant of r if any of it is gone, and otherwise wire.Sent.
// What was given up has no result, and must never be called released.
func (k *Book) Refusal(r ids.Range) wire.Piece {
	switch {
	case k.GivenUp.Overlaps(r):
		return wire.Piece{Answer: wire.GivenUp, Gone: k.GivenUp.Within(r)}
	case k.Released.Overlaps(r):
		return wire.Piece{Answer: wire.Released, Gone: k.Released.Clone()}
	}
	return wire.Piece{Answer: wire.Sent}
}

// Overflowed notes events that found no room, and returns how many of them were still wanted.
func (k *Book) Overflowed(r ids.Range, nowNs int64) uint64 {
	dead := k.gone.Missing(ids.Range{First: max(r.First, k.Floor()), End: r.End})
	k.Overflow.AddSet(dead)
	k.deadTime.overflowUntil = nowNs + k.lately()
	k.giveUpOverflow(nowNs)
	return dead.Len()
}

func (k *Book) forget(r ids.Range, nowNs int64) {
	for _, fresh := range k.gone.Missing(r) {
		k.gone.Add(fresh)
		k.Overflow.Remove(fresh)
		for _, b := range k.Overlapping(fresh) {
			if !b.Spilled() {
				b.leave(b.Clip(fresh), nowNs, k.hooks.Residence)
			}
		}
		k.dropCovered(fresh, k.gone.Covers)
	}
}

// DropFrom forgets the batches that lie wholly at or after id, past the run's end.
func (k *Book) DropFrom(id uint64) {
	k.dropCovered(ids.Range{First: id, End: ^uint64(0)}, func(r ids.Range) bool { return r.First >= id })
}

// dropCovered drops the batches overlapping r that are covered. Those inside r
// are taken to be; only the two at its edges can have other events.
func (k *Book) dropCovered(r ids.Range, covered func(ids.Range) bool) {
	from, to := k.search(r)
	if from < to && !covered(k.batches[from].Range) {
		from++
	}
	if from < to && !covered(k.batches[to-1].Range) {
		to--
	}
	for _, b := range k.batches[from:to] {
		k.drop(b)
	}
	if from > len(k.batches)-to {
		k.batches = slices.Delete(k.batches, from, to)
	} else if gone := to - from; gone > 0 { // move the shorter side: a long backlog drains from its front
		copy(k.batches[gone:], k.batches[:from])
		clear(k.batches[:gone])
		k.batches = k.batches[gone:]
	}
}

func (k *Book) drop(b *Batch) {
	if b.Spilled() {
		k.hooks.Unspill(b.Place)
		return
	}
	k.memoryEvents -= b.Len()
	b.Unpin()
}

func (k *Book) inMemory() []*Batch {
	return k.Overlapping(ids.Range{First: k.spilledTo, End: ^uint64(0)})
}

func (k *Book) firstWanted(b *Batch) uint64 { return k.gone.Missing(b.Range)[0].First }

// Oldest is the first unreleased event in memory.
type Oldest struct {
	ID     uint64
	BeamNs int64
	Fill   float64 // of the ring that it holds up
}

// Oldest returns the first unreleased event in memory, if any.
func (k *Book) Oldest() (Oldest, bool) {
	batches := k.inMemory()
	if len(batches) == 0 {
		return Oldest{}, false
	}
	b := batches[0]
	id := k.firstWanted(b)
	return Oldest{id, b.timeOf(id), b.Fill()}, true
}

// SpillAtFill leaves the beam a quarter of its ring while the spill is written, or
// room for two marks' events if that is more, up to half.
func (k *Book) SpillAtFill() float64 { return max(0.5, min(0.75, 1-2*k.largestMark)) }

// Weigh takes all the batches of one mark.
func (k *Book) Weigh(batches []*Batch) {
	const kept = 0.99 // at each mark
	var share float64
	for _, b := range batches {
		share += b.ringShare()
	}
	k.largestMark = max(kept*k.largestMark, share)
}

// Due returns copies of the oldest batches in memory: those with an unreleased
// event from before beforeNs, or that hold up SpillAtFill of a ring. It stops
// at the first for which fits says no.
func (k *Book) Due(beforeNs int64, fits func(*Batch) bool) []Batch {
	var due []Batch
	for _, b := range k.inMemory() {
		if b.Fill() < k.SpillAtFill() && b.timeOf(k.firstWanted(b)) >= beforeNs || !fits(b) {
			break
		}
		due = append(due, *b)
	}
	return due
}

// Spilled records that the batch r, the oldest that Due returned and that has
// not been reported yet, is durable at place. It returns how many of its events
// were still unreleased.
func (k *Book) Spilled(r ids.Range, place Place, nowNs int64) uint64 {
	k.spilledTo = r.End
	k.deadTime.spilled += r.Len()
	k.deadTime.wasted += k.GivenUp.Within(r).Len()
	found := k.Overlapping(r)
	if len(found) == 0 { // released while it was being written
		k.hooks.Unspill(place)
		return 0
	}
	b, waiting := found[0], k.gone.Missing(r)
	for _, part := range waiting {
		b.leave(part, nowNs, k.hooks.Residence)
	}
	k.drop(b)
	b.Parts, b.Place = nil, place
	return waiting.Len()
}
