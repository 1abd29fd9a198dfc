package quorum

import (
	"context"
	"sync/atomic"
	"syscall"
	"testing"
)

func TestAMemberWithAFullDiskStepsAsideUntilItHasRoom(t *testing.T) {
	var full atomic.Pointer[Member]
	c := startTrio(t, func(m *Member) {
		m.freeBytes = func() int64 {
			if full.Load() == m {
				return 0
			}
			return 1 << 40
		}
	})
	first := c.next()
	c.awaitInQuorum(true)
	var file syscall.Stat_t
	if must(t, syscall.Stat(first.leader.running().Cfg.BackendPath(), &file)); file.Blocks*512 < aheadBytes {
		t.Errorf("the database has %d bytes allocated", file.Blocks*512)
	}
	full.Store(first.leader)
	c.await("the member to stop", func() bool { return first.leader.running() == nil && first.leader.DiskIsShort() })
	for c.next().Commit(t.Context(), precious, nil) != nil {
	}
	full.Store(nil)
	c.await("the member to return", func() bool { return holds(first.leader) })
}

// Stores on the same disk keep 256 MiB free at best, and can be emptied only through control.
func TestAMemberRestartsOnANearlyFullDisk(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1)
	m := newLoneMember(t, s.Site)
	terms(t, m, func(ctx context.Context, store Store) { must(t, store.Commit(ctx, precious, nil)) })
	m.freeBytes = func() int64 { return 120 << 20 }
	d, err := m.openDisk()
	if must(t, err); m.room(d) < startAboveBytes {
		t.Errorf("it lacks %d bytes", startAboveBytes-m.room(d))
	}
}
