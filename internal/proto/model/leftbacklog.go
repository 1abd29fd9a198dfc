package model

import (
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/site"
)

// LeftBacklog says that a machine lost a readout's place while it held events that may have no other copy. The new holder
// asks that machine for the events that it lacks.
type LeftBacklog struct {
	// At is the former holder.
	At site.Node `json:"at"`
	// The events are of earlier fills, or lie in the first so many Blocks of Fill, or come before the next one that the
	// new holder has received.
	Fill   ids.Fill `json:"run"`
	Blocks uint64   `json:"blocks"`
	// GivenUp means that an operator has said not to wait for that machine. It is still asked while it answers.
	GivenUp bool `json:"given_up,omitempty"`
}

// LateBacklogs lists the fills up to one that have ended while some of their events waited in the readouts' spills.
func (o *Orders) LateBacklogs(upTo ids.Fill) (fills []*LateFill) {
	for i := range o.Late {
		if late := &o.Late[i]; late.Number <= upTo && late.Released < late.End {
			fills = append(fills, late)
		}
	}
	return fills
}

// LeftBacklogFor returns the backlog that another machine has left to a readout, or nil.
func (o *Orders) LeftBacklogFor(readout site.Node) *LeftBacklog {
	for i := range o.LeftBacklogs {
		if left := &o.LeftBacklogs[i]; left.At.Index == readout.Index && !left.At.SameAddress(readout) {
			return left
		}
	}
	return nil
}
