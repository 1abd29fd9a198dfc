// Package parcel holds what judging produces: sheets of verdicts, and the
// events that must be kept with them. The same types describe a builder's
// slice, a stage-two result and a whole archived block.
package parcel

import (
	"slices"

	"valmont.example/kestrel/event"
)

// Stored is what a segment holds of one event.
type Stored struct {
	ID uint64
	// Data is the whole event. For an Incomplete event it has the fragments that arrived, and for one that is cut down
	// to its summary, those of the boards that its streams keep.
	Data []byte
	// Summary is empty unless the event's verdict has Summaries. Package summary decodes it.
	Summary []byte
}

// Bytes is the length of the event's data and its summary together.
func (s Stored) Bytes() int { return len(s.Data) + len(s.Summary) }

// Clone returns a copy that shares no memory with s.
func (s Stored) Clone() Stored { return Stored{s.ID, slices.Clone(s.Data), slices.Clone(s.Summary)} }

// AppendFragments appends the fragments that an event has of some boards, in board order.
func AppendFragments(dst []byte, e *event.Event, boards Set) []byte {
	for board := range boards.All() {
		dst = append(dst, e.Fragment(board)...)
	}
	return dst
}

// Parcel is a sheet and, in ID order, the events that its Held verdicts name.
type Parcel struct {
	Sheet  Sheet
	Events []Stored
}

// Events calls add for each event of a sequence, until add fails. An event's
// bytes are valid only during add.
type Events func(add func(Stored) error) error
