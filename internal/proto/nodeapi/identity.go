package nodeapi

import (
	"fmt"

	"github.com/zeebo/xxh3"

	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/site"
)

// Protocol keeps out the programs from before there were site versions, which follow only orders with their own number.
// It is never raised again: package siteversion governs later changes.
const Protocol = 5

// Layout is a digest of a site file's cabling.
type Layout struct {
	Readouts int    `json:"readouts"`
	Boards   int    `json:"boards"`
	Cabling  uint64 `json:"cabling"` // a hash of Detector.Cabling
}

// LayoutOf is the layout that a site has today.
func LayoutOf(s *site.Site) Layout {
	d := model.DetectorOf(s)
	return Layout{Readouts: len(d.Cabling), Boards: d.Boards, Cabling: xxh3.HashString(fmt.Sprint(d.Cabling))}
}

// SumOfReadouts is a hash of the readouts' addresses and boards, in order.
func SumOfReadouts(readouts []site.Node) uint64 {
	var text []byte
	for _, n := range readouts {
		text = fmt.Appendln(text, n.DataAddr(), n.Boards)
	}
	return xxh3.Hash(text)
}
