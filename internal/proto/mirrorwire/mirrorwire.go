// Package mirrorwire holds the messages by which a store keeps a mirror of the ledger.
// They travel in the store's calls to control. Package mirror has both sides of the protocol.
package mirrorwire

import (
	"cmp"

	"valmont.example/kestrel/internal/format/ids"
)

// Position names a commit. The zero Position is before all others.
type Position struct {
	// Era is when the commit's leader began, in Unix microseconds. Unlike a count, it
	// differs between two leaders that went on from the same backup.
	Era int64  `json:"era"`
	Seq uint64 `json:"seq"` // counts commits, through all eras
	// Term and Run are the newest at that commit. Neither may ever be used again.
	Term uint64  `json:"term"`
	Run  ids.Run `json:"run"`
}

// Compare orders positions, the later leader's last.
func (p Position) Compare(o Position) int {
	return cmp.Or(cmp.Compare(p.Era, o.Era), cmp.Compare(p.Seq, o.Seq))
}

// Later returns the later of two positions.
func Later(a, b Position) Position {
	if a.Compare(b) < 0 {
		return b
	}
	return a
}

// Report is a store's part of each call to the ledger.
type Report struct {
	Mark Position `json:"mark,omitzero"` // the last commit that it was told is safe
	Copy Position `json:"copy,omitzero"` // how far its mirror reaches
	// Bytes is the length of the mirror if the store has it open and can append more frames, or else 0.
	Bytes int64 `json:"bytes,omitempty"`
	// Feed is the feed that the store is writing, and Frames how many of its frames are synced.
	Feed   uint64 `json:"feed,omitempty"`
	Frames int    `json:"frames,omitempty"`
	Failed uint64 `json:"failed,omitempty"` // the last feed that it could not write
	Piece  *Piece `json:"piece,omitempty"`  // answers Orders.Read
}

// Piece is some bytes of a mirror. One with no data marks the end.
type Piece struct {
	Offset int64  `json:"offset"`
	Data   []byte `json:"data,omitempty"`
}

// Orders is the ledger's part of each reply. A frame is repeated until it is reported.
type Orders struct {
	Mark Position `json:"mark,omitzero"`
	// Feed is set if the store keeps its rack's mirror. Frame 0 of a feed begins a new file, which replaces the old one
	// once it is consistent.
	Feed  uint64 `json:"feed,omitempty"`
	Index int    `json:"index,omitempty"`
	Frame []byte `json:"frame,omitempty"`
	// After is set if the feed continues the store's mirror, which must end at this commit. Frame 0 is then appended to it.
	After Position `json:"after,omitzero"`
	Read  *int64   `json:"read,omitempty"` // send the piece at this offset
}

// Urgent reports whether the ledger waits for the store's next call.
func (o Orders) Urgent() bool { return len(o.Frame) > 0 || o.Read != nil }
