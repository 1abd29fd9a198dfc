package quorum

import (
	"bytes"
	"context"
	"maps"
	"slices"
	"testing"
)

func TestARecordMayBeLargerThanATransaction(t *testing.T) {
	if testing.Short() {
		t.Skip("under the race detector etcd answers too late")
	}
	t.Parallel()
	s := newSite(t, 1)
	huge := bytes.Repeat([]byte("seven b"), MaxCommitBytes/7+1)
	holds := func(ctx context.Context, store Store, want map[string][]byte) {
		all, err := store.Load(ctx, pastAllKeys)
		must(t, err)
		one, err := store.Get(ctx, "record")
		if must(t, err); !maps.EqualFunc(all, want, bytes.Equal) || !bytes.Equal(one, want["record"]) {
			t.Errorf("it has the keys %q, and a record of %d bytes; want %d", slices.Collect(maps.Keys(all)), len(one), len(want["record"]))
		}
	}
	checked := func() *Member {
		m := newLoneMember(t, s.Site)
		m.config.Check = func(key string, _ []byte) error {
			if key != "record" {
				t.Errorf("%q is checked as a record", key)
			}
			return nil
		}
		return m
	}
	terms(t, checked(), func(ctx context.Context, store Store) {
		must(t, store.Commit(ctx, map[string][]byte{"record": {1}}, nil))
		must(t, store.Commit(ctx, map[string][]byte{"record": huge}, nil))
	})
	terms(t, checked(), func(ctx context.Context, store Store) {
		holds(ctx, store, map[string][]byte{"record": huge})
		shorter := map[string][]byte{"record": huge[:pieceBytes+1]}
		must(t, store.Commit(ctx, shorter, nil))
		holds(ctx, store, shorter)
		must(t, store.Commit(ctx, nil, []string{"record"}))
		holds(ctx, store, nil)
	})
}
