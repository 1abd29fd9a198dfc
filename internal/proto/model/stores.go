package model

import (
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/site"
)

// Room is a store's space.
type Room struct {
	BufferBytes int64 `json:"buffer_bytes"` // room for parked events
	UsedBytes   int64 `json:"used_bytes"`   // of that, open segments included
	Full        bool  `json:"full"`         // it cannot take a copy of a buffer segment now, for whatever reason
	// DiskFull says the same of the other kinds of segment, which lie outside the buffer.
	DiskFull bool `json:"disk_full,omitempty"`
	Failing  bool `json:"failing,omitempty"` // the disk has lately refused a write, so it may not be able to seal its open segments
	// Faulty means that the reason for Failing is not a lack of room. None of the store's copies counts while that lasts.
	Faulty bool `json:"faulty,omitempty"`
	// BesideBytes is the disk's room for copies of buffer segments that are not to count as part of the buffer.
	BesideBytes int64 `json:"beside_bytes,omitempty"`
}

// Part is the IDs that a segment has verdicts for in one block.
type Part struct {
	Fill    ids.Fill     `json:"run"`
	Block   uint64       `json:"block"`
	Grade   parcel.Grade `json:"grade,omitempty"`   // verdicts of each rank form a part of their own
	Missing int          `json:"missing,omitempty"` // as in parcel.Rank
	IDs     ids.Set      `json:"ids"`
	// Masked has, in a store's offer, the IDs that were built under each mask. Stores of site version 1 leave it out.
	Masked []MaskException `json:"masked,omitempty"`
}

// Rank is the rank of the part's verdicts.
func (p Part) Rank() parcel.Rank { return parcel.Rank{Grade: p.Grade, Missing: p.Missing} }

// Provisional reports whether a better verdict on the part's IDs may have been released.
func (p Part) Provisional() bool { return p.Grade != parcel.Firm }

// CopyOrder tells a store to come to hold an intact copy, which is then
// unsettled. If it has the segment already it verifies it, and mends it if need
// be. An order for a copy that is being made is ignored.
type CopyOrder struct {
	Segment segment.ID  `json:"segment"`
	From    []site.Node `json:"from"` // other stores; intact copies first, then damaged ones
	// Unblocks means that the segment's claim, and any that wait for it, need this
	// copy. No room can be freed without them, so it may pass the buffer's limit.
	Unblocks bool `json:"unblocks,omitempty"`
	// Beside means that the copy is to take Room.BesideBytes, and none of the buffer's room.
	Beside bool `json:"beside,omitempty"`
	// StripAs asks instead for a new archive of this name, with the same verdicts and no events.
	StripAs uint64 `json:"strip_as,omitempty"`
}

// Source is a segment, where to read it, and which of its verdicts count.
//
// Its verdicts on the IDs in Lost do not count, since another segment won them.
// If one segment has several verdicts on an ID, parcel.Winners says which counts.
type Source struct {
	Segment segment.ID           `json:"segment"`
	Stores  []string             `json:"stores"`         // names, best first
	Lost    map[ids.Fill]ids.Set `json:"lost,omitempty"` // by run
}

// Counting is the verdicts that a reader is to take from the segment's sheets. A result's
// suspects are left out, since another result decides them.
func (s Source) Counting(sheets []parcel.Sheet) []parcel.Sheet {
	counting := parcel.Winners(sheets, s.Lost)
	for i := 0; i < len(counting) && s.Segment.Kind == segment.Result; i++ {
		counting[i] = counting[i].Final()
	}
	return counting
}

// RepairShare and ScrubShare are the shares of its disk's speed that a store reserves for repair and for its background scrub.
const RepairShare, ScrubShare = 0.25, 0.05
