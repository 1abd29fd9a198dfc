package quorum

import (
	"context"
	"path/filepath"
	"testing"

	"valmont.example/kestrel/internal/site"
)

func memberWithEras(t *testing.T, s *site.Site, dir string) *Member {
	m := newLoneMember(t, s)
	m.config.Dir = dir
	m.config.Era = func(key string, value []byte) (int64, bool) { return int64(len(value)), key == "era" }
	return m
}

func TestADiskOfAnotherHistoryIsSetAsideThoughItHasTheSameIdentity(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ ownEra, aside int }{"an earlier era": {1, 0}, "a later era": {3, 1}} {
		s, own, donor := newSite(t, 1), t.TempDir(), t.TempDir()
		commit := func(era, times int) func(context.Context, Store) {
			return func(ctx context.Context, store Store) {
				for range times {
					must(t, store.Commit(ctx, map[string][]byte{"era": make([]byte, era), "other": {1}}, nil))
				}
			}
		}
		terms(t, memberWithEras(t, s.Site, own), commit(c.ownEra, 1))
		m := memberWithEras(t, s.Site, donor)
		terms(t, m, func(ctx context.Context, store Store) {
			commit(2, 20)(ctx, store)
			copier := memberWithEras(t, s.Site, own)
			d, err := copier.openDisk()
			must(t, err)
			before := copier.report(d)
			if before.Era != int64(c.ownEra) || before.Applied == 0 {
				t.Errorf("%s: the disk reports %+v", name, before)
			}
			_, err = copier.copyFrom(ctx, m.config.Node, *before.Identity, d)
			must(t, err)
		})
		if aside, _ := filepath.Glob(filepath.Join(own, "etcd.aside-*")); len(aside) != c.aside {
			t.Errorf("with %s, the folders set aside are %v", name, aside)
		}
	}
}
