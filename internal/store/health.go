package store

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"valmont.example/kestrel/internal/proto/model"
)

// damageShown is how long a store goes on reporting that it found damage. Repair is often over before a person could
// read the alarm.
const damageShown = 15 * time.Second

// hungLooks is how many looks at the disk's health one write must outlast for the disk to count as hung. Looks are
// counted and not time, so that a process that was paused does not blame its disk.
const hungLooks = int(model.SilentAfter / chorePeriod)

// diskCalls follows the calls to the disk that are under way. A call that hangs keeps a thread and files of the process,
// which the machine's other disks need too. So the store refuses more work of that kind until the disk answers.
type diskCalls struct {
	mu    sync.Mutex
	looks map[*int]struct{} // for each: how many looks it has outlasted
	hung  atomic.Int64      // how many of them hung at the last look
}

// begin notes a call. Call done when it has ended.
func (w *diskCalls) begin() (done func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.looks == nil {
		w.looks = map[*int]struct{}{}
	}
	looks := new(int)
	w.looks[looks] = struct{}{}
	return func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		delete(w.looks, looks)
	}
}

// look reports whether some call hangs.
func (w *diskCalls) look() (hung bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	count := int64(0)
	for looks := range w.looks {
		if *looks++; *looks > hungLooks {
			count++
		}
	}
	w.hung.Store(count)
	return count > 0
}

// health is what the store last published about its disk.
type health struct {
	unwritable atomic.Bool
	// readFailed and writeFailed mean that the disk has returned an error, and that its segments have yet to be verified.
	readFailed, writeFailed atomic.Bool

	writes, reads diskCalls
	damaged       int64
	damagedAt     time.Time
}

// Ready reports whether the disk accepts events.
func (s *Store) Ready() bool { return !s.health.unwritable.Load() }

// publishHealth sets the gauges from which control raises the disks' alarms.
func (s *Store) publishHealth(context.Context) error {
	now := s.Clock.Now()
	h := s.files.Health(now)
	if s.files.Room().Faulty {
		s.health.writeFailed.Store(true)
	}
	hung := s.health.writes.look()
	s.health.reads.look()
	s.health.unwritable.Store(h.Full || h.Failing || hung)
	if damaged := s.Metrics.Counter("damaged_segments").Value(); damaged != s.health.damaged {
		s.health.damaged, s.health.damagedAt = damaged, now
	}
	s.Metrics.Gauge("disk_bytes").Set(float64(h.Bytes))
	s.Metrics.Gauge("disk_free_bytes").Set(float64(h.FreeBytes))
	s.Metrics.Gauge("disk_fill_bytes_per_s").Set(h.GrowthPerS)
	s.Metrics.Gauge("disk_full_in_s").Set(h.FullInS)
	s.Metrics.Gauge("disk_filling").SetFlag(h.Filling)
	s.Metrics.Gauge("disk_full").SetFlag(h.Full)
	s.Metrics.Gauge("disk_refusing").SetFlag(h.Failing)
	s.Metrics.Gauge("disk_hung").SetFlag(hung)
	s.Metrics.Gauge("disk_denied").SetFlag(s.files.Denied())
	s.Metrics.Gauge("scrub_overdue").SetFlag(s.scrubLog.overdue(now, s.ScrubPeriod) > 0)
	s.Metrics.Gauge("disk_damage").SetFlag(now.Sub(s.health.damagedAt) < damageShown)
	return nil
}
