// Package quorum keeps control's state on one, three or five members, with an embedded etcd server, and tells a member
// when it leads. Its invariant is that a committed change is never lost while a majority of members keep their disks,
// even if the others return with old or empty ones.
//
// For that it adds one rule to etcd: a starting member does not trust its own disk, since it cannot tell an old disk
// from a current one. The function decide has the rule, and founder.go says how a majority goes on without the others.
package quorum

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"net"
	"net/http"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/server/v3/config"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/etcdhttp"
	"golang.org/x/sync/errgroup"

	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/transport/credentials"
	"valmont.example/kestrel/internal/transport/link"
	folders "valmont.example/kestrel/internal/util/disk"
	"valmont.example/kestrel/internal/util/pace"
)

// Config says which member this is.
type Config struct {
	Site        *site.Site
	Node        site.Node
	Dir         string // the node's folder; the member keeps its state in Dir/etcd
	Credentials *credentials.Set
	Log         *slog.Logger
	// Check, if set, finds damage in one record. Databases that earlier releases wrote have no other check.
	Check func(key string, value []byte) error
	// Era, if set, reads the state's era from the one record that tells it. The value is nil if that record is deleted.
	Era func(key string, value []byte) (era int64, tells bool)
	// Confirmed, if set, reports whether this member leads with a state that is known to be the site's. Only such a
	// state takes the place of a disk from another founding.
	Confirmed func() bool
	// Vouched, if set, is given the record of Era as it is at the end of this member's log. It reports whether the stores
	// know of no later commit. Only then does a majority go on from that log without the other members.
	Vouched func(record []byte) bool
	// OwnsProcess lets the member restart the whole process when a full disk has stopped etcd (restart.go).
	OwnsProcess bool
}

// Member is one control node's part in the quorum.
type Member struct {
	config  Config
	members []site.Node
	client  *http.Client
	// Tests replace these seven fields.
	listen        func(addr string, config *tls.Config) (net.Listener, error)
	freeBytes     func() int64 // on the member's disk
	syncProbe     func(*os.File) error
	shrinkAbove   int64
	keepRevisions time.Duration
	verifyEvery   time.Duration
	refoundAfter  time.Duration

	patience      time.Duration              // see awaitStale
	founderSince  time.Time                  // see dueToRefound
	invitation    atomic.Pointer[invitation] // while this member is a founder
	seats         []seat                     // by member
	pulse         pulse
	databaseBytes atomic.Int64
	lacksRoom     atomic.Bool  // it is waiting for room on its disk
	shrinking     atomic.Bool  // it is defragmenting, or asking whether it may
	donating      sync.RWMutex // keeps the database open while a copy is begun
	doubted       pace.WakeUp  // another member has found a copy of this one's database damaged

	mu       sync.Mutex
	before   report // what peers are told until the server runs
	provedAt time.Time
	server   *etcdserver.EtcdServer
	raft     http.Handler // the server's side of the peer port
}

// New returns a member that does nothing until Run.
func New(c Config) *Member {
	if c.Log == nil {
		c.Log = slog.Default()
	}
	return &Member{
		config: c, members: c.Site.Of(site.Control), client: newPeerClient(c),
		listen: link.ListenTLS, shrinkAbove: shrinkAboveBytes, keepRevisions: keepRevisions, patience: firstPatience,
		doubted: pace.NewWakeUp(), verifyEvery: verifyEvery, refoundAfter: refoundAfter,
		seats: make([]seat, len(c.Site.Of(site.Control))), syncProbe: (*os.File).Sync,
		freeBytes: func() int64 {
			if space, err := folders.Folder(c.Dir).Space(); err == nil && space.Bytes > 0 {
				return space.FreeBytes
			}
			return math.MaxInt64
		},
	}
}

// Run takes part in the quorum until ctx ends, and then returns nil. It may be
// called once. It calls lead each time this member comes to lead; lead's context
// ends when the member may have stopped leading, or when a call to its Store fails.
// An error that lead returns while its context is alive ends Run.
func (m *Member) Run(ctx context.Context, lead func(context.Context, Store) error) error {
	if !slices.Contains(m.members, m.config.Node) {
		return fmt.Errorf("%s is not one of the site's control nodes", m.config.Node.Name())
	}
	err := m.run(ctx, lead)
	if m.config.OwnsProcess && isDiskFull(err) && ctx.Err() == nil {
		m.config.Log.Error("the disk has refused a write, so the process starts afresh", "err", err)
		err = errors.Join(err, restartProcess())
	}
	return err
}

func (m *Member) run(ctx context.Context, lead func(context.Context, Store) error) error {
	d, err := m.openDisk()
	if err != nil {
		return err
	}
	stopServing, err := m.servePeers(d)
	if err != nil {
		return err
	}
	defer stopServing()
	var probing sync.WaitGroup
	defer probing.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if len(m.members) > 1 {
		probing.Go(func() { m.pulse.keepTaking(ctx, m.config.Dir, m.syncProbe) })
	}
	for {
		m.awaitRoom(ctx, d)
		if err := m.rejoin(ctx, d); err != nil || ctx.Err() != nil {
			return err
		}
		if err := m.runWhileFit(ctx, d, lead); err != nil || ctx.Err() != nil {
			return err
		}
	}
}

// runWhileFit runs the server until ctx ends, or the disk turns out to be full, damaged, or of another founding than the
// quorum's, or control is to be founded afresh, or another machine has this member's seat.
// This process wrote the disk itself a moment ago, so any other restart of the server needs no rejoining.
func (m *Member) runWhileFit(ctx context.Context, d disk, lead func(context.Context, Store) error) error {
	for {
		why := m.runServer(ctx, d, lead)
		leaves := errors.Is(why, errNoRoom) || errors.Is(why, errRefound) || errors.Is(why, errNoSeat)
		if !errors.Is(why, errRedial) && !errors.Is(why, errDamaged) && !leaves {
			return why
		}
		m.config.Log.Warn("connecting to the other members afresh", "why", why)
		if unfit := leaves || m.outvoted(ctx); unfit || errors.Is(why, errDamaged) {
			if own, err := m.inspect(d); err != nil || unfit || own.State == damaged {
				m.tell(own)
				return err
			}
		}
	}
}

func (m *Member) runServer(ctx context.Context, d disk, lead func(context.Context, Store) error) error {
	if err := writeMembers(d.config, *m.ask(ctx, m.config.Node).Identity, peerURLs(ctx, m.members)); err != nil {
		return fmt.Errorf("record the members' addresses in %s: %w", d.config.DataDir, err)
	}
	server, err := m.startServer(d.config)
	if err != nil {
		return err
	}
	defer m.stopServer(server)
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { m.tendFile(ctx, server); return nil })
	group.Go(func() error { m.compact(ctx, server); return nil })
	group.Go(func() error { m.prove(ctx, server); return nil })
	group.Go(func() error { m.doubtOften(ctx); return nil })
	group.Go(func() error { m.giveWayIfUnfit(ctx, server); return nil })
	group.Go(func() error { return m.awaitStale(ctx, server) })
	group.Go(func() error { return m.awaitRefounding(ctx, d, server) })
	group.Go(func() error { return m.keepSeat(ctx) })
	group.Go(func() error { return m.keepRoom(ctx, d) })
	group.Go(func() error { return m.awaitDamage(ctx, d, server) })
	group.Go(func() error { return m.serve(ctx, server, lead) })
	return group.Wait()
}

// Leader names the member that this one believes to lead, or is empty. It is a
// hint: only a successful Commit proves leadership.
func (m *Member) Leader() string {
	server := m.running()
	if server == nil {
		return ""
	}
	if leader := server.Cluster().Member(server.Leader()); leader != nil {
		return leader.Name
	}
	return ""
}

func (m *Member) running() *etcdserver.EtcdServer {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.server
}

func (m *Member) startServer(c config.ServerConfig) (*etcdserver.EtcdServer, error) {
	if size, _ := sizeOf(c.BackendPath()); m.canDefragment(size - unusedAtStartBytes) {
		c.BootstrapDefragThresholdMegabytes = unusedAtStartBytes >> 20
	}
	server, err := etcdserver.NewServer(c)
	if err != nil {
		return nil, fmt.Errorf("start etcd in %s: %w", c.DataDir, err)
	}
	server.Start()
	m.mu.Lock()
	defer m.mu.Unlock()
	m.server, m.raft = server, etcdhttp.NewPeerHandler(c.Logger, server)
	return server, nil
}

// stopServer leaves the stopped server in place, so that reports still come from the disk.
func (m *Member) stopServer(server *etcdserver.EtcdServer) {
	m.mu.Lock()
	m.raft = nil
	m.mu.Unlock()
	m.donating.Lock()
	defer m.donating.Unlock()
	// Stop would wait to hand leadership over, in vain when the whole cluster stops.
	server.HardStop()
}

// serve calls lead for each term of leadership.
func (m *Member) serve(ctx context.Context, server *etcdserver.EtcdServer, lead func(context.Context, Store) error) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-server.StoppingNotify():
			return errors.New("etcd has stopped; the log says why")
		case <-time.After(leaderPoll):
		}
		if leads(server) {
			if err := m.leadOnce(ctx, server, lead); err != nil {
				return err
			}
		}
	}
}

func leads(server *etcdserver.EtcdServer) bool {
	select {
	case <-server.StoppingNotify():
		return false
	default:
		return server.Leader() == server.MemberID()
	}
}

// leadOnce raises a new fence, which shuts out earlier leaders, and runs lead for one term.
func (m *Member) leadOnce(parent context.Context, server *etcdserver.EtcdServer, lead func(context.Context, Store) error) error {
	ctx, end := context.WithCancelCause(parent)
	defer end(nil)
	go func() {
		for leads(server) && ctx.Err() == nil {
			time.Sleep(leaderPoll)
		}
		end(ErrDeposed)
	}()
	store, err := raiseFence(ctx, end, server)
	if err != nil {
		m.config.Log.Warn("elected, but cannot write", "err", err)
		pace.Sleep(ctx, fencePause)
		return nil
	}
	m.config.Log.Info("leading", "term", server.Term())
	if err := lead(ctx, store); ctx.Err() == nil {
		return err
	}
	m.config.Log.Info("no longer leading", "why", context.Cause(ctx))
	if errors.Is(context.Cause(ctx), errDamaged) {
		return context.Cause(ctx)
	}
	return nil
}
