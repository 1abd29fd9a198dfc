package segfiles

import (
	"errors"
	"io/fs"
	"time"

	"valmont.example/kestrel/internal/util/disk"
)

const (
	// warnAhead is the length of one fill. A disk that will be full sooner than that counts as filling.
	warnAhead = 12 * time.Hour
	// The archive's growth is measured over growthWindow, and extrapolated at most
	// trustedWindows times as far as it has been measured.
	growthWindow   = 10 * time.Minute
	trustedWindows = 100
	// lowPercent is the free share of the disk below which it counts as filling, whatever has used the rest.
	lowPercent = 2
	// leastRoomBytes is about two of a builder's largest writes.
	leastRoomBytes = 64 << 20
	// refusalShown is how long a refused write is reported, so that a disk which fails now and then does not look well
	// in between.
	refusalShown = 2 * time.Second
)

// Health is the state of a store's disk.
type Health struct {
	Bytes, FreeBytes int64   // FreeBytes leaves out the reserve
	GrowthPerS       float64 // bytes of results and archives
	FullInS          float64 // at that pace, or 0 if they are not growing
	Filling          bool    // someone must make room
	Full             bool    // no room for events
	Failing          bool    // it refuses writes for another reason
}

// openFile opens a file for reading. If permission is denied, it remembers the path for an alarm, and does not treat
// the file as damaged.
func (s *Files) openFile(path string, from disk.Source) (disk.File, error) {
	f, err := s.FS.Open(path, from)
	if errors.Is(err, fs.ErrPermission) {
		s.denied.Store(&path)
	}
	return f, err
}

// Denied reports whether a file that the store was not permitted to read still cannot be read.
func (s *Files) Denied() bool {
	path := s.denied.Swap(nil)
	if path != nil {
		if f, err := s.openFile(*path, disk.Cache); err == nil {
			_ = f.Close() // only opened
		}
	}
	return s.denied.Load() != nil
}

// growth follows the total size of results and archives. Free space would be a poor guide to the trend, since the
// buffer grows and shrinks in it.
type growth []sample

type sample struct {
	at    time.Time
	bytes int64
}

func (g *growth) observe(now time.Time, bytes int64) (perS float64, watched time.Duration) {
	if len(*g) == 0 || now.Sub((*g)[len(*g)-1].at) >= time.Second {
		*g = append(*g, sample{now, bytes})
	}
	for now.Sub((*g)[0].at) > growthWindow {
		*g = (*g)[1:]
	}
	first := (*g)[0]
	watched = now.Sub(first.at)
	return max(0, float64(bytes-first.bytes)/max(watched.Seconds(), 1)), watched
}

// Health gives the disk's state as Tend last measured it. Call it at least once a second.
func (s *Files) Health(now time.Time) Health {
	r := &s.room
	r.mu.Lock()
	defer r.mu.Unlock()
	perS, watched := r.growth.observe(now, r.archived)
	h := Health{Bytes: r.space.Bytes, FreeBytes: max(0, r.space.FreeBytes-DiskReserveBytes), GrowthPerS: perS}
	if perS > 0 {
		h.FullInS = float64(h.FreeBytes) / perS
	}
	if r.failing {
		r.refusedAt = now
	}
	refusing, measured := now.Sub(r.refusedAt) < refusalShown, h.Bytes > 0
	whole := Buffer{Limit: r.Limit, Disk: r.Disk, Used: r.Used} // the room that is left for repair is free
	diskBound := r.Disk < r.Limit && whole.left(offeredPercent) < min(r.Limit/8, leastRoomBytes)
	h.Full = diskBound || refusing && disk.OutOfSpace(r.refusal)
	h.Failing = refusing && !disk.OutOfSpace(r.refusal)
	soon := perS > 0 && h.FullInS < min(warnAhead, trustedWindows*watched).Seconds()
	h.Filling = !h.Full && measured && (soon || h.FreeBytes < h.Bytes/100*lowPercent)
	return h
}

// isDiskError reports whether a write failed through the fault of the disk or its file system, and not for lack of
// room, memory or permission.
func isDiskError(err error) bool { return disk.Damaged(err) && !disk.OutOfSpace(err) }
