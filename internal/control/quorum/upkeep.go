package quorum

import (
	"context"
	"math/rand/v2"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver"

	"valmont.example/kestrel/internal/util/pace"
)

// DatabaseBytes is how much of this member's database file is in use, as last seen.
func (m *Member) DatabaseBytes() int64 { return m.databaseBytes.Load() }

// compact makes all members drop old revisions while this one leads. A compaction takes time in proportion to the
// number of keys, so in a large ledger etcd's own timer would start them faster than they finish. Here the next
// compaction waits for the last to end, and then for as long again, which lets a slower member keep up.
func (m *Member) compact(ctx context.Context, server *etcdserver.EtcdServer) {
	var took time.Duration
	for old := server.KV().Rev(); pace.Sleep(ctx, max(m.keepRevisions, took)); old = server.KV().Rev() {
		began := time.Now()
		if leads(server) && old > server.KV().FirstRev() {
			_, _ = server.Compact(ctx, &pb.CompactionRequest{Revision: old, Physical: true}) // the next compaction makes up for a failure
		}
		took = time.Since(began)
	}
}

// tendFile measures the database, and defragments its file if that is large and mostly unused.
func (m *Member) tendFile(ctx context.Context, server *etcdserver.EtcdServer) {
	for pace.Sleep(ctx, watchPause) {
		db := server.Backend()
		m.databaseBytes.Store(db.SizeInUse())
		if db.Size() >= m.shrinkAbove && db.SizeInUse() <= db.Size()/2 && !m.shrink(ctx, server) {
			pace.Sleep(ctx, rand.N(proofLife)) // so that two followers do not keep giving way to each other
		}
	}
}

// shrink defragments the file if the disk has room and the quorum can spare this member, and reports whether it could.
// Defragmenting blocks a member's reads and writes for longer than a commit may take. So only a follower
// does it, and only while all the others serve. The leader's file reuses its free pages, and
// shrinks when that member next follows or starts.
func (m *Member) shrink(ctx context.Context, server *etcdserver.EtcdServer) bool {
	if leads(server) || !m.canDefragment(server.Backend().SizeInUse()) {
		return false
	}
	// The flag is raised before the others are asked, so of two that ask at once at least one sees the other's.
	m.shrinking.Store(true)
	defer m.shrinking.Store(false)
	asking, cancel := context.WithTimeout(ctx, surveyTimeout)
	defer cancel()
	for _, other := range m.members {
		if r := m.ask(asking, other); other != m.config.Node && (r.State != led || r.Shrinking) {
			return false
		}
	}
	if err := server.Defragment(); err != nil {
		m.config.Log.Warn("cannot defragment the database", "err", err)
		m.shrinking.Store(false)
		pace.Sleep(ctx, time.Minute)
	}
	return true
}
