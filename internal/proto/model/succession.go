package model

import (
	"slices"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/timing"
	"valmont.example/kestrel/internal/site"
)

// Line is the order of succession: the hosts, and then the readouts that are present, each at its current address.
// The readouts argument is those of the site file.
func (o *Orders) Line(readouts []site.Node) []site.Node {
	line := slices.Clone(o.Hosts)
	for _, i := range o.ReadoutsInLine(len(readouts)) {
		line = append(line, o.Address(readouts[i]))
	}
	return line
}

// Watchers is the front of the Line. Builders stand by for those nodes.
func (o *Orders) Watchers(readouts []site.Node) []site.Node {
	line := o.Line(readouts)
	return line[:min(len(line), timing.Watchers)]
}

// ReadoutsInLine is the readouts' part of the order of succession, on a site with the given number of readouts. Before
// there are any orders it lists them all.
func (o *Orders) ReadoutsInLine(readouts int) []int {
	line := slices.DeleteFunc(slices.Clone(o.Succession), func(i int) bool { return i < 0 || i >= readouts })
	if len(line) == 0 {
		for i := range readouts {
			line = append(line, i)
		}
	}
	return line
}

// Address is where a readout of the site file runs now, which may be on a spare.
func (o *Orders) Address(readout site.Node) site.Node {
	for _, moved := range o.Moved {
		if moved.Index == readout.Index {
			return moved
		}
	}
	return readout
}

// LateFill is a fill that has ended in the ledger, and that some readout still holds. That readout may have
// taken IDs past the end while it was away. They are built as backlog whenever no fill is open.
type LateFill struct {
	OpenFill
	// Blocks is the number of blocks with which the fill ended. They hold the IDs below End.
	Blocks uint64 `json:"blocks"`
	End    uint64 `json:"end"`
	// EndNs is the beam time of the mark at Released, or 0 if control does not know it.
	EndNs int64 `json:"end_ns,omitempty"`
	// AtBoundary means that the last of those blocks has its full length.
	AtBoundary bool `json:"at_boundary,omitempty"`
	// CutShort means that the feeders' marks ended before the stop.
	CutShort bool `json:"cut_short,omitempty"`
	// Outvoted is the readouts whose own ends were outvoted, or whose machines did not hold their places at the end. Their IDs
	// from End on belong to no collision.
	Outvoted []int `json:"outvoted,omitempty"`
	// Every ID below Released has a result on two stores.
	Released uint64 `json:"released"`
	// Unfed is those of them that are dead time or incomplete because the readouts gave up on their feeders.
	Unfed ids.Set `json:"unfed,omitempty"`
	// Unbuilt is the blocks of the backlog that still lack results, in order. It is given only if every readout has left
	// that backlog on a former holder, since no holder may then have the fill's marks.
	Unbuilt []BlockIDs `json:"unbuilt,omitempty"`
}

// BlockIDs says that a block has the IDs from First up to End.
type BlockIDs struct {
	Block uint64 `json:"block"`
	First uint64 `json:"first"`
	End   uint64 `json:"end"`
}

// Settled is the first ID that feeders which return are asked for.
func (l *LateFill) Settled() uint64 {
	if len(l.Unfed) == 0 {
		return l.Released
	}
	return l.Unfed[0].First
}

// Built is the IDs that are never built again.
func (l *LateFill) Built() ids.Set { return ids.Of(ids.Range{End: l.Released}).Minus(l.Unfed) }

// LateFill returns the entry of Late for a fill, or nil.
func (o *Orders) LateFill(fill ids.Fill) *LateFill {
	if i := slices.IndexFunc(o.Late, func(l LateFill) bool { return l.Number == fill }); i >= 0 {
		return &o.Late[i]
	}
	return nil
}

// Finished reports whether a fill has ended, and nothing more of it is to be built.
func (o *Orders) Finished(fill ids.Fill) bool { return o.Epoch().Over(fill) && o.LateFill(fill) == nil }
