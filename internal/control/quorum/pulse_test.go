package quorum

import (
	"os"
	"sync/atomic"
	"testing"
	"time"

	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/transport/credentials"
)

// awaitSilence waits until a member that runs is taken for silent by whoever asks it.
func (c trio) awaitSilence(m *Member) {
	observer := New(Config{Site: m.config.Site, Credentials: m.config.Credentials})
	defer observer.client.CloseIdleConnections()
	c.await("the member to count as silent", func() bool { return observer.ask(c.Context(), m.config.Node).State == silent })
}

func TestNobodyWaitsForAMemberWithAFullDisk(t *testing.T) {
	var free atomic.Int64
	free.Store(1 << 40)
	c := startTrio(t, func(m *Member) { m.freeBytes = free.Load })
	full := c.next().leader
	free.Store(0)
	c.await("the member to stop", full.lacksRoom.Load)
	c.awaitSilence(full)
}

func TestNobodyWaitsForAMemberWhoseDiskHangsWhileItHasNoLeader(t *testing.T) {
	var hangs atomic.Bool
	c := startTrio(t, func(m *Member) {
		m.syncProbe = func(*os.File) error {
			if hangs.Load() {
				<-t.Context().Done()
			}
			return nil
		}
	})
	hung := c.next().leader
	for m, stop := range c.stops {
		if m != hung {
			stop()
		}
	}
	hangs.Store(true)
	c.awaitSilence(hung)
}

func TestAMemberThatOnlyRemembersALeaderCountsAsSilent(t *testing.T) {
	t.Parallel()
	s := newSite(t, 3)
	creds, err := credentials.Load(s.Credentials, credentials.Node)
	must(t, err)
	hung := New(Config{Site: s.Site, Node: s.Of(site.Control)[0], Credentials: creds})
	stop, err := hung.servePeers(disk{})
	must(t, err)
	defer stop()
	observer := New(Config{Site: s.Site, Credentials: creds})
	for proves, want := range map[bool]state{true: led, false: silent} {
		hung.tell(report{State: led, Identity: &identity{}, InQuorum: proves})
		if got := observer.ask(t.Context(), hung.config.Node); got.State != want {
			t.Errorf("with a proof (%v) it counts as %v", proves, got)
		}
	}
}

func TestALeaderWithASlowDiskGivesWay(t *testing.T) {
	c := startTrio(t, func(m *Member) { m.syncProbe = func(*os.File) error { return nil } })
	slow := c.next().leader
	c.await("another member to lead", func() bool {
		for m := range c.stops {
			for range pulseWindow {
				m.pulse.note(map[bool]time.Duration{true: time.Minute, false: time.Millisecond}[m == slow])
			}
		}
		return slow.Leader() != "" && slow.Leader() != slow.config.Node.Name()
	})
}
