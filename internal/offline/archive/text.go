package archive

import (
	"fmt"
	"strings"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
)

// RangesText writes a set as inclusive ranges, the first few only.
func RangesText(set ids.Set) string {
	const shown = 10
	if len(set) == 0 {
		return "none"
	}
	var parts []string
	for _, r := range set[:min(len(set), shown)] {
		if r.Len() == 1 {
			parts = append(parts, fmt.Sprint(r.First))
		} else {
			parts = append(parts, fmt.Sprintf("%d-%d", r.First, r.End-1))
		}
	}
	if len(set) > shown {
		parts = append(parts, "...")
	}
	return strings.Join(parts, ",")
}

// BoardsText writes a list of boards as RangesText does.
func BoardsText(boards []uint16) string {
	var set ids.Set
	for _, board := range boards {
		set.Add(ids.One(uint64(board)))
	}
	return RangesText(set)
}

// BoardSetText writes a set of boards as BoardsText does.
func BoardSetText(set parcel.Set) string {
	var boards []uint16
	for board := range set.All() {
		boards = append(boards, uint16(board))
	}
	return BoardsText(boards)
}
