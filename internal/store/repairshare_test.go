package store

import (
	"log/slog"
	"testing"

	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/store/segfiles"
	"valmont.example/kestrel/internal/util/disk/disktest"
	"valmont.example/kestrel/internal/util/telemetry"
)

func TestEveryDiskHasRoomForItsShareOfALostStoresBacklog(t *testing.T) {
	const bufferBytes = 1 << 30
	for _, c := range []struct {
		racks []int
		share float64
	}{{[]int{0, 1, 2}, 0.5}, {[]int{0, 1, 2, 3, 4}, 0.25}, {[]int{0, 0, 1, 1}, 1}, {[]int{0, 1}, 0}} {
		var stores []site.Node
		for _, rack := range c.racks {
			stores = append(stores, site.Node{Rack: rack})
		}
		for _, diskBytes := range []int64{bufferBytes / 2, bufferBytes, bufferBytes * 3 / 2, 3 * bufferBytes} {
			memory := disktest.New()
			memory.SetFree(segfiles.DiskReserveBytes + diskBytes)
			s, err := Open(Config{FS: memory, BufferBytes: bufferBytes, RepairShare: site.RepairShare(stores, 0), Metrics: telemetry.NewSet(), Log: slog.New(slog.DiscardHandler)})
			if err != nil {
				t.Fatal(err)
			}
			room := s.files.Room()
			least := min(bufferBytes, int64(float64(diskBytes)/(1.11+c.share)))
			if room.BesideBytes < int64(float64(room.BufferBytes)*c.share) || room.BufferBytes+room.BesideBytes > diskBytes || room.BufferBytes < least {
				t.Errorf("in racks %v, a disk of %d bytes has the room %+v", c.racks, diskBytes, room)
			}
		}
	}
}

func TestRoomThatIsLeftForRepairDoesNotMakeADiskFull(t *testing.T) {
	memory := disktest.New()
	memory.SetFree(segfiles.DiskReserveBytes + 80<<20)
	s, err := Open(Config{FS: memory, BufferBytes: 1 << 30, RepairShare: 0.5, Metrics: telemetry.NewSet(), Log: slog.New(slog.DiscardHandler)})
	if err != nil {
		t.Fatal(err)
	}
	if h := s.files.Health(s.Clock.Now()); h.Full {
		t.Errorf("%+v", h)
	}
}

func TestStoresOnOneDiskDoNotEachCountOnItsFreeRoom(t *testing.T) {
	const diskBytes, stores = 3 << 30, 3
	memory := disktest.New()
	memory.SetFree(segfiles.DiskReserveBytes + diskBytes)
	s, err := Open(Config{
		FS: memory, BufferBytes: 1 << 30, RepairShare: 0.5, StoresOnDisk: func() int { return stores },
		Metrics: telemetry.NewSet(), Log: slog.New(slog.DiscardHandler),
	})
	if err != nil {
		t.Fatal(err)
	}
	if room := s.files.Room(); stores*(room.BufferBytes+room.BesideBytes) > diskBytes || room.BesideBytes < room.BufferBytes/2 {
		t.Errorf("each has the room %+v", room)
	}
}
