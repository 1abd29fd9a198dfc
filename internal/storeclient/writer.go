package storeclient

import (
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"sync"
	"time"

	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/storeclient/placement"
	"valmont.example/kestrel/internal/util/pace"
	"valmont.example/kestrel/internal/util/telemetry"
)

// MaxQueuedBytes bounds the unconfirmed parcels with events that a Writer keeps. Parcels without events have a separate
// allowance of the same size, so that they are never stuck behind the others.
const MaxQueuedBytes = 256 << 20

// packFromBytes is the amount of unconfirmed events which shows that the stores are working hard. Packing is then
// worth its processor time (journal/packing-parked-events.md).
const packFromBytes = 2 << 20

// packFor is how long packing then goes on. Packing shortens the queue, and would otherwise stop before the disks had
// any slack for their next stall (journal/a-slow-disk.md).
const packFor = 5 * time.Second

// ErrClosed means that the Writer was closed before a parcel was confirmed.
var ErrClosed = errors.New("the store writer is closed")

// Writer appends a builder's parcels to buffer segments. It is the shell of a
// placement.Machine, and is safe for concurrent use.
type Writer struct {
	client    *Client
	start     time.Time
	ctx       context.Context
	cancel    context.CancelFunc
	running   pace.Group
	ticking   pace.Chore
	rewritten *telemetry.Counter
	confirmUs *telemetry.Histogram

	mu            sync.Mutex
	space         sync.Cond // signalled when queuedBytes falls
	machine       *placement.Machine
	storesVersion int
	stores        map[int]site.Node
	wroteTo       map[int]time.Duration // by store: when it last synced a parcel, if that was after the last call of WroteTo
	asking        map[int]bool          // the stores whose room is being asked for
	unanswered    map[int]string        // the names of the stores that did not answer when they were last asked
	legs          map[placement.Leg]*leg
	queued        map[uint64]queued
	queuedBytes   map[bool]int // by whether the parcels park events
	packUntil     time.Duration
}

type queued struct {
	records *records
	parks   bool
	since   time.Duration
	done    chan error
}

// NewWriter returns a writer that ends each segment sealAfter its first parcel.
// It opens its first segment at once, so that the first parcel does not wait.
func (c *Client) NewWriter(sealAfter time.Duration) *Writer {
	var seed [32]byte
	for at := 0; at < len(seed); at += 8 {
		binary.LittleEndian.PutUint64(seed[at:], c.config.Clock.Uint64())
	}
	w := &Writer{
		client: c, start: c.config.Clock.Now(), running: c.config.Clock.Group(), ticking: pace.NewChore(),
		rewritten: c.config.Metrics.Counter("store_rewritten_bytes"),
		confirmUs: c.config.Metrics.Histogram("store_confirm_us"),
		machine:   placement.New(sealAfter, seed),
		wroteTo:   make(map[int]time.Duration),
		asking:    make(map[int]bool), unanswered: make(map[int]string),
		legs:   make(map[placement.Leg]*leg),
		queued: make(map[uint64]queued), queuedBytes: make(map[bool]int),
	}
	w.space.L, w.machine.WallOffset = &w.mu, time.Duration(w.start.UnixNano())
	w.ctx, w.cancel = context.WithCancel(context.Background())
	w.running.Go(w.keepTime)
	return w
}

// Write copies p and starts writing it. The channel gets nil once p is synced on
// stores in two racks, however long that takes, or ErrClosed. Write itself waits
// only while MaxQueuedBytes are unconfirmed.
func (w *Writer) Write(p *parcel.Parcel) <-chan error {
	durable, _ := w.WriteSized(p)
	return durable
}

// WriteSized is Write, and also returns the bytes that one copy of p takes in the buffer, where it may be packed.
func (w *Writer) WriteSized(p *parcel.Parcel) (durable <-chan error, size int) {
	w.mu.Lock()
	now := w.client.config.Clock.Now().Sub(w.start)
	if w.queuedBytes[true] >= packFromBytes || len(p.Events) > 0 && w.machine.Fill() >= placement.PackFromFill {
		w.packUntil = now + packFor
	}
	pack := now < w.packUntil
	w.mu.Unlock()
	q := queued{records: encode(p, pack), parks: len(p.Events) > 0, done: make(chan error, 1)}
	size = len(q.records.bytes)
	w.mu.Lock()
	defer w.mu.Unlock()
	for w.ctx.Err() == nil && w.queuedBytes[q.parks] > max(0, MaxQueuedBytes-size) {
		w.space.Wait()
	}
	if w.ctx.Err() != nil {
		q.done <- ErrClosed
		return q.done, size
	}
	w.queuedBytes[q.parks] += size
	w.step(func(now time.Duration) {
		q.since = now
		w.queued[w.machine.Add(now, int64(size), q.parks)] = q
	})
	return q.done, size
}

// BufferBytes estimates how many bytes of parked events the site's buffer can hold, or is 0 if that is not known yet.
func (w *Writer) BufferBytes() int64 {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.machine.BufferBytes()
}

// Fill estimates how full the site's buffer is, from 0 to 1. It is 1
// while a parcel waits because no pair of stores has room for it.
func (w *Writer) Fill() float64 {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.machine.Fill()
}

// WroteTo lists the stores that have synced a parcel since the last call. It leaves out old news, by which control
// could take a store that has died since for one that it merely cannot hear.
func (w *Writer) WroteTo() (stores []int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	now := w.client.config.Clock.Now().Sub(w.start)
	for store, at := range w.wroteTo {
		if now-at < model.SilentAfter/2 {
			stores = append(stores, store)
		}
	}
	clear(w.wroteTo)
	slices.Sort(stores)
	return stores
}

// Close fails the parcels that are unconfirmed, and lets the stores seal.
func (w *Writer) Close() {
	w.mu.Lock()
	w.cancel()
	for number := range w.queued {
		w.settle(number, ErrClosed)
	}
	w.mu.Unlock()
	w.running.Wait()
}

func (w *Writer) keepTime() {
	clock := w.client.config.Clock
	for open := true; open; open = w.ticking.Wait(w.ctx, clock, clock.UntilBeat(placement.TickPeriod), false) {
		w.report(func(now time.Duration) {
			w.followStores(now)
			w.machine.Tick(now)
		})
	}
}

func (w *Writer) followStores(now time.Duration) {
	nodes, version := w.client.stores()
	if version == w.storesVersion {
		return
	}
	w.storesVersion, w.stores = version, make(map[int]site.Node, len(nodes))
	list := make([]placement.Store, len(nodes))
	for i, n := range nodes {
		w.stores[n.Index], list[i] = n, placement.Store{Index: n.Index, Rack: n.Rack}
	}
	w.machine.SetStores(now, list, w.client.drainedStores()...)
}

// report gives the machine an event, unless the Writer is closed.
func (w *Writer) report(event func(now time.Duration)) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.ctx.Err() == nil {
		w.step(event)
	}
}

// step runs an event and carries out the machine's actions, none of which blocks.
func (w *Writer) step(event func(now time.Duration)) {
	now, rewritten := w.client.config.Clock.Now().Sub(w.start), w.machine.RewrittenBytes
	event(now)
	for _, a := range w.machine.Take() {
		switch a.Verb {
		case placement.Open:
			w.legs[a.Leg] = w.startLeg(a)
		case placement.Ask:
			w.askRoom(a.Store)
		case placement.Send:
			w.legs[a.Leg].push(w.queued[a.Parcel].records)
		case placement.Close:
			w.legs[a.Leg].cancel()
			delete(w.legs, a.Leg)
		case placement.Confirm:
			w.confirmUs.Record((now - w.queued[a.Parcel].since).Microseconds(), 1)
			w.settle(a.Parcel, nil)
		}
	}
	w.rewritten.Add(w.machine.RewrittenBytes - rewritten)
	if !w.machine.Idle() {
		w.ticking.Rouse()
	}
}

func (w *Writer) settle(number uint64, err error) {
	q := w.queued[number]
	delete(w.queued, number)
	w.queuedBytes[q.parks] -= len(q.records.bytes)
	q.records.release()
	q.done <- err
	w.space.Broadcast()
}
