// Package quorum keeps control's state on one, three or five members, with an
// embedded etcd server, and tells a member when it leads.
//
// It adds one thing to etcd: a member trusts nothing about its own disk when it
// starts, since it cannot tell an old disk from a current one. See decide.
package quorum

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"sync"
	"time"

	"go.etcd.io/etcd/server/v3/config"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/etcdhttp"

	"valmont.example/kestrel/internal/proto/credentials"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/util/pace"
)

// Config says which member this is.
type Config struct {
	Site        *site.Site
	Node        site.Node
	Dir         string // the node's folder; the member keeps its state in Dir/etcd
	Credentials *credentials.Set
	Log         *slog.Logger
}

// Member is one control node's part in the quorum.
type Member struct {
	config  Config
	members []site.Node
	client  *http.Client
	quota   int64

	mu     sync.Mutex
	before report // what peers are told until the server runs
	server *etcdserver.EtcdServer
	raft   http.Handler // the server's side of the peer port
}

// New returns a member that does nothing until Run.
func New(c Config) *Member {
	if c.Log == nil {
		c.Log = slog.Default()
	}
	return &Member{config: c, members: c.Site.Of(site.Control), client: newPeerClient(c), quota: quotaBytes}
}

// Run takes part in the quorum until ctx ends, and then returns nil. It may be
// called once. It calls lead each time this member comes to lead; lead's context
// ends when the member may have stopped leading, or when a call to its Store fails.
// An error that lead returns while its context is alive ends Run.
func (m *Member) Run(ctx context.Context, lead func(context.Context, Store) error) error {
	if !slices.Contains(m.members, m.config.Node) {
		return fmt.Errorf("%s is not one of the site's control nodes", m.config.Node.Name())
	}
	d, err := m.openDisk()
	if err != nil {
		return err
	}
	stopServing, err := m.servePeers(d)
	if err != nil {
		return err
	}
	defer stopServing()
	if err := m.rejoin(ctx, d); err != nil || ctx.Err() != nil {
		return err
	}
	server, err := m.startServer(d.config)
	if err != nil {
		return err
	}
	// Stop would wait to hand leadership over, in vain when the whole cluster stops.
	defer server.HardStop()
	return m.serve(ctx, server, lead)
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

// serve calls lead for each spell of leadership.
func (m *Member) serve(ctx context.Context, server *etcdserver.EtcdServer, lead func(context.Context, Store) error) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-server.StoppingNotify():
			return errors.New("etcd has stopped; the log says why")
		case <-time.After(leaderPoll):
		}
		if err := shrink(server, m.quota); err != nil {
			m.config.Log.Warn("cannot defragment the database", "err", err)
			pace.Sleep(ctx, fencePause)
		}
		if leads(server) {
			if err := m.reign(ctx, server, lead); err != nil {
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

// reign runs lead once, behind a new fence.
func (m *Member) reign(parent context.Context, server *etcdserver.EtcdServer, lead func(context.Context, Store) error) error {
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
	return nil
}
