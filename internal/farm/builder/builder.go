// Package builder takes slices from the dispatcher, builds their events, has
// stage one judge them, and writes each slice's parcel to two stores. It keeps
// nothing of its own, and needs no control node.
//
// Session and Attempt are the protocol, as state machines; connection and work put them on sockets and processes.
//
// Invariant: a builder reports an attempt as durable only after its parcel is synced on two racks, and the parcel
// has a verdict on every ID of the slice.
package builder

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"valmont.example/kestrel/internal/farm/fetch"
	"valmont.example/kestrel/internal/farm/tally"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/node"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/proto/timing"
	"valmont.example/kestrel/internal/proto/wire"
	"valmont.example/kestrel/internal/selection/engine"
	"valmont.example/kestrel/internal/selection/judge"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/storeclient"
	"valmont.example/kestrel/internal/util/telemetry"
)

// Builder is the building half of a farm node.
type Builder struct {
	node.Env
	readouts []site.Node
	builders int // in the site file
	farmSize int
	limits   Limits
	start    time.Time
	fetcher  *fetch.Fetcher
	slots    *slots
	pool     *judge.Pool
	stores   *storeclient.Client
	contents tally.Contents
	sampler  *boardSampler
	writer   *storeclient.Writer
	last     LastSlice

	spotChecker *judge.SpotChecker
	// Rechecker, if it is set before Run, gets a sample of the rejected events.
	Rechecker *judge.Rechecker

	// menus is those of the last setup, on any connection: to read a wide one can take so long that the connection ends.
	menus    atomic.Pointer[map[string]*knownMenu]
	reading  sync.Mutex // held while menus are read, so that none is read twice
	parsed   parsedMenus
	preparer *preparer

	showing      sync.Mutex
	shownRefused []string

	locating sync.Mutex
	located  model.Epoch // of the orders that last said where the stores and readouts are

	mu      sync.Mutex // guards the session, and the state of every connection
	session *Session
	// life ends when the builder stops. Attempts depend on it, and not on their connections.
	life context.Context

	// current is the connection that is being served, or nil.
	current   atomic.Pointer[connection]
	orders    atomic.Pointer[model.Orders]
	summonses chan *summons
	lateUntil atomic.Int64 // by now
	givenAt   atomic.Int64 // when the last slice came, by now

	events, bytes, parked, unjudged *telemetry.Counter
	stageUs                         [wire.Stages]*telemetry.Histogram
}

// New makes a builder with so many stage-one workers, which get their releases from engines.
func New(env node.Env, workers int, engines *engine.Host, histograms *judge.Histograms, fetcher *fetch.Fetcher, stores *storeclient.Client) (*Builder, error) {
	b := &Builder{
		Env: env, readouts: env.Site.Of(site.Readout), farmSize: len(env.Site.Of(site.Farm)), builders: len(env.Site.Of(site.Farm)), fetcher: fetcher, stores: stores,
		start: time.Now(), summonses: make(chan *summons),
		events: env.Metrics.Counter("events_built"), bytes: env.Metrics.Counter("bytes_built"),
		parked: env.Metrics.Counter("events_parked"), unjudged: env.Metrics.Counter("events_unjudged"),
		stageUs: [wire.Stages]*telemetry.Histogram{
			env.Metrics.Histogram("slice_fetch_us"), env.Metrics.Histogram("slice_judge_us"), env.Metrics.Histogram("slice_write_us"),
		},
	}
	b.limits.Timing = timing.For(len(b.readouts), env.Site.ReadoutBuffer)
	b.limits.SliceBytes, b.limits.MostBytes = min(timing.BuilderSliceBytes(workers), int(env.Site.BufferBytes/4)), env.Site.BufferBytes/2
	b.session, b.sampler = &Session{timing: b.limits.Timing}, newBoardSampler(histograms, b.farmSize)
	var err error
	if b.slots, err = newSlots(b.limits.SliceBytes, UsualSliceBytes(env.Site, workers), BusySlots(env.Site, workers), workers, env.Crowded()); err != nil {
		return nil, err
	}
	b.pool, err = judge.NewPool(judge.PoolConfig{
		Arena: b.slots.arena, Host: engines, Workers: workers, Booths: b.slots.booths, Metrics: env.Metrics, Histograms: histograms,
	})
	if err != nil {
		return nil, errors.Join(err, b.slots.arena.Close())
	}
	b.preparer = newPreparer(b.pool.Prepare)
	b.preparer.settingUp = b.pool.SettingUp
	b.spotChecker = judge.NewSpotChecker(engines, workers, func(c judge.Case, o parcel.Outcome) { tally.SpotCheck(env.Metrics, c.Setting, o) })
	b.writer = stores.NewWriter(timing.SealAfter(b.builders))
	return b, nil
}

func (b *Builder) now() time.Duration { return time.Since(b.start) }

// Ready reports whether the builder is offering credit to a dispatcher.
func (b *Builder) Ready() bool {
	c := b.current.Load()
	return c != nil && c.offering.Load()
}

// noteAge takes the age at which a slice was given to this builder. Gathering its events and marking them take
// a little time, and much more than that means that the slice has waited.
func (b *Builder) noteAge(age time.Duration) {
	b.givenAt.Store(int64(b.now()))
	if t := b.limits.Timing; age > t.Gather+t.Buffer/20 {
		b.lateUntil.Store(int64(b.now() + t.Park))
	}
}

// Late reports whether slices have lately had to wait before they were given out.
func (b *Builder) Late() bool { return int64(b.now()) < b.lateUntil.Load() }

// BufferFill estimates how full the buffer is, from 0 to 1.
func (b *Builder) BufferFill() float64 { return b.writer.Fill() }

// Amend adds to a heartbeat the stores that take the builder's parcels, and its samples of the boards.
func (b *Builder) Amend(beat *nodeapi.Heartbeat) {
	b.contents.Amend(beat, time.Now())
	if c := b.current.Load(); c != nil && c.standingBy.Load() {
		beat.Metrics.Gauges[model.StandingBy] = 1
	}
	beat.Unreached = b.fetcher.Unreached()
	beat.WroteTo = b.writer.WroteTo()
	b.writer.AskUnanswered()
	if orders := b.orders.Load(); orders != nil && len(orders.Open) == 0 || b.writer.Fill() >= watchedFill {
		b.writer.AskGroup()
	}
}

// TakeReceipt takes control's reply to the samples of the boards.
func (b *Builder) TakeReceipt(receipt model.SampleReceipt) {
	b.contents.TakeReceipt(receipt, time.Now())
}

// Obey takes control's orders. They say where the stores and readouts are, unless a dispatcher has had later ones.
func (b *Builder) Obey(orders model.Orders) {
	b.orders.Store(&orders)
	b.stores.SetDrained(orders.DrainedStores)
	b.locating.Lock()
	defer b.locating.Unlock()
	if orders.Epoch().After(b.located) {
		b.stores.Know(orders.AllStores)
		b.locate(orders.Epoch(), orders.Ledger, orders.Stores, orders.Moved)
	}
}

// locate follows the stores and the readouts. Control and the dispatcher both tell of them, since either may be out of
// reach. The caller holds locating.
func (b *Builder) locate(epoch model.Epoch, ledger string, stores, moved []site.Node) {
	b.located = epoch
	if len(stores) > 0 {
		b.stores.SetLedger(ledger)
		b.stores.SetStores(stores)
	}
	b.fetcher.Move(moved)
}

// MayTake reports whether a farm node's last orders, if it has any, let it take more slices of a fill. It takes none
// once it is retired, and none of a fill that has ended: a readout with an old disk would take that up again.
func MayTake(orders *model.Orders, farmNode int, fill ids.Fill) bool {
	return orders == nil || !slices.Contains(orders.Retired, farmNode) && !orders.Finished(fill)
}

// Run builds until ctx ends, and then stops the builder's processes.
func (b *Builder) Run(ctx context.Context) error {
	var attempts sync.WaitGroup
	b.life = ctx
	attempts.Go(func() { b.spotChecker.Run(ctx) })
	attempts.Go(func() { b.standBy(ctx) })
	b.findWork(ctx, &attempts)
	b.preparer.stopped.Store(true)
	b.writer.Close()
	attempts.Wait()
	return errors.Join(b.pool.Close(), b.slots.arena.Close())
}
