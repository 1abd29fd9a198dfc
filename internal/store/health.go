package store

import (
	"context"
	"sync/atomic"
	"time"
)

// damageShown is how long a store goes on reporting that it found damage. Repair is often over before a person could
// read the alarm.
const damageShown = 15 * time.Second

// health is what the store last published about its disk.
type health struct {
	unwritable atomic.Bool
	damaged    int64
	damagedAt  time.Time
}

// Ready reports whether the disk accepts events.
func (s *Store) Ready() bool { return !s.health.unwritable.Load() }

// publishHealth sets the gauges from which control raises the disks' alarms.
func (s *Store) publishHealth(context.Context) error {
	now := s.Clock.Now()
	h := s.files.Health(now)
	s.health.unwritable.Store(h.Full || h.Failing)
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
	s.Metrics.Gauge("disk_denied").SetFlag(s.files.Denied())
	s.Metrics.Gauge("disk_damage").SetFlag(now.Sub(s.health.damagedAt) < damageShown)
	return nil
}
