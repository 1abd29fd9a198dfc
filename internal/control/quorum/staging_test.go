package quorum

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

func TestACommitMayBeLargerThanATransaction(t *testing.T) {
	t.Parallel()
	want := map[string][]byte{}
	for i := range MaxCommitBytes>>20 + 1 {
		want[fmt.Sprint("block/", i)] = bytes.Repeat([]byte{byte(i)}, 1<<20)
	}
	terms(t, newLoneMember(t, newSite(t, 1).Site), func(ctx context.Context, store Store) {
		must(t, store.Commit(ctx, map[string][]byte{"volume": {1}}, nil))
		must(t, store.Commit(ctx, want, []string{"volume"}))
	}, func(ctx context.Context, store Store) {
		if got, err := store.Load(ctx, pastAllKeys); err != nil || !maps.EqualFunc(got, want, bytes.Equal) {
			t.Errorf("loaded %d of %d keys, %v", len(got), len(want), err)
		}
	})
}

func TestAStagedCommitThatIsCutShortIsMadeWholeOrNotAtAll(t *testing.T) {
	t.Parallel()
	first := putOp(dataPrefix+"first", []byte{1})
	pieces := [][]*pb.RequestOp{{first}, {deleteOp(dataPrefix + "old")}, {putOp(dataPrefix+"last", []byte{2})}}
	cutShort := func(sofar ...*pb.RequestOp) func(context.Context, Store) {
		return func(ctx context.Context, store Store) {
			must(t, store.Commit(ctx, map[string][]byte{"old": {0}}, nil))
			_, err := store.(*fencedStore).stage(ctx, pieces)
			must(t, err)
			must(t, store.(*fencedStore).write(ctx, sofar))
		}
	}
	finds := func(want map[string][]byte) func(context.Context, Store) {
		return func(ctx context.Context, store Store) {
			if got, err := store.Load(ctx, pastAllKeys); err != nil || !maps.EqualFunc(got, want, bytes.Equal) {
				t.Errorf("loaded %v, %v, want %v", got, err, want)
			}
		}
	}
	terms(t, newLoneMember(t, newSite(t, 1).Site),
		cutShort(deleteOp(dataPrefix+stagedMark)), finds(map[string][]byte{"old": {0}}),
		cutShort(first, deleteOp(dataPrefix+stagedPrefix+"00000000")), finds(map[string][]byte{"first": {1}, "last": {2}}))
}
