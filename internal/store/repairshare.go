package store

import (
	"context"
	"time"

	"valmont.example/kestrel/internal/site"
)

func (s *Store) leaveRoomForRepair() {
	if s.StoresOnDisk != nil {
		s.files.LeaveRoomForRepair(s.RepairShare, s.StoresOnDisk())
	} else if s.RepairShare > 0 {
		s.files.LeaveRoomForRepair(s.RepairShare, 1)
	}
}

// followNeighbours counts the stores on the disk again, since some may start after this one.
func (s *Store) followNeighbours(ctx context.Context) error {
	if s.Clock.Wait(ctx, 5*time.Second, nil) {
		s.leaveRoomForRepair()
	}
	return nil
}

// repairShare is how much a store in a rack may have to take on after one loss, as a share of what it holds. The other
// racks share a lost one's copies. With only two racks, just a lost store can be made up for, by its neighbours.
func repairShare(stores []site.Node, rack int) float64 {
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
