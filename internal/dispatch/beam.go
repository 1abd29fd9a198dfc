package dispatch

import (
	"slices"
	"sort"
	"time"

	"valmont.example/kestrel/internal/format/ids"
)

// marksKept is how long the times of events are remembered, in units of Timing.Buffer.
const marksKept = 4

// mark says that the events from nextID on came no earlier than at.
type mark struct {
	nextID uint64
	at     time.Duration
}

// beam is what the dispatcher knows of the run's IDs: where its blocks begin,
// and when its recent events came.
type beam struct {
	boundaries []uint64 // the first ID of each block
	marks      []mark
	heard      time.Duration // when the last mark came, by the dispatcher's clock
	ended      bool
}

func (b *beam) head() uint64 {
	if len(b.marks) == 0 {
		return 0
	}
	return b.marks[len(b.marks)-1].nextID
}

// blockOf is the block that holds id, and the IDs that the block has so far.
func (b *beam) blockOf(id uint64) (block uint64, r ids.Range, closed bool) {
	next := sort.Search(len(b.boundaries), func(i int) bool { return b.boundaries[i] > id })
	r = ids.Range{First: b.boundaries[next-1], End: b.head()}
	if closed = next < len(b.boundaries); closed {
		r.End = b.boundaries[next]
	}
	return uint64(next - 1), r, closed
}

// timeOf is when id came, erring early. It is zero for an ID that is older than all marks.
func (b *beam) timeOf(id uint64) time.Duration {
	next := sort.Search(len(b.marks), func(i int) bool { return b.marks[i].nextID > id })
	if next == 0 {
		return 0
	}
	return b.marks[next-1].at
}

// date adds a mark between two that are known. A successor's first marks lie far apart, so it would otherwise take its
// whole backlog for as old as the oldest event in memory.
func (b *beam) date(id uint64, at time.Duration) {
	next := sort.Search(len(b.marks), func(i int) bool { return b.marks[i].nextID >= id })
	if next > 0 && next < len(b.marks) && b.marks[next].nextID > id && b.marks[next-1].at < at && at < b.marks[next].at {
		b.marks = slices.Insert(b.marks, next, mark{id, at})
	}
}

// idAt is the first event that came at or after a time, erring early.
func (b *beam) idAt(at time.Duration) uint64 { return b.markAt(at).nextID }

// markAt is the last mark that is not later than a time, or else the first.
func (b *beam) markAt(at time.Duration) mark {
	if len(b.marks) == 0 {
		return mark{}
	}
	next := sort.Search(len(b.marks), func(i int) bool { return b.marks[i].at > at })
	return b.marks[max(next-1, 0)]
}

// rate is the events a second in a window of time. Marks come late, and the clocks may differ, so the window ends
// at the last mark, if that came recently.
func (b *beam) rate(now, window time.Duration) float64 {
	if len(b.marks) == 0 {
		return 0
	}
	end := b.marks[len(b.marks)-1].at + max(0, now-b.heard-window/2)
	from := b.markAt(end - window)
	return float64(b.head()-from.nextID) / max(end-from.at, window).Seconds()
}

// all is the run's IDs so far.
func (b *beam) all() ids.Range {
	if len(b.boundaries) == 0 {
		return ids.Range{}
	}
	return ids.Range{First: b.boundaries[0], End: b.head()}
}

// forget drops the marks that tell only of events before the given time.
func (b *beam) forget(before time.Duration) {
	for len(b.marks) > 1 && b.marks[1].at <= before {
		b.marks = b.marks[1:]
	}
}

// Blocks is how many block boundaries the dispatcher has been told.
func (d *Dispatcher) Blocks() uint64 { return uint64(len(d.beam.boundaries)) }

// Mark tells that the events before beam time at are those below nextID.
// boundaries has the first IDs of the blocks from Blocks() on, and must have
// all of those that lie below nextID.
func (d *Dispatcher) Mark(at time.Duration, nextID uint64, boundaries []uint64, ended bool) {
	b := &d.beam
	b.boundaries = append(b.boundaries, boundaries...)
	if len(b.boundaries) == 0 {
		return
	}
	if len(b.marks) == 0 {
		b.marks = append(b.marks, mark{nextID: b.boundaries[0]})
	}
	if b.ended = ended; at > b.marks[len(b.marks)-1].at {
		b.heard = max(at, d.ticked)
	}
	if nextID > b.head() {
		for _, r := range d.released.Missing(ids.Range{First: b.head(), End: nextID}).Minus(d.keptAhead) {
			d.fresh.AddSet(d.givenUp.Missing(r))
			d.dead.AddSet(d.givenUp.Within(r))
		}
		d.keptAhead.Remove(ids.Range{End: nextID})
		b.marks = append(b.marks, mark{nextID, at})
	} else if nextID == b.head() {
		// A pause keeps its first mark, by which the earlier events had come, and its latest.
		if n := len(b.marks); n < 2 || b.marks[n-2].nextID != nextID {
			b.marks = append(b.marks, mark{nextID: nextID})
		}
		b.marks[len(b.marks)-1].at = at
	}
}
