package site

import (
	"fmt"
	"maps"
	"slices"
)

// Warnings lists the ways in which a valid site survives less than it could.
func (s *Site) Warnings() []string {
	var warnings []string
	if len(s.perRack(Store)) < 3 {
		warnings = append(warnings, "stores are in only two racks, so losing either stops all writes")
	}
	racks, members := s.perRack(Control), len(s.Of(Control))
	for _, rack := range slices.Sorted(maps.Keys(racks)) {
		if racks[rack] > members/2 {
			warnings = append(warnings, fmt.Sprintf("rack %d has %d of the %d control nodes, so destroying it can lose the ledger", rack, racks[rack], members))
		}
	}
	return warnings
}

func (s *Site) perRack(role Role) map[int]int {
	count := map[int]int{}
	for _, n := range s.Of(role) {
		count[n.Rack]++
	}
	return count
}
