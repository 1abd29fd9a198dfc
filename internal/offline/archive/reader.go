// Package archive reads a cluster's committed results: blocks from the ledger,
// and verdicts and events from the segments that the ledger names. It reads no
// other segment, so it never sees an attempt that has yet to win, and sees one that lost only as a kept result (kept.go).
package archive

import (
	"context"
	"errors"
	"io/fs"
	"slices"
	"sync"
	"time"

	"k8s.io/utils/lru"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/proto/userapi"
	"valmont.example/kestrel/internal/releasestore"
	"valmont.example/kestrel/internal/selection/menu"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/storeclient"
	"valmont.example/kestrel/internal/transport/credentials"
)

// Ledger is the part of control's API that a Reader needs. *userapi.Client implements it.
type Ledger interface {
	Runs(context.Context) ([]model.RunInfo, error)
	Blocks(context.Context, userapi.BlockQuery) (userapi.BlockPage, error)
	Menu(ctx context.Context, version string) (model.Menu, error)
	Stores(context.Context) ([]site.Node, error)
	Close()
}

// Reader reads one cluster. It is safe for concurrent use.
type Reader struct {
	Site   *site.Site
	Ledger Ledger
	Stores *storeclient.Client
	// Releases fetches the physics code that the menus name, into a temporary folder that Close removes.
	Releases *releasestore.Cache
	// OfCopy means that it reads a transferred run. A block that is open there, or beyond its end, may only be lacking.
	OfCopy bool

	silent       sync.Map // when each store last timed out
	detectors    sync.Map // of model.Detector, by run
	destinations sync.Map // by URL

	mu       sync.Mutex
	racks    map[string]int // by store name
	menus    *lru.Cache     // of outlines, by version
	outlines menu.Cache     // spares the parsing of versions that differ only in their payloads
}

// Open connects to a site over TLS with a reader's credentials, which can
// change nothing. It uses an operator's or a calibrator's only if the user holds no others.
func Open(ctx context.Context, s *site.Site) (*Reader, error) {
	creds, err := credentials.Load(s.Credentials, credentials.Reader)
	if errors.Is(err, fs.ErrNotExist) {
		if other, missing := credentials.LoadUser(s.Credentials); missing == nil {
			creds, err = other, nil
		}
	}
	if err != nil {
		return nil, err
	}
	return NewReader(ctx, s, userapi.NewClient(s, creds), storeclient.ForReader(s, creds))
}

// NewReader makes a Reader that owns ledger and stores, and closes them if it fails.
func NewReader(ctx context.Context, s *site.Site, ledger Ledger, stores *storeclient.Client) (*Reader, error) {
	r := &Reader{Site: s, Ledger: ledger, Stores: stores, menus: lru.New(keptOutlines)}
	locator, _ := ledger.(releasestore.Locator)
	r.Releases = releasestore.NewCache(releasestore.CacheConfig{Origin: releasestore.FromStores(locator, stores), MayRunUnconfined: s.UnconfinedReleases})
	stores.SetLookUp(r.findStores)
	if err := r.findStores(ctx); err != nil {
		r.Close()
		return nil, err
	}
	return r, nil
}

// Close drops the connections, and the copies of releases.
func (r *Reader) Close() {
	r.Releases.Close()
	r.Ledger.Close()
	r.Stores.Close()
}

// findStores asks control for the stores, since some may have joined that the site file lacks.
func (r *Reader) findStores(ctx context.Context) error {
	nodes, err := r.Ledger.Stores(ctx)
	if err != nil {
		return err
	}
	r.Stores.SetStores(nodes)
	r.mu.Lock()
	defer r.mu.Unlock()
	r.racks = make(map[string]int)
	for _, n := range nodes {
		r.racks[n.Name()] = n.Rack
	}
	return nil
}

// Racks is the number of different racks that the named stores stand in.
func (r *Reader) Racks(stores []string) int {
	r.mu.Lock()
	defer r.mu.Unlock()
	seen := make(map[int]bool)
	for _, name := range stores {
		if rack, known := r.racks[name]; known {
			seen[rack] = true
		}
	}
	return len(seen)
}

// Run describes a run; number 0 means the one that model.CurrentRun picks.
func (r *Reader) Run(ctx context.Context, number ids.Run) (model.RunInfo, error) {
	runs, err := r.Ledger.Runs(ctx)
	if err != nil {
		return model.RunInfo{}, err
	}
	if len(runs) == 0 {
		return model.RunInfo{}, rpc.ErrNotFound.With("this cluster has taken no run yet")
	}
	readable := slices.DeleteFunc(slices.Clone(runs), func(r model.RunInfo) bool { return r.Lost })
	if current, found := model.CurrentRun(readable, func(r model.RunInfo) (bool, time.Time) { return r.Late, r.Start }); found && number == 0 {
		return current, nil
	}
	for _, run := range runs {
		if run.Lost && (run.Number == number || number == 0) {
			return model.RunInfo{}, userapi.LostRunError(run.Number)
		} else if run.Number == number {
			return run, nil
		}
	}
	return model.RunInfo{}, rpc.ErrNotFound.With("there is no run %d: the newest is run %d", number, runs[len(runs)-1].Number)
}

// keptOutlines is the size of the cache of menus. It is enough for the blocks that are read at once, even if each has
// its own menu.
const keptOutlines = 64

// Menu is the outline of a stored menu, which this program can read even if it
// lacks the menu's algorithms. To judge by it, give its Text to menu.ParseStored.
func (r *Reader) Menu(ctx context.Context, version string) (*menu.Menu, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if m, ok := r.menus.Get(version); ok {
		return m.(*menu.Menu), nil
	}
	stored, err := r.Ledger.Menu(ctx, version)
	if err != nil {
		return nil, err
	}
	m, err := r.outlines.Outline(version, stored.Text)
	if err == nil {
		r.menus.Add(version, m)
	}
	return m, err
}
