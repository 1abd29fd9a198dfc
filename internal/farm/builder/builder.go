// Package builder takes slices from the dispatcher, builds their events, has
// stage one judge them, and writes each slice's parcel to two stores. It keeps
// nothing of its own, and needs no control node.
package builder

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"

	"valmont.example/kestrel/internal/farm/fetch"
	"valmont.example/kestrel/internal/farm/judge"
	"valmont.example/kestrel/internal/readout/dispatch"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/site/node"
	"valmont.example/kestrel/internal/store/storeclient"
	"valmont.example/kestrel/internal/util/pace"
	"valmont.example/kestrel/internal/util/telemetry"
)

// Builder is the building half of a farm node.
type Builder struct {
	node.Env
	readouts   []site.Node
	timing     dispatch.Timing
	sliceBytes int
	fetcher    *fetch.Fetcher
	slots      *slots
	pool       *judge.Pool
	stores     *storeclient.Client
	writer     *storeclient.Writer
	samples    sampleBudget

	ready, retired atomic.Bool

	built, builtBytes, parked, unjudged *telemetry.Counter
	stageUs                             [ended]*telemetry.Histogram
}

// New makes a builder with so many stage-one workers, and starts their processes.
func New(env node.Env, workers int, fetcher *fetch.Fetcher, stores *storeclient.Client) (*Builder, error) {
	b := &Builder{
		Env: env, readouts: env.Site.Of(site.Readout), fetcher: fetcher, stores: stores,
		sliceBytes: min(dispatch.BuilderSliceBytes(workers), int(env.Site.Scenario.BufferBytes/4)),
		built:      env.Metrics.Counter("events_built"), builtBytes: env.Metrics.Counter("bytes_built"),
		parked: env.Metrics.Counter("events_parked"), unjudged: env.Metrics.Counter("events_unjudged"),
		stageUs: [ended]*telemetry.Histogram{
			env.Metrics.Histogram("slice_fetch_us"), env.Metrics.Histogram("slice_judge_us"), env.Metrics.Histogram("slice_write_us"),
		},
	}
	sc := env.Site.Scenario
	b.timing = dispatch.TimingFor(len(b.readouts), sc.ReadoutBuffer)
	var err error
	if b.slots, err = newSlots(b.sliceBytes, min(b.sliceBytes, dispatch.SliceBytes(len(b.readouts)))); err != nil {
		return nil, err
	}
	b.pool, err = judge.NewPool(judge.PoolConfig{
		Arena: b.slots.arena, Workers: workers, Boards: sc.Detector.Boards, Cost: sc.Cost, Metrics: env.Metrics,
	})
	if err != nil {
		return nil, errors.Join(err, b.slots.arena.Close())
	}
	b.writer = stores.NewWriter(dispatch.SealAfter(len(env.Site.Of(site.Farm))))
	return b, nil
}

// Ready reports whether the builder is offering credit to a dispatcher.
func (b *Builder) Ready() bool { return b.ready.Load() }

// Retire makes the builder finish its slices and take no more, or undoes that.
func (b *Builder) Retire(retired bool) { b.retired.Store(retired) }

// Run builds until ctx ends, and then stops the builder's processes.
func (b *Builder) Run(ctx context.Context) error {
	var attempts sync.WaitGroup
	next := b.readouts[0]
	pace.Repeat(ctx, b.timing.Gather, func(ctx context.Context) { next = b.workFor(ctx, next, &attempts) })
	b.writer.Close()
	attempts.Wait()
	return errors.Join(b.pool.Close(), b.slots.arena.Close())
}
