package quorum

import (
	"bytes"
	"context"
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sync/errgroup"
)

// flip changes one bit in or after some text, wherever a member's database has it. The member may be running.
func flip(t *testing.T, m *Member, text string, at int) {
	t.Helper()
	if server := m.running(); server != nil {
		server.KV().Commit()
		writing := server.Backend().BatchTx() // which could otherwise move the text
		writing.LockOutsideApply()
		defer writing.Unlock()
	}
	f, err := os.OpenFile(filepath.Join(m.config.Dir, "etcd/member/snap/db"), os.O_RDWR, 0)
	must(t, err)
	defer func() { must(t, f.Close()) }()
	file, err := os.ReadFile(f.Name())
	must(t, err)
	if !bytes.Contains(file, []byte(text)) {
		t.Fatalf("%s has no %q", f.Name(), text)
	}
	for offset := range file {
		if bytes.HasPrefix(file[offset:], []byte(text)) {
			_, err := f.WriteAt([]byte{file[offset+at] ^ 1}, int64(offset+at))
			must(t, err)
		}
	}
}

func (c trio) await(what string, done func() bool) {
	c.Helper()
	for deadline := time.Now().Add(90 * time.Second); !done(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			c.Fatalf("gave up waiting for %s", what)
		}
	}
}

// holds reports whether a running member's own database has the record that these tests commit.
func holds(m *Member) bool {
	m.donating.RLock() // keeps the database open
	defer m.donating.RUnlock()
	m.mu.Lock()
	server, stopping := m.server, m.raft == nil
	m.mu.Unlock()
	if stopping || !m.InQuorum() {
		return false
	}
	reply, err := server.Range(context.Background(), &pb.RangeRequest{Key: []byte("d/segment"), Serializable: true})
	return err == nil && len(reply.Kvs) == 1 && string(reply.Kvs[0].Key) == "d/segment" && string(reply.Kvs[0].Value) == "precious"
}

var precious = map[string][]byte{"segment": []byte("precious")}

func TestADamagedDatabaseIsNotUsedOrCopied(t *testing.T) {
	for name, where := range map[string]struct {
		text string
		at   int
	}{"value": {"precious", 3}, "key": {"d/segment", 4}, "prefix": {"d/segment", 0}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newSite(t, 1)
			m := newLoneMember(t, s.Site)
			err := m.Run(t.Context(), func(ctx context.Context, store Store) error {
				if _, err := store.Load(ctx, pastAllKeys); err != nil {
					return err
				}
				must(t, store.Commit(ctx, precious, nil))
				flip(t, m, where.text, where.at)
				copier := newLoneMember(t, s.Site)
				copier.config.Dir = t.TempDir()
				d, err := copier.openDisk()
				must(t, err)
				if _, err := copier.copyFrom(ctx, m.config.Node, *m.report(d).Identity, d); !errors.Is(err, errDamaged) {
					return errors.Join(errors.New("it was copied"), err)
				}
				_, err = store.Load(ctx, pastAllKeys)
				return errors.Join(errors.New("it was loaded"), err)
			})
			if !errors.Is(err, errDamaged) || !strings.Contains(err.Error(), "kestrel recover") {
				t.Errorf("the member ended with %v", err)
			}
			if _, err := newLoneMember(t, s.Site).openDisk(); !errors.Is(err, errDamaged) {
				t.Errorf("its next start gave %v", err)
			}
		})
	}
}

func TestADatabaseWithNoSumIsCheckedRecordByRecord(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1)
	m := newLoneMember(t, s.Site)
	terms(t, m, func(ctx context.Context, _ Store) {
		_, err := m.running().Put(ctx, &pb.PutRequest{Key: []byte("d/segment"), Value: []byte("precious")})
		must(t, err)
	})
	for _, refusal := range []error{nil, errors.New("its checksum is wrong")} {
		m = newLoneMember(t, s.Site)
		m.config.Check = func(string, []byte) error { return refusal }
		if _, err := m.openDisk(); !errors.Is(err, refusal) {
			t.Errorf("got %v, want %v", err, refusal)
		}
	}
	terms(t, newLoneMember(t, s.Site), func(ctx context.Context, store Store) {
		must(t, store.Commit(ctx, map[string][]byte{"new": {1}}, nil))
	}, func(ctx context.Context, store Store) {
		if got, err := store.Load(ctx, pastAllKeys); err != nil || len(got) != 2 {
			t.Errorf("loaded %q, %v", got, err)
		}
	})
}

func TestAMemberWhoseCopyIsRefusedMendsItself(t *testing.T) {
	c := startTrio(t, func(*Member) {})
	s := c.next()
	must(t, s.Commit(t.Context(), precious, nil))
	var victim *Member
	for m := range c.stops {
		if c.await("the record", func() bool { return holds(m) }); m != s.leader {
			victim = m
		}
	}
	flip(t, victim, "precious", 0)
	before := victim.running()
	c.await("the doubt to be heard", func() bool { return s.leader.agrees(t.Context(), http.MethodPost, victim.config.Node, doubtPath) })
	c.await("the member to stop", func() bool { return victim.running() != before })
	c.await("a sound copy", func() bool { return holds(victim) })
}

func TestAFollowerFindsItsDamageUnasked(t *testing.T) {
	c := startTrio(t, func(m *Member) { m.verifyEvery = time.Second })
	s := c.next()
	must(t, s.Commit(t.Context(), precious, nil))
	var victim *Member
	for m := range c.stops {
		if c.await("the record", func() bool { return holds(m) }); m != s.leader {
			victim = m
		}
	}
	before := victim.running()
	flip(t, victim, "precious", 0)
	c.await("the member to stop", func() bool { return victim.running() != before })
	c.await("a sound copy", func() bool { return holds(victim) })
}

// Raft sends its leader's whole database to a member that has fallen behind.
func TestRaftSendsOnlyASoundDatabase(t *testing.T) {
	for name, spoil := range map[string]bool{"sound": false, "damaged": true} {
		t.Run(name, func(t *testing.T) {
			c := startTrio(t, func(*Member) {})
			s := c.next()
			c.awaitInQuorum(true)
			var behind *Member
			for m := range c.stops {
				if m != s.leader {
					behind = m
				}
			}
			server := behind.running()
			server.PauseSending()
			must(t, s.Commit(t.Context(), precious, nil))
			var writers errgroup.Group
			writers.SetLimit(100)
			for range entriesPerSnapshot + entriesForCatchUp {
				writers.Go(func() error {
					_, err := s.leader.running().DeleteRange(t.Context(), &pb.DeleteRangeRequest{Key: []byte(barrierKey)})
					return err
				})
			}
			if must(t, writers.Wait()); spoil {
				flip(t, s.leader, "precious", 0)
			}
			server.ResumeSending()
			for m := range c.stops {
				c.await("a sound copy", func() bool { return holds(m) })
			}
		})
	}
}

func TestDamageToEtcdsOwnRecordsIsFound(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1)
	m := newLoneMember(t, s.Site)
	terms(t, m, func(ctx context.Context, store Store) {
		must(t, store.Commit(ctx, precious, nil))
		for m.running().ClusterVersion() == nil {
			time.Sleep(10 * time.Millisecond)
		}
		_, err := m.running().Compact(ctx, &pb.CompactionRequest{Revision: m.running().KV().Rev(), Physical: true})
		must(t, err)
	})
	stopped := newLoneMember(t, s.Site)
	for text, at := range map[string]int{
		"members_removed": 3, "finishedCompactRev": len("finishedCompactRev") + 2, "clusterVersion3.": len("clusterVersion3"), "consistent_index": 0,
		`"name":"control-0"`: 9, `{"id":`: 8,
	} {
		file, err := os.ReadFile(filepath.Join(m.config.Dir, "etcd/member/snap/db"))
		must(t, err)
		flip(t, stopped, text, at)
		if _, err := stopped.openDisk(); !errors.Is(err, errDamaged) {
			t.Errorf("a bit in %s gave %v", text, err)
		}
		must(t, os.WriteFile(filepath.Join(m.config.Dir, "etcd/member/snap/db"), file, 0o600))
	}
}
