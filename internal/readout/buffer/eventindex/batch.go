package eventindex

import (
	"slices"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/ring"
)

// A batch has at most MaxBatchEvents events, and fewer than BatchBytes before its last event. That bounds how much must
// be read from the spill to get one event.
const (
	BatchBytes     = 256 << 10
	MaxBatchEvents = 4096
)

// Batch holds the records of consecutive events. It is the unit that is freed and spilled. Parts are never changed in
// place, so a copy of a Batch stays readable while the index moves on.
type Batch struct {
	ids.Range
	// The events' beam times are taken to be evenly spaced from FirstNs to LastNs.
	FirstNs, LastNs int64
	Parts           []Part // nil once spilled
	Place           Place  // set once spilled
}

// Part is one feeder's data for each event of a batch. An event's record is its parts joined end to end.
type Part struct {
	// The batch's event i is Data[Offsets[i]:Offsets[i+1]].
	Offsets []uint32
	Data    []byte
	Lease   *ring.Lease // of Data
}

// NewBatch returns a batch of one part. That is the usual kind, and takes one allocation.
func NewBatch(r ids.Range, firstNs, lastNs int64, part Part) *Batch {
	both := &struct {
		Batch
		parts [1]Part
	}{Batch{Range: r, FirstNs: firstNs, LastNs: lastNs}, [1]Part{part}}
	both.Parts = both.parts[:]
	return &both.Batch
}

// Place is where a batch lies in the spill. Files are numbered from 1.
type Place struct {
	File      uint64
	At, Bytes int64
}

// Spilled reports whether the batch has left memory for the disk.
func (b *Batch) Spilled() bool { return b.Place.File != 0 }

// Bytes is the length of the records of a batch that is in memory.
func (b *Batch) Bytes() int { return b.BytesBefore(b.End) }

// BytesBefore is the length of the records before that of id.
func (b *Batch) BytesBefore(id uint64) (bytes int) {
	for i := range b.Parts {
		offsets := b.Parts[i].Offsets
		bytes += int(offsets[id-b.First] - offsets[0])
	}
	return bytes
}

// Cut returns the events r of a batch that is in memory, as a new batch. It pins nothing.
func (b *Batch) Cut(r ids.Range) *Batch {
	cut := NewBatch(r, b.timeOf(r.First), b.timeOf(r.End-1), Part{})
	cut.Parts = slices.Grow(cut.Parts[:0], len(b.Parts))
	for _, p := range b.Parts {
		cut.Parts = append(cut.Parts, Part{p.Offsets[r.First-b.First : r.End-b.First+1], p.Data, p.Lease})
	}
	return cut
}

// Pin keeps the batch's memory until Unpin.
func (b *Batch) Pin() {
	for i := range b.Parts {
		b.Parts[i].Lease.Pin()
	}
}

// Unpin undoes Pin.
func (b *Batch) Unpin() {
	for i := range b.Parts {
		b.Parts[i].Lease.Unpin()
	}
}

// Fill is the share of a ring that cannot be reused while the batch is pinned. With several rings it is the highest
// such share.
func (b *Batch) Fill() (fill float64) {
	for i := range b.Parts {
		fill = max(fill, b.Parts[i].Lease.Fill())
	}
	return fill
}

// inBoardsRing reports whether some of the batch comes from a feeder that cannot be made to wait.
func (b *Batch) inBoardsRing() bool {
	return slices.ContainsFunc(b.Parts, func(p Part) bool { return !p.Lease.Reserved })
}

// ringShare is the share of a ring that the batch's own records take. With several rings it is the highest such share.
func (b *Batch) ringShare() (share float64) {
	for _, p := range b.Parts {
		share = max(share, float64(p.Offsets[b.Len()]-p.Offsets[0])/float64(p.Lease.RingBytes()))
	}
	return share
}

func (b *Batch) spacingNs() float64 { return float64(b.LastNs-b.FirstNs) / float64(max(b.Len()-1, 1)) }

func (b *Batch) timeOf(id uint64) int64 { return b.FirstNs + int64(b.spacingNs()*float64(id-b.First)) }

// residenceStep is the most by which one event's residence is overstated.
const residenceStep = 500 * time.Microsecond

// leave reports how long the events r of the batch have stayed in memory, now that they no longer need it. Events that
// came close together are reported as one group, with the age of the oldest.
func (b *Batch) leave(r ids.Range, nowNs int64, report func(time.Duration, uint64)) {
	together := 1 + uint64(float64(residenceStep)/max(b.spacingNs(), 1))
	for ; !r.Empty(); r.First += together {
		report(time.Duration(max(nowNs-b.timeOf(r.First), 0)), min(together, r.Len()))
	}
}
