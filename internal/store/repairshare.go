package store

import (
	"context"
	"time"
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
