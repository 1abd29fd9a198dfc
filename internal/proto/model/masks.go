package model

import (
	"fmt"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/site"
)

// Mask is all the boards that are masked, and since when.
type Mask struct {
	Boards parcel.Set `json:"masked"`
	Run    ids.Run    `json:"run"` // 0 if none is being taken
	FromID uint64     `json:"from_id"`
	// CoversFromID is set in the answer to a new mask. It is the first ID that had no result yet. Events from there up to
	// FromID also get the mask if the readouts cannot supply its boards.
	CoversFromID *uint64 `json:"covers_from_id,omitempty"`
}

// MaskException lists events that were decided with these boards masked, although their run's Masks give them another
// mask. Most are events that were waiting for a board when it was masked. The IDs can include dead time.
type MaskException struct {
	Boards parcel.Set `json:"boards"`
	IDs    ids.Set    `json:"ids"`
}

// Since says in words where the mask begins.
func (m Mask) Since() string {
	if m.Run == 0 {
		return "from the next run on"
	}
	since := fmt.Sprintf("from ID %d of run %d on", m.FromID, m.Run)
	if m.CoversFromID != nil {
		since += fmt.Sprintf(", and in any earlier events from ID %d on that are waiting for a masked board", *m.CoversFromID)
	}
	return since
}

// AutoMasks is what a site's auto_mask has done, and what it cannot do.
type AutoMasks struct {
	// Masked has the boards that the policy has masked, and will put back.
	Masked parcel.Set `json:"masked,omitempty"`
	// Spared has the sick boards that its list `never` keeps it from masking.
	Spared parcel.Set `json:"spared,omitempty"`
	// Excess has the sick boards that are too many to mask.
	Excess parcel.Set `json:"excess,omitempty"`
}

// BoardsOf returns a readout's boards.
func BoardsOf(readout site.Node) parcel.Set {
	return parcel.SetBelow(readout.FirstBoard + readout.Boards).Minus(parcel.SetBelow(readout.FirstBoard))
}

// AllMasked reports whether a node is a readout whose boards are all masked, so that no event needs it.
func AllMasked(n site.Node, masked parcel.Set) bool {
	for board := range n.Boards {
		if !masked.Has(n.FirstBoard + board) {
			return false
		}
	}
	return n.Boards > 0
}
