// Package farm is the farm node: a builder with stage one, and stage two on the
// processor time that they leave. It keeps nothing, so any number may be lost.
package farm

import (
	"cmp"
	"context"
	"runtime"

	"golang.org/x/sync/errgroup"

	"valmont.example/kestrel/internal/farm/builder"
	"valmont.example/kestrel/internal/farm/fetch"
	"valmont.example/kestrel/internal/farm/stagetwo"
	"valmont.example/kestrel/internal/site/node"
	"valmont.example/kestrel/internal/store/storeclient"
)

// Run is one farm node, until ctx ends.
func Run(ctx context.Context, env node.Env) error {
	workers := cmp.Or(env.Node.Workers, runtime.GOMAXPROCS(0)) // which heeds a CPU quota
	fetcher := fetch.New(env)
	config := storeclient.ForNode(env)
	config.Admit, config.PieceBytes = fetcher.Admit, fetcher.PieceBytes
	stores := storeclient.New(config)
	defer stores.Close()
	b, err := builder.New(env, workers, fetcher, stores)
	if err != nil {
		return err
	}

	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { fetcher.Run(ctx); return nil })
	group.Go(func() error { return b.Run(ctx) })
	group.Go(func() error {
		return stagetwo.Run(ctx, stagetwo.Config{
			Node: env.Node, Control: env.Control, Stores: stores, Workers: workers, Metrics: env.Metrics,
		})
	})
	group.Go(func() error {
		env.Heartbeats(ctx, b.Ready, b.Obey)
		return nil
	})
	return group.Wait()
}
