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

// RepairShare is how much a store in a rack may have to take on after one loss, as a share of what it holds. The other
// racks share a lost one's copies. With only two racks, just a lost store can be made up for, by its neighbours.
func RepairShare(stores []Node, rack int) float64 {
	sizes := map[int]int{}
	for _, n := range stores {
		sizes[n.Rack]++
	}
	lost, left := 1, sizes[rack]-1
	if len(sizes) > 2 {
		for other, size := range sizes {
			if other != rack {
				lost = max(lost, size)
			}
		}
		left = len(stores) - lost
	}
	if left <= 0 {
		return 0
	}
	return min(1, float64(lost)/float64(left))
}

// DiskPerBufferByte is the bytes of disk that a store needs for each byte of its buffer, given its RepairShare. If repair
// can take room beside the buffer, results keep a further tenth, since without them stage two could free nothing.
func DiskPerBufferByte(repairShare float64) float64 {
	if repairShare == 0 {
		return 1
	}
	return 1 + repairShare + 0.1
}
