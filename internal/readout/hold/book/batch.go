package book

import (
	"sort"
	"time"

	"valmont.example/kestrel/internal/format/ids"
)

// Batch is the records of consecutive events, written together. It is the unit
// that is freed and spilled. Events and Spans are never changed in place, so a
// copy of a Batch stays readable while the book moves on.
type Batch struct {
	ids.Range
	FirstNs int64   // beam time of the first event
	Events  []Event // nil once spilled
	Spans   []Span  // the records end to end in memory; nil once spilled
	Place   Place   // set once spilled
}

// Event locates one record in its batch, and in time.
type Event struct {
	End     uint32 // bytes in the batch up to the end of this record
	AfterNs uint32 // since FirstNs; never decreases
}

// Span is some bytes of one page of memory.
type Span struct{ At, Bytes int }

// Place is where a batch lies in the spill. Files are numbered from 1.
type Place struct {
	File      uint64
	At, Bytes int64
}

// Spilled reports whether the batch has left memory for the disk.
func (b *Batch) Spilled() bool { return b.Place.File != 0 }

// Bytes is the length of the records of a batch that is in memory.
func (b *Batch) Bytes() int { return int(b.Events[len(b.Events)-1].End) }

func (b *Batch) timeOf(id uint64) int64 { return b.FirstNs + int64(b.Events[id-b.First].AfterNs) }

// residenceStep is the most by which one event's residence is overstated.
const residenceStep = 500 * time.Microsecond

// leave reports the residence of the events r of the batch, which stop needing
// memory now. Close events are reported together, with the age of the oldest.
func (b *Batch) leave(r ids.Range, nowNs int64, report func(time.Duration, uint64)) {
	for !r.Empty() {
		oldest := b.timeOf(r.First)
		n := uint64(sort.Search(int(r.Len()), func(i int) bool {
			return b.timeOf(r.First+uint64(i)) > oldest+int64(residenceStep)
		}))
		report(time.Duration(max(nowNs-oldest, 0)), n)
		r.First += n
	}
}
