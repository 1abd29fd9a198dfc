package production

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"valmont.example/kestrel/internal/control/ledger"
	"valmont.example/kestrel/internal/control/quorum"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/site/scenario"
	"valmont.example/kestrel/internal/transport/credentials"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func nodeCredentials(t testing.TB, s *site.Site) *credentials.Set {
	if err := credentials.Create(s.Credentials); err != nil {
		t.Fatal(err)
	}
	return must(credentials.Load(s.Credentials, credentials.Node))
}

func databaseMB(dir string) float64 {
	return mb(int(must(os.Stat(filepath.Join(dir, "etcd", "member", "snap", "db"))).Size()))
}

// throughEtcd stores records in a quorum of one and restarts it. It logs the size of
// the database, and how long a new leader takes to read what it needs.
func throughEtcd(t testing.TB, records map[string][]byte) {
	s := localSite(scenario.Cluster{Readout: 1, Control: 1}, t.TempDir())
	config := quorum.Config{Site: s, Node: s.Of(site.Control)[0], Dir: s.Dir, Credentials: nodeCredentials(t, s), Log: slog.New(slog.DiscardHandler)}
	lead := func(fn func(context.Context, quorum.Store) error) {
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		if err := quorum.New(config).Run(ctx, func(ctx context.Context, store quorum.Store) error {
			err := fn(ctx, store)
			if err == nil {
				stop()
			}
			return err
		}); err != nil {
			t.Fatal(err)
		}
	}
	lead(func(ctx context.Context, store quorum.Store) error { return commitAll(ctx, store, records) })
	began := time.Now()
	lead(func(ctx context.Context, store quorum.Store) error {
		started, began := time.Since(began), time.Now()
		loaded, err := store.Load(ctx, ledger.ColdPrefix)
		t.Logf("etcd has %.0f MB on disk; it restarts in %v, and a leader reads its %d records in %v",
			databaseMB(s.Dir), started.Round(time.Millisecond), len(loaded), time.Since(began).Round(time.Millisecond))
		return err
	})
}

// smallCommits is enough for etcd to take two snapshots.
const smallCommits = 4500

func commitAll(ctx context.Context, store quorum.Store, records map[string][]byte) error {
	batch, bytes := map[string][]byte{}, 0
	for key, value := range records {
		batch[key], bytes = value, bytes+len(value)
		if len(batch) == 1000 || bytes > quorum.MaxCommitBytes/8 {
			if err := store.Commit(ctx, batch, nil); err != nil {
				return err
			}
			batch, bytes = map[string][]byte{}, 0
		}
	}
	err := store.Commit(ctx, batch, nil)
	// A running member has a recent snapshot. Without one, a restart would replay all of the above.
	for i := 0; i < smallCommits && err == nil; i++ {
		err = store.Commit(ctx, map[string][]byte{"scratch": {1}}, nil)
	}
	return err
}
