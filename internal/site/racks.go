package site

import (
	"maps"
	"slices"
)

// RackRoom is room on the stores, by rack.
type RackRoom map[int]float64

// Usable is how much of the room can be filled by writes that each go to two racks.
// What the roomiest rack has beyond all the others together is of no use.
func (r RackRoom) Usable() float64 {
	var all, most float64
	for _, rack := range slices.Sorted(maps.Keys(r)) { // so that the sum rounds alike each time
		all, most = all+r[rack], max(most, r[rack])
	}
	return min(all, 2*(all-most))
}
