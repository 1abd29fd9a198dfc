package quorum

import (
	"context"
	"log/slog"
	"sync"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"valmont.example/kestrel/internal/proto/credentials"
	"valmont.example/kestrel/internal/site"
)

// trio is three members in this process, whose spells of leadership are handed to the test.
type trio struct {
	*testing.T
	stops  map[*Member]func()
	spells chan spell
}

type spell struct {
	Store
	leader *Member
}

func startTrio(t *testing.T, quota int64) trio {
	t.Parallel()
	s := newSite(t, 3)
	creds, err := credentials.Load(s.Credentials, credentials.Node)
	must(t, err)
	c := trio{t, map[*Member]func(){}, make(chan spell)}
	for _, n := range s.Of(site.Control) {
		m := New(Config{Site: s, Node: n, Dir: s.NodeDir(n), Credentials: creds, Log: slog.New(slog.DiscardHandler)})
		m.quota = quota
		ctx, cancel := context.WithCancel(t.Context())
		var running sync.WaitGroup
		running.Go(func() {
			err := m.Run(ctx, func(ctx context.Context, store Store) error {
				select {
				case c.spells <- spell{store, m}:
				case <-ctx.Done():
				}
				<-ctx.Done()
				return nil
			})
			if err != nil {
				t.Error(err)
			}
		})
		c.stops[m] = func() { cancel(); running.Wait() }
		t.Cleanup(c.stops[m])
	}
	return c
}

func (c trio) next() spell {
	select {
	case s := <-c.spells:
		return s
	case <-time.After(90 * time.Second):
		c.Fatal("no member leads")
		return spell{}
	}
}

// etcd answers a transaction with no operations from the member's own copy.
func TestAnEmptyCommitNeedsAQuorum(t *testing.T) {
	c := startTrio(t, quotaBytes)
	s := c.next()
	for m, stop := range c.stops {
		if m != s.leader {
			stop()
		}
	}
	if s.Commit(t.Context(), nil, nil) == nil {
		t.Error("a leader with no followers proved that it leads")
	}
}

// Each member raises etcd's alarm for its own file, and compaction never shrinks a file.
func TestEveryMemberGetsBackUnderItsQuota(t *testing.T) {
	const quota = 8 << 20
	c := startTrio(t, quota)
	s := c.next()
	for s.Commit(t.Context(), map[string][]byte{"key": make([]byte, 1<<20)}, nil) == nil {
		for m := range c.stops {
			if server := m.running(); server != nil {
				server.KV().Commit()
			}
		}
	}
	for m := range c.stops {
		for deadline := time.Now().Add(30 * time.Second); m.running() == nil || m.running().Backend().Size() > quota*3/4; time.Sleep(100 * time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatalf("the file of %s never shrinks", m.config.Node.Name())
			}
			// As the periodic compaction will. It fails when there is nothing new.
			server := s.leader.running()
			_, _ = server.Compact(t.Context(), &pb.CompactionRequest{Revision: server.KV().Rev(), Physical: true})
		}
	}
	for c.next().Commit(t.Context(), map[string][]byte{"key": {1}}, nil) != nil {
		t.Log("a spell from before the files shrank")
	}
}
