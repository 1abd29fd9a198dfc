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
}

// Since says in words where the mask begins.
func (m Mask) Since() string {
	if m.Run == 0 {
		return "from the next run on"
	}
	return fmt.Sprintf("from ID %d of run %d on", m.FromID, m.Run)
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
