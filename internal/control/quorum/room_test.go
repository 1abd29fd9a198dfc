package quorum

import (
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
