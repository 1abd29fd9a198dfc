// Package farm is the farm node: a builder with stage one, and stage two on the
// processor time that they leave. Two farm nodes also host the dispatcher. A farm node keeps nothing,
// so any number may be lost.
package farm

import (
	"cmp"
	"context"
	"runtime"

	"golang.org/x/sync/errgroup"

	"valmont.example/kestrel/internal/dispatch/host"
	"valmont.example/kestrel/internal/farm/builder"
	"valmont.example/kestrel/internal/farm/fetch"
	"valmont.example/kestrel/internal/farm/stagetwo"
	"valmont.example/kestrel/internal/node"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/proto/wire"
	"valmont.example/kestrel/internal/releasestore"
	"valmont.example/kestrel/internal/selection/engine"
	"valmont.example/kestrel/internal/selection/judge"
	"valmont.example/kestrel/internal/selection/release"
	"valmont.example/kestrel/internal/storeclient"
	"valmont.example/kestrel/internal/transport/link"
	"valmont.example/kestrel/internal/util/strain"
)

// Run is one farm node, until ctx ends.
func Run(ctx context.Context, env node.Env) error {
	workers := cmp.Or(env.Node.Workers, runtime.GOMAXPROCS(0)) // which heeds a CPU quota
	fetcher := fetch.New(env)
	config := storeclient.ForNode(env)
	config.Admit, config.PieceBytes = fetcher.Admit, fetcher.PieceBytes
	stores := storeclient.New(config)
	defer stores.Close()
	peers, err := link.Listen(env.Node.DataAddr(), env.Credentials.DataKey)
	if err != nil {
		return err
	}
	defer func() { _ = peers.Close() }()
	meter := strain.Meter{NicedBusy: env.Crowded()}
	busy := func() float64 { share, _ := meter.Read(); return share }
	var b *builder.Builder
	releases := newReleaseSource(env, stores, func() float64 {
		if !b.Ready() { // the node takes no slices yet, so the beam is best served by haste
			return 1
		}
		return releasestore.ShareUnderBeam(busy(), workers)
	})
	engines, histograms := engine.NewHost(releases), judge.NewHistograms(engine.NewHost(releases), workers)
	b, err = builder.New(env, workers, engines, histograms, fetcher, stores)
	if err != nil {
		return err
	}
	b.Rechecker = judge.NewRechecker(engines, workers, env.Metrics)

	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { b.Rechecker.Run(ctx); return nil })
	group.Go(func() error { histograms.Run(ctx); return nil })
	group.Go(func() error { reportHistograms(ctx, env, histograms); return nil })
	dispatcher := host.NewServer(env, nil)
	group.Go(func() error { dispatcher.Run(ctx); return nil })
	group.Go(func() error {
		wire.Serve(ctx, peers, env.Node, env.Log, map[wire.Purpose]wire.Handler{
			wire.ForSlices: dispatcher.ServeBuilder, wire.ForStandby: dispatcher.ServeStandby, wire.ForSummons: b.ServeSummons,
		}, env.AdmitPeer)
		return nil
	})
	group.Go(func() error { fetcher.Run(ctx); return nil })
	group.Go(func() error { return b.Run(ctx) })
	group.Go(func() error { return meter.Run(ctx) })
	beamFirst := newPrecedence(b.Late, busy, b.BufferFill)
	ordered, haveOrders := context.WithCancel(ctx)
	defer haveOrders()
	group.Go(func() error {
		return stagetwo.Run(ctx, stagetwo.Config{
			Node: env.Node, Control: afterOrders{env.Control, ordered.Done()}, Stores: stores, Workers: workers, Metrics: env.Metrics, AwaitTurn: beamFirst.await,
			Boards: env.Site.Boards(), Engines: engines, StageOne: b, BufferShort: beamFirst.bufferShort, Rechecker: b.Rechecker,
			Histograms: histograms, Dir: env.Dir, SiteVersion: env.SiteVersion,
		})
	})
	group.Go(func() error {
		room := release.Room()
		machine := func(beat *nodeapi.Heartbeat) {
			beat.ReleaseRoom = room
			share, heldUp := meter.Read()
			if beat.Workers, beat.Metrics.Gauges[model.ProcessorsBusy] = workers, share; heldUp {
				beat.Metrics.Gauges[model.HeldUp] = 1
			}
		}
		env := env // which other goroutines read
		env.OnReceipt = b.TakeReceipt
		return env.Heartbeats(ctx, b.Ready, func(orders model.Orders) { b.Obey(orders); dispatcher.Obey(orders); haveOrders() }, dispatcher.Amend, b.Amend, machine)
	})
	return group.Wait()
}

// afterOrders takes no lease until the node has had orders, since only they say which stores may be written to.
type afterOrders struct {
	*nodeapi.Client
	ordered <-chan struct{} // also closed when the node stops
}

func (a afterOrders) Lease(ctx context.Context, request nodeapi.LeaseRequest) (*nodeapi.Task, error) {
	<-a.ordered
	return a.Client.Lease(ctx, request)
}
