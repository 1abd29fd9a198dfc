package farm

import (
	"context"
	"path/filepath"
	"sync"
	"time"

	"valmont.example/kestrel/internal/node"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/releasestore"
	"valmont.example/kestrel/internal/selection/release"
	"valmont.example/kestrel/internal/storeclient"
	"valmont.example/kestrel/internal/util/telemetry"
)

const (
	// releasesFolder is where a farm node keeps its copies of releases, inside its own folder.
	releasesFolder = "releases"
	// troubleShownFor is how long the node reports a damaged copy or a failed fetch. A copy is often replaced before a
	// person could read the alarm.
	troubleShownFor = time.Minute
)

// releaseSource is a farm node's release.Source. It keeps copies on the node's disk, fetches them from the stores, and
// sets the gauges from which control raises alarms.
type releaseSource struct {
	env   node.Env
	cache *releasestore.Cache

	mu    sync.Mutex
	shown map[string]*time.Timer // the timer that clears each gauge, by its name
}

func newReleaseSource(env node.Env, stores *storeclient.Client, share func() float64) *releaseSource {
	s := &releaseSource{env: env, shown: map[string]*time.Timer{}}
	s.cache = releasestore.NewCache(releasestore.CacheConfig{
		Folder: filepath.Join(env.Dir, releasesFolder), Origin: releasestore.FromStoresUnderBeam(env.Control, stores), Share: share,
		MayRunUnconfined: env.Site.UnconfinedReleases,
		OnDamage: func(hash release.Hash, damage error) {
			env.Log.Error("this node's copy of a release is damaged; fetching it again", "release", model.ShortHash(hash), "error", damage)
			s.show(model.ReleaseCopyDamaged, hash, troubleShownFor)
		},
	})
	return s
}

func (s *releaseSource) Fetch(ctx context.Context, hash release.Hash) (*release.Copy, error) {
	began := time.Now()
	fetched, err := s.cache.Fetch(ctx, hash)
	if err == nil {
		s.env.Log.Info("has a verified copy of a release", "release", model.ShortHash(hash), "took", time.Since(began).Round(time.Millisecond))
		s.show(model.ReleaseUnfetched, hash, 0)
	} else if ctx.Err() == nil {
		s.env.Log.Error("cannot fetch a release", "release", model.ShortHash(hash), "error", err)
		s.show(model.ReleaseUnfetched, hash, troubleShownFor)
	}
	return fetched, err
}

// show sets a release's gauge from now until the given time has passed.
func (s *releaseSource) show(family string, hash release.Hash, period time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	name := telemetry.Labelled(family, model.ShortHash(hash))
	if timer := s.shown[name]; timer != nil {
		timer.Reset(period)
	} else if period > 0 {
		s.shown[name] = time.AfterFunc(period, func() { s.env.Metrics.Gauge(name).SetFlag(false) })
	}
	if period > 0 {
		s.env.Metrics.Gauge(name).SetFlag(true)
	}
}
