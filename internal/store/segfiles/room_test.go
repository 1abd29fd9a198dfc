package segfiles

import (
	"testing"

	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/util/disk/disktest"
)

func TestCalibratorsLeaveMostOfTheDiskToEvents(t *testing.T) {
	memory := disktest.New()
	s := open(t, memory, 4<<30)
	memory.SetFree(1 << 40)
	s.measureDisk()
	fifth := s.room.space.Bytes / 5
	for i, step := range []struct {
		kind  segment.Kind
		bytes int64
		room  bool
	}{{segment.Archive, 2 * fifth, true}, {segment.Release, fifth, true}, {segment.Release, fifth, false}, {segment.Release, -fifth, true}} {
		if s.room.count(step.kind, false, step.bytes); s.RoomForCalibrators() != step.room {
			t.Errorf("after step %d, room is not %v", i, step.room)
		}
	}
}
