package segfiles

import (
	"cmp"
	"errors"
	"math"
	"sync"
	"time"

	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/util/disk"
	"valmont.example/kestrel/internal/util/telemetry"
)

// DiskReserveBytes of the file system are never given to parking or copying.
const DiskReserveBytes = 256 << 20

// ErrFull means that the buffer has no room for this kind of write.
var ErrFull = errors.New("the buffer is full")

// ErrFailing means that the disk has refused a write, and not yet taken another.
var ErrFailing = errors.New("the disk is refusing writes")

// room counts the bytes of buffer segments, each record from when its head arrives.
type room struct {
	fill, peak *telemetry.Gauge

	mu sync.Mutex
	Buffer
	archived int64 // bytes of results and archives
	released int64 // bytes of releases and payloads, as RoomForCalibrators counts them
	beside   int64 // bytes of the buffer segments that lie beside the buffer
	// repairShare is the room that repair may need beside the buffer, as a share of the buffer.
	repairShare float64
	stores      int // that are on the disk
	space       disk.Space
	growth      growth

	failing   bool
	refusal   error // the last
	refusedAt time.Time
}

func (r *room) init(limit int64, metrics *telemetry.Set) {
	r.Limit, r.Disk = limit, limit
	r.fill, r.peak = metrics.Gauge("buffer_fill"), metrics.Gauge("buffer_fill_peak")
}

func (r *room) add(bytes int64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.change(bytes)
}

// count adds a sealed segment's bytes to the totals. They are negative for a segment that is deleted.
func (r *room) count(kind segment.Kind, beside bool, bytes int64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if kind == segment.Release {
		r.released += bytes + int64(cmp.Compare(bytes, 0))*releaseSegmentCost
	}
	switch {
	case beside:
		r.beside += bytes
	case kind == segment.Buffer:
		r.change(bytes)
	default:
		r.archived += bytes
	}
}

func (r *room) change(bytes int64) {
	r.Used += bytes
	fill, _ := r.Offer()
	r.fill.Set(fill)
	r.peak.Raise(fill)
}

func (r *room) take(purpose Purpose, event bool, bytes int64) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.Fits(purpose, event, bytes) {
		return ErrFull
	}
	r.change(bytes)
	return nil
}

// setFailing records why the disk refused a write, or with nil that it works again. It reports whether the state has
// changed.
func (r *room) setFailing(cause error, now time.Time) (changed bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	changed, r.failing = r.failing != (cause != nil), cause != nil
	if r.failing {
		r.refusal, r.refusedAt = cause, now
	}
	return changed
}

// spare is the bytes that the file system has left besides its reserve.
func (r *room) spare() int64 {
	if r.space.Bytes == 0 { // it cannot be measured
		return math.MaxInt64
	}
	return max(0, r.space.FreeBytes-DiskReserveBytes)
}

func (r *room) isFailing() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.failing
}

// measureDisk shrinks the buffer to what the file system can hold, so that the
// ledger sees the true fill and sheds in time.
func (s *Files) measureDisk() {
	space, err := s.FS.Space()
	if err != nil {
		return // a full disk then shows as a failed write
	}
	r := &s.room
	r.mu.Lock()
	defer r.mu.Unlock()
	r.space, r.Disk = space, max(0, r.Used+space.FreeBytes-DiskReserveBytes)
	r.spareForRepair()
	r.change(0)
}

// Offer is what writers are told: the buffer's fill, and the bytes of events it would take.
func (s *Files) Offer() (fill float64, bytes int64) {
	s.room.mu.Lock()
	defer s.room.mu.Unlock()
	return s.room.Offer()
}

// Spare is the bytes that results and archives can take without touching the disk's reserve.
func (s *Files) Spare() int64 {
	s.room.mu.Lock()
	defer s.room.mu.Unlock()
	return s.room.spare()
}

// releaseSegmentCost is added to each segment of a release or a payload, so that their number is bounded too.
const releaseSegmentCost = 16 << 10

// RoomForCalibrators reports whether a calibrator may store more. Payloads are never deleted, so they must leave three quarters
// of the disk for events. They may use half of the reserve, since a full buffer may be waiting for one.
func (s *Files) RoomForCalibrators() bool {
	r := &s.room
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.space.Bytes == 0 { // it cannot be measured
		return r.released < r.Limit/4
	}
	return r.space.FreeBytes > DiskReserveBytes/2 && r.released < r.space.Bytes/int64(max(r.stores, 1))/4
}

// Room is what the ledger is told.
func (s *Files) Room() model.Room {
	r := &s.room
	r.mu.Lock()
	defer r.mu.Unlock()
	room := r.Room()
	room.Full, room.DiskFull = room.Full || r.failing, r.spare() == 0 || r.failing
	room.Failing = r.failing || s.Clock.Now().Sub(r.refusedAt) < refusalShown
	room.Faulty = room.Failing && isDiskError(r.refusal)
	room.BesideBytes = r.besideLeft()
	return room
}
