package quorum

import (
	"context"
	"fmt"
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver"

	"valmont.example/kestrel/internal/util/pace"
)

// HandOver has the named member lead in place of this one. It returns when that member leads, or ctx ends. This member
// takes no commits for up to an election's time if the other does not take over.
func (m *Member) HandOver(ctx context.Context, to string) error {
	server := m.running()
	if server == nil || !leads(server) {
		return ErrDeposed
	}
	for _, member := range server.Cluster().Members() {
		if member.Name == to {
			return server.MoveLeader(ctx, uint64(server.MemberID()), uint64(member.ID))
		}
	}
	return fmt.Errorf("%s is no member of the quorum", to)
}

// stuckFor is how long a leader may be outside the quorum, and how long its heir then has to take over.
const stuckFor = 2 * time.Second

// giveWayIfUnfit hands over while this member leads and its disk hangs or crawls, if another's does not. Raft would not
// notice: a disk that hangs in a write of the database stops every commit before the log, so the heartbeats go on.
func (m *Member) giveWayIfUnfit(ctx context.Context, server *etcdserver.EtcdServer) {
	for since := time.Now(); pace.Sleep(ctx, watchPause); {
		if !leads(server) {
			since = time.Now()
		} else if m.stuck(since) {
			m.handOverToAny(ctx, "the database does not answer; the disk may hang", func(report) bool { return !m.InQuorum() })
		} else if usual, _ := m.pulse.times(); usual >= slowSync {
			m.handOverToAny(ctx, "the disk is slow", func(r report) bool { return r.SlowestSync > 0 && slowFactor*r.SlowestSync <= usual })
		}
	}
}

// stuck reports whether a member that has led since then has long read nothing. Its election counts as a read.
func (m *Member) stuck(since time.Time) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return min(time.Since(since), time.Since(m.provedAt)) > proofLife+stuckFor
}

// handOverToAny hands over to the first member in the quorum that would do better.
func (m *Member) handOverToAny(ctx context.Context, why string, better func(report) bool) {
	for _, heir := range m.members {
		try, cancel := context.WithTimeout(ctx, stuckFor)
		r := m.ask(try, heir)
		done := heir != m.config.Node && r.InQuorum && better(r) && m.HandOver(try, heir.Name()) == nil
		if cancel(); done { // only now, since the log may be on the same disk
			m.config.Log.Warn("gave way, since "+why, "to", heir.Name())
			return
		}
	}
}
