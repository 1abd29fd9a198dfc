// Package store is the node that keeps segments. It takes builders' parcels and stage two's results, serves them to
// readers, and copies, scrubs and deletes them as the ledger orders. Its invariant is that a parcel is acknowledged
// only once it is synced, and that an acknowledged parcel is deleted only on the ledger's order.
package store

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net"
	"sync/atomic"
	"time"

	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/mirror"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/store/segfiles"
	"valmont.example/kestrel/internal/store/syncstate"
	"valmont.example/kestrel/internal/storeclient"
	"valmont.example/kestrel/internal/util/disk"
	"valmont.example/kestrel/internal/util/pace"
	"valmont.example/kestrel/internal/util/telemetry"
)

// Ledger is the part of control that a store talks to.
type Ledger interface {
	StoreSync(context.Context, nodeapi.StoreSync) (nodeapi.StoreOrders, error)
}

// Config is what a Store needs.
type Config struct {
	Node      site.Node
	Boot      uint64
	FS        disk.FS
	Disk      string   // the ID on the disk's label
	OnRoot    bool     // as in nodeapi.StoreSync
	Elsewhere []string // likewise
	Placement
	BufferBytes int64
	RepairShare float64       // of the buffer, which the disk must hold beside it
	ScrubPeriod time.Duration // by default site.DefaultScrubPeriod
	// StoresOnDisk, if set, counts the stores that share the disk's free room.
	StoresOnDisk func() int
	Ledger       Ledger
	Peers        *storeclient.Client // for copies
	Metrics      *telemetry.Set
	Log          *slog.Logger
	Clock        pace.Clock // by default the system's
	// CallsInStep makes the store call the ledger at the same moments as the other stores of its process.
	CallsInStep bool
	// Renumber is called if the ledger knows the store under another index. newID is as in nodeapi.StoreOrders.
	Renumber func(index int, newID bool)
	// Dismissed, if set, is called while the store is retired and can be switched off.
	Dismissed func()
	// ListStores asks control for every store that may hold data.
	ListStores func(context.Context) ([]site.Node, error)
}

// Store is one node's segments and the work on them.
type Store struct {
	Config
	files     *segfiles.Files
	syncState *syncstate.State
	throttle  *throttle
	scrubLog  *scrubLog
	health    health
	suspects  chan segment.ID // segments that readers have found bad, and that wait to be verified
	// diskReads, repairReads and userReads hold a token for each read in progress, which keeps
	// the disk's queue short for the live writes.
	diskReads, repairReads, userReads chan struct{}

	ledgerID    atomic.Pointer[string]
	onProbation atomic.Bool               // until the ledger has accepted the store
	ordersLapse atomic.Pointer[time.Time] // see orderLife

	putOff         map[segment.ID]time.Time // since when each deletion has waited, which only deleteDoomed uses
	pageListsSaved uint64                   // the version on the disk, which only savePageLists uses

	// These are used only by the goroutine that calls the ledger.
	mirror      *mirror.Replica
	mirrorFiles *mirrorFiles
	manifests   []nodeapi.Manifest // read for the next call
}

// Open takes stock of the store's disk.
func Open(c Config) (*Store, error) {
	c.Clock = cmp.Or(c.Clock, pace.System)
	s := &Store{
		Config: c, syncState: syncstate.New(), throttle: newThrottle(c.Clock), suspects: make(chan segment.ID, 256),
		diskReads: make(chan struct{}, 4), repairReads: make(chan struct{}, copiers), userReads: make(chan struct{}, 16),
	}
	s.ScrubPeriod, s.scrubLog = cmp.Or(c.ScrubPeriod, site.DefaultScrubPeriod), newScrubLog(c.Clock.Now())
	s.onProbation.Store(c.Probation)
	var err error
	watcher := observer{s.syncState, c.Metrics.Counter("damaged_segments")}
	if s.files, err = segfiles.Open(segfiles.Config{FS: c.FS, Store: c.Node.Index, BufferBytes: c.BufferBytes, Observer: watcher, Metrics: c.Metrics, Log: c.Log, Clock: c.Clock}); err != nil {
		return nil, err
	}
	s.leaveRoomForRepair()
	if s.mirrorFiles, s.mirror, err = openMirror(s.files.Watched()); err != nil {
		return nil, fmt.Errorf("opening the store's mirror of the ledger: %w", err)
	}
	s.restorePageLists()
	ledger, err := s.files.Ledger()
	if err != nil {
		return nil, fmt.Errorf("reading which ledger the store belongs to: %w", err)
	}
	s.ledgerID.Store(&ledger)
	return s, nil
}

// observer passes the files' changes to the sync state, and counts damage.
type observer struct {
	*syncstate.State
	damaged *telemetry.Counter
}

func (o observer) Damaged(id segment.ID) bool {
	news, unclaimed := o.State.Damaged(id)
	if news {
		o.damaged.Add(1)
	}
	return unclaimed
}

// chorePeriod is how often idle background work looks for more.
const chorePeriod = 50 * time.Millisecond

// Serve works until ctx ends, and closes the listeners. Nodes connect to data,
// and users to users. Users may only read, except that operators may store releases.
func (s *Store) Serve(ctx context.Context, data, users net.Listener) {
	running := s.Clock.Group()
	defer running.Wait()
	running.Go(func() { s.accept(ctx, data, true) })
	running.Go(func() { s.accept(ctx, users, false) })
	running.Go(func() { s.reportToLedger(ctx) })
	running.Go(func() { s.scrubInBackground(ctx) })
	chores := []func(context.Context) error{s.tend, s.publishHealth, s.deleteDoomed, s.describe, s.scrub, s.scrubAfterErrors, s.checkSuspects, s.savePageLists}
	if s.StoresOnDisk != nil {
		chores = append(chores, s.followNeighbours)
	}
	for range copiers {
		chores = append(chores, s.copyOrdered)
	}
	for _, chore := range chores {
		running.Go(func() { s.repeat(ctx, chore) })
	}
}

// repeat does a chore again and again, and logs the first of each run of failures. All chores keep to one beat, since
// waking the process costs more than most of them do.
func (s *Store) repeat(ctx context.Context, chore func(context.Context) error) {
	for failing := false; ; {
		err := chore(ctx)
		if err != nil && !failing && ctx.Err() == nil {
			s.Log.Warn("background work failed; it will be tried again", "error", err)
		}
		pause := s.Clock.UntilBeat(chorePeriod)
		if failing = err != nil; failing {
			pause = 5 * chorePeriod
		}
		if !s.Clock.Wait(ctx, pause, nil) {
			return
		}
	}
}

func (s *Store) tend(context.Context) error { return s.files.Tend() }
