// Package parcel holds what judging produces: sheets of verdicts, and the
// events that must be kept with them. The same types describe a builder's
// slice, a stage-two result and a whole archived block.
package parcel

// Stored holds the bytes of a whole event. For an Incomplete event it holds the fragments that arrived.
type Stored struct {
	ID   uint64
	Data []byte
}

// Parcel is a sheet and, in ID order, the events that its Held verdicts name.
type Parcel struct {
	Sheet  Sheet
	Events []Stored
}

// Events calls add for each event of a sequence, until add fails. An event's
// Data is valid only during add.
type Events func(add func(Stored) error) error
