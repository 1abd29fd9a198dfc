package sim

import (
	"maps"
	"slices"

	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/mirror/mirrortest"
)

// content is a segment's parcels, which are never changed.
type content []*parcel.Parcel

func bytesOf(parcels ...*parcel.Parcel) (bytes int64) {
	for _, p := range parcels {
		bytes += 10 + 100*int64(len(p.Events))
	}
	return bytes
}

func (c content) id(kind segment.Kind, name uint64) segment.ID {
	return segment.ID{Kind: kind, Name: name, Bytes: bytesOf(c...)}
}

func (c content) sheets() []parcel.Sheet {
	sheets := make([]parcel.Sheet, len(c))
	for i, p := range c {
		sheets[i] = p.Sheet
	}
	return sheets
}

func (c content) withoutEvents() (bare content) {
	for _, p := range c {
		bare = append(bare, &parcel.Parcel{Sheet: p.Sheet})
	}
	return bare
}

func (c content) holds(run uint32, id uint64) bool {
	return slices.ContainsFunc(c, func(p *parcel.Parcel) bool {
		return p.Sheet.Run == run && slices.ContainsFunc(p.Events, func(e parcel.Stored) bool { return e.ID == id })
	})
}

// openSegment is a buffer segment that is not sealed.
type openSegment struct {
	file    string
	name    uint64
	parcels content
	synced  int
}

type sealedFile struct {
	id segment.ID
	content
}

// storeDisk is a store's files, as its kernel sees them.
type storeDisk struct {
	ledger   string
	mirror   mirrortest.Memory
	sealed   map[segment.ID]content
	unsealed []*openSegment
	unlinked []sealedFile // since the last sync of a folder
	foreign  int64        // bytes of the buffer that something else has taken
}

func (d *storeDisk) loseUnsynced(w *world) {
	d.mirror.LosePower()
	for _, f := range d.unsealed {
		f.parcels = slices.Clip(f.parcels[:f.synced+w.random.IntN(len(f.parcels)-f.synced+1)])
	}
	for _, f := range d.unlinked {
		if w.oneIn(2) {
			d.sealed[f.id] = f.content
		}
	}
	d.unlinked = nil
}

func (d *storeDisk) snapshot() storeDisk {
	copied := storeDisk{ledger: d.ledger, mirror: d.mirror.Clone(), sealed: maps.Clone(d.sealed)}
	for _, f := range d.unsealed {
		copied.unsealed = append(copied.unsealed, &openSegment{f.file, f.name, slices.Clone(f.parcels), f.synced})
	}
	return copied
}

func (d *storeDisk) bufferUsed() int64 {
	used := d.foreign
	for id := range d.sealed {
		if id.Kind == segment.Buffer {
			used += id.Bytes
		}
	}
	for _, f := range d.unsealed {
		used += bytesOf(f.parcels...)
	}
	return used
}
