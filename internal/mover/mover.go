// Package mover is the node that carries out a site's transfer policy. It copies every run to each destination as the
// run's blocks close, calls the site's hook for each finished file, and frees blocks from the stores by age or by room.
//
// A mover keeps nothing on its own disk that matters. Control gives one mover the *turn*, and records its progress, so
// that any other can carry on from there. The copying itself is done by package transfer, as for `kestrel transfer`.
// A mover reads the stores as a user does, and no other node ever waits for it.
package mover

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"valmont.example/kestrel/internal/node"
	"valmont.example/kestrel/internal/offline/archive"
	"valmont.example/kestrel/internal/offline/destination"
	"valmont.example/kestrel/internal/offline/transfer/freeing"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/releasestore"
	"valmont.example/kestrel/internal/selection/engine"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/siteversion"
	"valmont.example/kestrel/internal/storeclient"
	"valmont.example/kestrel/internal/transport/link"
	"valmont.example/kestrel/internal/util/pace"
)

const (
	// syncPeriod is how often a mover reports to control.
	syncPeriod = 500 * time.Millisecond
	// stopGrace is how long a mover that is stopped waits for its work to end and give up its locks.
	stopGrace = 2 * time.Second
	// firstPatience is how long a mover may make no progress at a destination before it offers the turn to another. A
	// mover doubles its patience each time that it has lost the turn so. A link that needs longer for one file therefore
	// gets that time in the end, and a destination that is down for all movers causes few changes of turn.
	firstPatience, mostPatience = 30 * time.Second, time.Hour
)

// Run runs a mover until ctx ends.
func Run(ctx context.Context, env node.Env) error {
	// A mover may share a machine with builders, which must have the processors first.
	if err := engine.LowerPriority(os.Getpid()); err != nil {
		env.Log.Warn("running at the usual priority", "error", err)
	}
	pace.WatchForSuspension()
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return env.Heartbeats(ctx, nil, nil) })
	group.Go(func() error {
		reader, err := openReader(ctx, env)
		if err != nil {
			return err
		}
		defer reader.Close()
		scratch := filepath.Join(env.Dir, "tables")
		_ = os.RemoveAll(scratch) // what an earlier process left costs only room
		// The version comes with the orders, while the node's own can be a moment behind them.
		version := func() siteversion.Version { return max(env.SiteVersion(), env.Control.Notice().Version) }
		Serve(ctx, Config{Node: env.Node, Boot: env.Boot, Site: env.Site, Control: env.Control, Reader: reader, Scratch: scratch, Log: env.Log, SiteVersion: version})
		return ctx.Err()
	})
	return group.Wait()
}

// openReader waits for control, and returns a reader of the site that connects from the mover's own address.
func openReader(ctx context.Context, env node.Env) (*archive.Reader, error) {
	dial := storeclient.Dialer(func(ctx context.Context, store site.Node) (net.Conn, error) {
		return link.DialTLS(ctx, env.Node, store.TLSAddr(), env.Credentials.ClientTLS())
	})
	for {
		stores := storeclient.New(storeclient.Config{Dial: dial.Redial, Stores: env.Site.Of(site.Store)})
		if reader, err := archive.NewReader(ctx, env.Site, env.Control.Client, stores); err == nil {
			cache := reader.Releases.CacheConfig
			cache.Folder = filepath.Join(env.Dir, "releases") // a mover that is killed would leave a temporary folder behind
			reader.Releases = releasestore.NewCache(cache)
			return reader, nil
		} else if !pace.Sleep(ctx, syncPeriod) { // the heartbeats log that control is away
			return nil, ctx.Err()
		}
	}
}

// Config is all that a mover's work needs of its process.
type Config struct {
	Node    site.Node
	Boot    uint64 // as in node.Env
	Site    *site.Site
	Control Control
	Reader  *archive.Reader
	Scratch string // the folder in which tables are made
	Log     *slog.Logger
	// SiteVersion is as in transfer.Config.
	SiteVersion func() siteversion.Version
}

// Control is the calls that a mover makes besides those of its Reader.
type Control interface {
	freeing.Control
	MoverSync(context.Context, nodeapi.MoverReport) (nodeapi.MoverOrders, error)
}

type mover struct {
	Config
	patience time.Duration
	turn     *turn // nil while the mover stands by
	losses   losses
	news     pace.WakeUp // asks for a report at once
}

// Serve reports to control and follows its orders. While control is away the mover keeps its turn, since no other can
// be given one.
func Serve(ctx context.Context, c Config) {
	m := &mover{Config: c, patience: firstPatience, news: pace.NewWakeUp()}
	var refusal error
	for seq := uint64(1); m.awaitReport(ctx); seq++ {
		report := nodeapi.MoverReport{Node: m.Node.Name(), Boot: m.Boot, Seq: seq, Policy: nodeapi.SumOfPolicy(m.Site.Transfer)}
		if m.turn != nil {
			m.turn.describe(&report)
			report.Stuck = m.isStuck()
		}
		m.losses.describe(&report) // last, so that no block is reported as lost before its loss is
		orders, err := m.Control.MoverSync(ctx, report)
		if err == nil {
			m.follow(ctx, report, orders)
		} else {
			m.unanswered(err)
		}
		if isRefusal(err) && !isRefusal(refusal) {
			m.Log.Error("control gives this mover no work", "error", err)
		}
		refusal = err
	}
	if m.turn != nil {
		m.turn.await(stopGrace)
	}
}

// isStuck reports whether the mover is to offer its turn to another. It does not while it suspects a loss, of which a
// successor would know nothing.
func (m *mover) isStuck() bool {
	return m.turn.stuckFor(time.Now()) > m.patience && !m.losses.pauseFreeing()
}

// awaitReport waits until the next report is due. It returns false if ctx ends first.
func (m *mover) awaitReport(ctx context.Context) bool {
	period, cancel := context.WithTimeout(ctx, syncPeriod)
	defer cancel()
	pace.Sleep(period, syncPeriod/10) // so that many jobs share one report
	m.news.Await(period)
	return ctx.Err() == nil
}

func isRefusal(err error) bool {
	return errors.Is(err, rpc.ErrConflict) || errors.Is(err, rpc.ErrNotFound)
}

// unanswered acts on a report that has brought no orders.
func (m *mover) unanswered(err error) {
	switch {
	case m.turn == nil:
	case isRefusal(err):
		m.turn.end()
		m.turn = nil
	default:
		m.turn.excuse()
	}
}

// follow acts on control's reply to a report.
func (m *mover) follow(ctx context.Context, report nodeapi.MoverReport, orders nodeapi.MoverOrders) {
	defer m.losses.delivered(report) // they keep the turn from freeing until it has the orders that do so
	if m.turn != nil && m.turn.Turn != (destination.Turn{Site: orders.Ledger, Number: orders.Turn}) {
		m.Log.Info("the turn has ended", "stuck", report.Stuck)
		m.turn.end() // without waiting for its work, which may hang in a destination
		m.turn = nil
		if report.Stuck {
			m.patience = min(2*m.patience, mostPatience)
		}
	}
	switch {
	case orders.Turn == 0:
		return
	case m.turn == nil:
		m.Log.Info("taking the turn")
		m.turn = m.beginTurn(ctx, orders)
	default:
		m.turn.delivered(report)
	}
	m.turn.follow(orders, time.Now())
	if time.Since(m.turn.began) > 2*m.patience && !report.Stuck { // whatever held it up before has passed
		m.patience = max(firstPatience, 2*m.turn.longestWait)
	}
}
