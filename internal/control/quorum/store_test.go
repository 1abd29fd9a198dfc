package quorum

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net/http"
	"slices"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	etcderrors "go.etcd.io/etcd/server/v3/etcdserver/errors"

	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/transport/credentials"
)

const pastAllKeys = "\xff\xff"

func newLoneMember(t *testing.T, s *site.Site) *Member {
	creds, err := credentials.Load(s.Credentials, credentials.Node)
	must(t, err)
	n := s.Of(site.Control)[0]
	return New(Config{Site: s, Node: n, Dir: s.NodeDir(n), Credentials: creds, Log: slog.New(slog.DiscardHandler)})
}

// terms runs a lone member, giving each term to the next function.
func terms(t *testing.T, m *Member, each ...func(context.Context, Store)) {
	t.Helper()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	must(t, m.Run(ctx, func(ctx context.Context, store Store) error {
		defer func() { // t.Fatal ends only this goroutine
			if each = each[1:]; len(each) == 0 || t.Failed() {
				cancel()
			}
		}()
		each[0](ctx, store)
		return nil
	}))
}

func TestLargeCommitSurvivesARestart(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1)
	want := map[string][]byte{"": {1}, "\xff": {2}, fenceKey: {3}, "big": bytes.Repeat([]byte{7}, 6<<20)}
	for i := range 20_001 {
		want[fmt.Sprint("key/", i)] = []byte{byte(i)}
	}
	m := newLoneMember(t, s.Site)
	terms(t, m, func(ctx context.Context, store Store) {
		must(t, store.Commit(ctx, map[string][]byte{"gone": {1}, "big": {1}}, nil))
		err := store.Commit(ctx, want, []string{"gone", "big", "never there"})
		if testing.Short() && errors.Is(err, etcderrors.ErrTimeout) {
			return // under the race detector etcd may answer too late, and must still have all of it
		}
		must(t, err)
		must(t, store.Commit(ctx, nil, nil))
		if m.Leader() != "control-0" {
			t.Errorf("leader is %q", m.Leader())
		}
	})
	terms(t, newLoneMember(t, s.Site), func(ctx context.Context, store Store) {
		got, err := store.Load(ctx, pastAllKeys)
		must(t, err)
		if !maps.EqualFunc(got, want, bytes.Equal) {
			t.Errorf("loaded %d keys that differ from the %d committed", len(got), len(want))
		}
	})
}

func TestKeysThatAreNotLoadedCanBeFetched(t *testing.T) {
	t.Parallel()
	terms(t, newLoneMember(t, newSite(t, 1).Site), func(ctx context.Context, store Store) {
		for value := range byte(50) {
			must(t, store.Commit(ctx, map[string][]byte{"a": {1}, "m": {value}}, nil))
			if got, err := store.Get(ctx, "m"); err != nil || !bytes.Equal(got, []byte{value}) {
				t.Errorf("after a commit of %d, Get gave %v, %v", value, got, err)
			}
		}
		if got, err := store.Get(ctx, "z"); err != nil || got != nil {
			t.Errorf("a key that was never put gave %v, %v", got, err)
		}
		if got, err := store.Load(ctx, "m"); err != nil || len(got) != 1 || got["a"] == nil {
			t.Errorf("the keys before m are %v, %v", got, err)
		}
	})
}

func TestALaterFenceStopsEveryCall(t *testing.T) {
	t.Parallel()
	m := newLoneMember(t, newSite(t, 1).Site)
	deposed := func(puts map[string][]byte) func(context.Context, Store) {
		return func(ctx context.Context, store Store) {
			_, err := raiseFence(ctx, func(error) {}, m.running())
			must(t, err)
			if err := store.Commit(ctx, puts, nil); !errors.Is(err, ErrDeposed) || ctx.Err() == nil {
				t.Errorf("commit of %d keys behind an old fence: %v, context %v", len(puts), err, ctx.Err())
			}
		}
	}
	oversized := func(ctx context.Context, store Store) {
		if store.Commit(ctx, map[string][]byte{string(make([]byte, MaxCommitBytes+1)): {1}}, nil) == nil {
			t.Error("an oversized commit was taken")
		}
	}
	staleRead := func(ctx context.Context, store Store) {
		_, err := raiseFence(ctx, func(error) {}, m.running())
		must(t, err)
		if _, err := store.Get(ctx, "any"); !errors.Is(err, ErrDeposed) {
			t.Errorf("a read behind an old fence: %v", err)
		}
	}
	terms(t, m, deposed(map[string][]byte{"stale": {1}}), deposed(nil), staleRead, oversized, func(ctx context.Context, store Store) {
		if got, err := store.Load(ctx, pastAllKeys); err != nil || len(got) != 0 {
			t.Errorf("state after refused commits: %d keys, %v", len(got), err)
		}
	})
}

func TestPeerPortRefusesUsers(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1)
	m := newLoneMember(t, s.Site)
	terms(t, m, func(ctx context.Context, _ Store) {
		creds, err := credentials.Load(s.Credentials, credentials.Operator)
		must(t, err)
		user := New(Config{Site: s.Site, Credentials: creds})
		if _, err := user.request(ctx, http.MethodPost, m.config.Node, copyPath); err == nil || !strings.Contains(err.Error(), "403") {
			t.Errorf("an operator asking for the database got %v", err)
		}
	})
}

// A copy that fell short of the donor's log would make the same leader's next
// heartbeat crash the rejoined member.
func TestCopyReachesTheEndOfAnIdleLog(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1)
	m := newLoneMember(t, s.Site)
	terms(t, m, func(ctx context.Context, _ Store) {
		copier := newLoneMember(t, s.Site)
		copier.config.Dir = t.TempDir()
		d, err := copier.openDisk()
		must(t, err)
		before := m.running().CommittedIndex()
		at, err := copier.copyFrom(ctx, m.config.Node, *m.report(d).Identity, d)
		must(t, err)
		if log, err := d.read(); err != nil || log.end != at || at.Index <= before {
			t.Errorf("copied up to %v after commit %d; the disk says %v, %v", at, before, log.end, err)
		}
	})
}

// A release with a quota may have left etcd's alarm set, under which every put fails.
func TestStoredQuotaAlarmIsCleared(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1)
	m := newLoneMember(t, s.Site)
	terms(t, m, func(ctx context.Context, _ Store) {
		server := m.running()
		_, err := server.Alarm(ctx, &pb.AlarmRequest{Action: pb.AlarmRequest_ACTIVATE, MemberID: uint64(server.MemberID()), Alarm: pb.AlarmType_NOSPACE})
		must(t, err)
	})
	terms(t, newLoneMember(t, s.Site), func(ctx context.Context, store Store) {
		must(t, store.Commit(ctx, map[string][]byte{"key": {1}}, nil))
	})
}

// The other records can be far larger than the wanted ones, and a leader would have them all in its memory.
func TestALoadHoldsFewOfTheRecordsThatItOnlyChecks(t *testing.T) {
	t.Parallel()
	records := map[string][]byte{"wanted": {1}}
	for i := range 3*unwantedAtOnce + 1 {
		records[fmt.Sprint("~", i)] = []byte{byte(i)}
	}
	terms(t, newLoneMember(t, newSite(t, 1).Site), func(ctx context.Context, store Store) {
		must(t, store.Commit(ctx, records, nil))
		if got, err := store.Load(ctx, "~"); err != nil || len(got) != 1 { // a record that it passed over would fail the sum
			t.Errorf("it loads %d records: %v", len(got), err)
		}
		var sizes []int
		must(t, store.(*fencedStore).readFrom(ctx, "~", func(page []*mvccpb.KeyValue) { sizes = append(sizes, len(page)) }))
		if !slices.Equal(sizes, []int{unwantedAtOnce, unwantedAtOnce, unwantedAtOnce, 1}) {
			t.Errorf("they are read in pages of %v", sizes)
		}
	})
}
