package segfiles

// When the buffers are too full for repair, a parked segment's lost copy is made *beside* the buffer. It then takes the
// disk's room, as a result does, and none of the beam's. An empty file next to it says so across restarts. If that file
// is lost, the copy only counts as part of the buffer.

import (
	"errors"
	"io/fs"
	"strings"

	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/util/disk"
)

const besideSuffix = ".beside"

func besidePath(id segment.ID) string { return Path(id) + besideSuffix }

// markedBeside lists the segments that the entries of a folder mark as lying beside the buffer.
func markedBeside(dir string, entries []disk.Entry) map[segment.ID]bool {
	marked := map[segment.ID]bool{}
	for _, e := range entries {
		if name, isMark := strings.CutSuffix(e.Name, besideSuffix); isMark {
			if id, ok := sealedAt(dir + "/" + name); ok {
				marked[id] = true
			}
		}
	}
	return marked
}

// markBeside makes a segment's mark, which is durable once its folder is synced.
func (s *Files) markBeside(id segment.ID) error {
	f, err := s.FS.Create(besidePath(id))
	if errors.Is(err, fs.ErrExist) {
		return nil
	} else if err != nil {
		return err
	}
	return f.Close()
}

// unmarkBeside removes the mark of a segment that is not here. One that stays is removed at the next start.
func (s *Files) unmarkBeside(id segment.ID) { _ = s.FS.Remove(besidePath(id)) }

// besideLeft is the bytes that further copies may take beside the buffer. Together they get half of what the disk has
// beyond a full buffer, or the room that was left for them. The rest is for results, without which nothing is freed.
func (r *room) besideLeft() int64 {
	reserved := min(int64(float64(r.capacity())*r.repairShare)-r.beside, r.own()-max(r.capacity(), r.Used))
	return max(0, (r.own()-r.Limit-r.beside)/2, reserved)
}

// own is Disk, with only this store's share of the free room.
func (r *room) own() int64 {
	free := max(0, r.Disk-r.Used)
	return r.Disk - free + free/int64(max(r.stores, 1))
}

// LeaveRoomForRepair keeps the buffer so small that the disk can hold the given share of it again, beside it.
// That room cannot be found later: by then it is the beam's. So many stores are on the disk.
func (s *Files) LeaveRoomForRepair(share float64, stores int) {
	s.room.mu.Lock()
	s.room.repairShare, s.room.stores = share, stores
	s.room.mu.Unlock()
	s.measureDisk()
}

func (r *room) spareForRepair() {
	if r.repairShare > 0 {
		r.Spared = max(0, r.Disk-int64(float64(r.own()+r.beside)/site.DiskPerBufferByte(r.repairShare)))
	}
}
