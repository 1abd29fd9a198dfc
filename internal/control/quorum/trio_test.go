package quorum

import (
	"context"
	"log/slog"
	"sync"
	"testing"
	"time"

	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/transport/credentials"
)

// trio is three members in this process, whose terms are handed to the test.
type trio struct {
	*testing.T
	stops map[*Member]func()
	terms chan term
}

type term struct {
	Store
	leader *Member
}

func startTrio(t *testing.T, adjust func(*Member)) trio {
	t.Parallel()
	s := newSite(t, 3)
	creds, err := credentials.Load(s.Credentials, credentials.Node)
	must(t, err)
	c := trio{t, map[*Member]func(){}, make(chan term)}
	for _, n := range s.Of(site.Control) {
		m := New(Config{Site: s.Site, Node: n, Dir: s.NodeDir(n), Credentials: creds, Log: slog.New(slog.DiscardHandler)})
		adjust(m)
		ctx, cancel := context.WithCancel(t.Context())
		var running sync.WaitGroup
		running.Go(func() {
			err := m.Run(ctx, func(ctx context.Context, store Store) error {
				select {
				case c.terms <- term{store, m}:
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

func (c trio) next() term {
	select {
	case s := <-c.terms:
		return s
	case <-time.After(90 * time.Second):
		c.Fatal("no member leads")
		return term{}
	}
}

// etcd answers a transaction with no operations from the member's own copy.
func TestAnEmptyCommitNeedsAQuorum(t *testing.T) {
	c := startTrio(t, func(*Member) {})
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

// Compaction never shrinks a file, and no size of file stops commits.
func TestEveryFollowerShrinksItsFileAndTheLeaderGoesOn(t *testing.T) {
	const large = 6 << 20
	c := startTrio(t, func(m *Member) { m.shrinkAbove, m.keepRevisions = large, 50*time.Millisecond })
	s := c.next()
	for range 16 {
		must(t, s.Commit(t.Context(), map[string][]byte{"key": make([]byte, 1<<20)}, nil))
		for m := range c.stops {
			if server := m.running(); server != nil {
				server.KV().Commit()
			}
		}
	}
	for m := range c.stops {
		if m == s.leader {
			continue
		}
		for deadline := time.Now().Add(30 * time.Second); m.running() == nil || m.running().Backend().Size() > large; time.Sleep(100 * time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatalf("the file of %s never shrinks", m.config.Node.Name())
			}
			// As the ledger will. Pages count as free only after later commits.
			must(t, s.Commit(t.Context(), map[string][]byte{"other": {1}}, nil))
		}
	}
	must(t, s.Commit(t.Context(), map[string][]byte{"key": {1}}, nil))
	if s.leader.shrink(t.Context(), s.leader.running()) {
		t.Error("the leader stopped to defragment")
	}
}

func TestAFollowerShrinksOnlyWhileAllOthersServe(t *testing.T) {
	c := startTrio(t, func(*Member) {})
	s := c.next()
	var followers []*Member
	for m := range c.stops {
		for deadline := time.Now().Add(90 * time.Second); !m.InQuorum() && time.Now().Before(deadline); {
			time.Sleep(10 * time.Millisecond)
		}
		if m != s.leader {
			followers = append(followers, m)
		}
	}
	shrinks := func() bool { return followers[0].shrink(t.Context(), followers[0].running()) }
	if !shrinks() {
		t.Error("it does not shrink in a whole quorum")
	}
	if followers[1].shrinking.Store(true); shrinks() {
		t.Error("two followers shrink at once")
	}
	followers[1].shrinking.Store(false)
	if c.stops[followers[1]](); shrinks() {
		t.Error("the only follower stopped to shrink")
	}
}

func TestAMemberRefusesARequestThatIsMeantForAnother(t *testing.T) {
	m := startTrio(t, func(*Member) {}).next().leader
	misplaced := m.members[1]
	if !m.agrees(t.Context(), "GET", misplaced, reportPath) {
		t.Fatal("a member gives no report")
	}
	if misplaced.Index = 2; m.agrees(t.Context(), "GET", misplaced, reportPath) {
		t.Error("control-1 gave its report as that of control-2")
	}
}
