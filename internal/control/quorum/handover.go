package quorum

import (
	"context"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver"

	"valmont.example/kestrel/internal/site"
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

// A member with a slow disk rests after a handover, since an heir that is drained hands the office back. The rest doubles.
const firstRest, longestRest = 10 * time.Second, 10 * time.Minute

// giveWayIfUnfit hands over while this member leads and its disk hangs or crawls, if another's does not. Raft would not
// notice: a disk that hangs in a write of the database stops every commit before the log, so the heartbeats go on.
func (m *Member) giveWayIfUnfit(ctx context.Context, server *etcdserver.EtcdServer) {
	heirs, rest, restedAt := slices.Clone(m.members), firstRest, time.Time{}
	for since := time.Now(); pace.Sleep(ctx, watchPause); {
		if !leads(server) {
			since = time.Now()
		} else if m.stuck(since) {
			m.handOverToAny(ctx, heirs, "the database does not answer; the disk may hang", func(report) bool { return !m.InQuorum() })
		} else if usual, _ := m.pulse.times(); usual >= slowSync && time.Now().After(restedAt) {
			if m.handOverToAny(ctx, heirs, "the disk is slow", func(r report) bool { return r.SlowestSync > 0 && slowFactor*r.SlowestSync <= usual }) {
				restedAt, rest = time.Now().Add(rest), min(2*rest, longestRest)
			}
		}
	}
}

// stuck reports whether a member that has led since then has long read nothing. Its election counts as a read.
func (m *Member) stuck(since time.Time) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return min(time.Since(since), time.Since(m.provedAt)) > proofLife+stuckFor
}

// handOverToAny hands over to the first member in the quorum that would do better, and puts that one last among the heirs.
func (m *Member) handOverToAny(ctx context.Context, heirs []site.Node, why string, better func(report) bool) bool {
	for i, heir := range heirs {
		try, cancel := context.WithTimeout(ctx, stuckFor)
		r := m.ask(try, heir)
		done := heir != m.config.Node && r.InQuorum && better(r) && m.HandOver(try, heir.Name()) == nil
		if cancel(); done { // only now, since the log may be on the same disk
			m.config.Log.Warn("gave way, since "+why, "to", heir.Name())
			copy(heirs[i:], heirs[i+1:])
			heirs[len(heirs)-1] = heir
			return true
		}
	}
	return false
}
