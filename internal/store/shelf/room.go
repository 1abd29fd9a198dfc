package shelf

import (
	"errors"
	"sync"
	"time"

	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/api"
	"valmont.example/kestrel/internal/store/disk"
	"valmont.example/kestrel/internal/util/telemetry"
)

// How far, in percent, each kind of write may fill the buffer. Only stage two
// frees room, and it takes only segments that are on two racks and whose
// neighbours' verdicts can be written, so parking must stop first. Results and
// archives are outside the buffer, and bounded by the disk alone.
const (
	offeredPercent = 94 // what writers are told; the gap to the next covers their writes in flight
	parkingPercent = 96
	copyingPercent = 98
	sheetsPercent  = 100
	wholeDisk      = -1 // in place of a percentage: past the buffer's limit

	// diskReserveBytes of the file system are never given to parking or copying.
	diskReserveBytes = 256 << 20
)

// ErrFull means that the buffer has no room for this kind of write.
var ErrFull = errors.New("the buffer is full")

// ErrFailing means that the disk has refused a write, and not yet taken another.
var ErrFailing = errors.New("the disk is refusing writes")

// room counts the bytes of buffer segments, each record from when its head arrives.
type room struct {
	fill, peak *telemetry.Gauge

	mu       sync.Mutex
	limit    int64 // as configured
	capacity int64 // the limit, or less if the disk is smaller
	disk     int64 // what the file system could hold of them
	used     int64
	archived int64 // bytes of results and archives
	space    disk.Space
	growth   growth

	failing   bool
	refusal   error // the last
	refusedAt time.Time
}

func (r *room) init(limit int64, metrics *telemetry.Set) {
	r.limit, r.capacity, r.disk = limit, limit, limit
	r.fill, r.peak = metrics.Gauge("buffer_fill"), metrics.Gauge("buffer_fill_peak")
}

func (r *room) add(bytes int64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.change(bytes)
}

// count takes note of a sealed segment's bytes, which are negative when it goes.
func (r *room) count(kind segment.Kind, bytes int64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if kind == segment.Buffer {
		r.change(bytes)
	} else {
		r.archived += bytes
	}
}

func (r *room) change(bytes int64) {
	r.used += bytes
	r.fill.Set(r.share())
	r.peak.Raise(r.share())
}

func (r *room) share() float64 { return min(1, float64(r.used)/float64(max(r.capacity, 1))) }

// left is the room below a percentage of the buffer.
func (r *room) left(percent int64) int64 {
	switch percent {
	case sheetsPercent:
		return r.limit - r.used // sheets may use the disk's reserve
	case wholeDisk:
		return r.disk - r.used
	}
	return max(0, r.capacity/100*percent-r.used)
}

func (r *room) take(bytes, percent int64) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	if bytes > r.left(percent) {
		return ErrFull
	}
	r.change(bytes)
	return nil
}

// setFailing takes why the disk refused a write, or nil once it has taken one, and
// reports whether that is news.
func (r *room) setFailing(cause error) (changed bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	changed, r.failing = r.failing != (cause != nil), cause != nil
	if r.failing {
		r.refusal, r.refusedAt = cause, time.Now()
	}
	return changed
}

func (r *room) isFailing() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.failing
}

// measureDisk shrinks the buffer to what the file system can hold, so that the
// ledger sees the true fill and sheds in time.
func (s *Shelf) measureDisk() {
	space, err := s.FS.Space()
	if err != nil {
		return // a full disk then shows as a failed write
	}
	r := &s.room
	r.mu.Lock()
	defer r.mu.Unlock()
	r.space, r.disk = space, max(0, r.used+space.FreeBytes-diskReserveBytes)
	r.capacity = min(r.limit, r.disk)
	r.change(0)
}

// Offer is what writers are told: the buffer's fill, and the bytes of events it would take.
func (s *Shelf) Offer() (fill float64, bytes int64) {
	s.room.mu.Lock()
	defer s.room.mu.Unlock()
	return s.room.share(), s.room.left(offeredPercent)
}

// Room is what the ledger is told.
func (s *Shelf) Room() api.Room {
	r := &s.room
	r.mu.Lock()
	defer r.mu.Unlock()
	return api.Room{BufferBytes: max(r.capacity, 1), UsedBytes: r.used, Full: r.failing || r.left(copyingPercent-1) == 0}
}
