package quorum

import (
	"context"
	"errors"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver"

	"valmont.example/kestrel/internal/util/pace"
)

const (
	watchPause = 250 * time.Millisecond
	// proofLife is how long a member counts as in the quorum after proving it.
	proofLife = 3 * time.Second
	// firstPatience is how long a member waits outside the quorum before it redials, and is longer than an election.
	// The wait doubles after each redial that does not help, up to lastPatience.
	firstPatience, lastPatience = 3 * time.Second, 24 * time.Second
)

var errRedial = errors.New("a majority answers, and yet this member is no part of a quorum")

// InQuorum reports whether this member is a working part of the quorum: it has lately exchanged messages with a leader,
// and applied all that the leader had committed.
func (m *Member) InQuorum() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return time.Since(m.provedAt) < proofLife
}

// prove keeps making linearizable reads, which succeed only if all that InQuorum promises is true.
func (m *Member) prove(ctx context.Context, server *etcdserver.EtcdServer) {
	for ok := true; ok; ok = pace.Sleep(ctx, watchPause) {
		limited, cancel := context.WithTimeout(ctx, proofLife)
		_, err := server.Range(limited, &pb.RangeRequest{Key: []byte(fenceKey)})
		cancel()
		if err == nil {
			m.mu.Lock()
			m.provedAt = time.Now()
			m.mu.Unlock()
		}
	}
}

// awaitStale returns errRedial once new connections reach a majority of voters while etcd's own connections do not.
// Those have no deadlines, so after a long partition they would wait out TCP's backoff, which lasts about as long as
// the partition did. It returns nil when ctx ends.
func (m *Member) awaitStale(ctx context.Context, server *etcdserver.EtcdServer) error {
	wasCut := false
	for since := time.Now(); pace.Sleep(ctx, watchPause); {
		// After a cut a member may hear its leader and not be heard. At other times one
		// that has a leader and no proof is catching up, and must be left to finish.
		well := func() bool { return server.Lead() != 0 && (!wasCut || m.InQuorum()) }
		switch {
		case well():
			since, wasCut, m.patience = time.Now(), false, firstPatience
		case !m.majorityVotes(ctx):
			since, wasCut = time.Now(), true
		case !well() && time.Since(since) > m.patience:
			m.patience = min(2*m.patience, lastPatience)
			return errRedial
		}
	}
	return nil
}

// outvoted reports whether the others have a leader under another founding than this member's.
func (m *Member) outvoted(ctx context.Context) bool {
	reports := m.survey(ctx)
	return slices.ContainsFunc(reports, func(r report) bool {
		return r.State == led && r.Identity.differs(reports[m.config.Node.Index].Identity)
	})
}

func (m *Member) majorityVotes(ctx context.Context) bool {
	m.client.CloseIdleConnections()
	voters := 0
	for i, r := range m.survey(ctx) {
		if r.State == led {
			return true
		}
		if r.State == leaderless || i == m.config.Node.Index {
			voters++
		}
	}
	return voters > len(m.members)/2
}
