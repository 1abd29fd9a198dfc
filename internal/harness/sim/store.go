package sim

import (
	"errors"
	"math"
	"slices"
	"strconv"
	"time"

	"valmont.example/kestrel/internal/control/ledger"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/api"
	"valmont.example/kestrel/internal/store/segfiles"
	"valmont.example/kestrel/internal/store/storeclient/placement"
	"valmont.example/kestrel/internal/store/syncstate"
)

// store puts the product's sync state and its rules for room on a simulated disk.
type store struct {
	*process
	disk      *storeDisk
	syncState *syncstate.State
	caller    syncstate.Caller
}

func startStore(p *process) {
	s := &store{process: p, disk: &p.storeDisk, syncState: syncstate.New()}
	s.caller = syncstate.Caller{Node: p.node, Boot: p.id, Ledger: s.disk.ledger, State: s.syncState, Mirror: s.disk.mirror.Open(), Disk: s}
	p.store = s
	if s.disk.sealed == nil {
		s.disk.sealed = map[segment.ID]content{}
	}
	for id := range s.disk.sealed {
		s.syncState.Found(id)
	}
	for _, d := range s.disk.unsealed {
		s.syncState.Opened(d.file)
		s.after(s.between(0, 500*time.Millisecond), func() { s.seal(d) })
		s.seen["salvage"]++
	}
	s.report()
}

func (s *store) buffer() segfiles.Buffer {
	return segfiles.Buffer{Limit: s.bufferBytes, Disk: math.MaxInt64, Used: s.disk.bufferUsed()}
}

// These four are syncstate.Disk.

func (s *store) Room() api.Room { return s.buffer().Room() }

func (s *store) SetLedger(id string) error {
	s.disk.ledger = id
	return nil
}

func (s *store) WriteManifest(m api.Manifest) error {
	c := content{{Events: []parcel.Stored{{Data: m.Text}}}}
	s.publish(c.id(segment.Manifest, m.Name), c)
	return nil
}

func (s *store) ReadManifest(id segment.ID) (text []byte, _ error) {
	if c := s.disk.sealed[id]; c != nil {
		text = c[0].Events[0].Data
		s.seen["manifest read"]++
	}
	return text, nil
}

func (s *store) report() {
	request := s.caller.Request()
	sync := func(l *ledger.Ledger, now time.Time) (api.StoreOrders, error) { return l.StoreSync(request, now) }
	ask(s.process, sync, func(orders api.StoreOrders, err error) {
		if err == nil {
			err = s.caller.Accept(request, orders)
		}
		if errors.Is(err, api.ErrConflict) && s.writtenOff {
			s.after(api.SyncPeriod, s.report)
			return
		} else if err != nil {
			s.failf("%s and the ledger fall out: %v", s.node.Name(), err)
		}
		if len(request.Offers)+len(orders.Delete)+len(orders.Copy) > 0 || orders.Round+orders.Inventory != 0 {
			s.logf("offers %v, round %x; is to delete %v, copy %v; round %x, inventory %x", request.Offers, request.Offered, orders.Delete, orders.Copy, orders.Round, orders.Inventory)
		}
		s.after(s.between(0, 100*time.Millisecond), s.work)
		var writing time.Duration
		if len(orders.Mirror.Frame) > 0 || orders.WriteManifest != nil {
			writing = s.syncTime()
		}
		s.after(writing, func() { s.write(orders) })
	})
}

func (s *store) write(orders api.StoreOrders) {
	switch urgent, err := s.caller.Write(orders); {
	case err != nil:
		s.failf("%s: %v", s.node.Name(), err)
	case urgent:
		s.after(s.between(api.SyncPeriod/10, api.SyncPeriod/2), s.report)
	default:
		s.after(s.between(api.SyncPeriod/4, api.SyncPeriod), s.report)
	}
}

// work does what the sync state hands out.
func (s *store) work() {
	for _, id := range s.syncState.ToDelete() {
		if c, ok := s.disk.sealed[id]; ok {
			delete(s.disk.sealed, id)
			s.logf("deletes %v", id)
			s.checker.deleted(id)
			s.disk.unlinked = append(s.disk.unlinked, sealedFile{id, c})
		}
		s.syncState.Deleted(id)
	}
	if number, due := s.syncState.Scrub(); due {
		s.syncState.Scrubbed(number)
	}
	for _, id := range s.syncState.ToDescribe() {
		s.syncState.Described(id, segfiles.PartsOf(s.disk.sealed[id].sheets()))
	}
	for order, ok := s.syncState.NextCopy(); ok; order, ok = s.syncState.NextCopy() {
		s.obtain(order)
	}
}

func (s *store) obtain(order api.CopyOrder) {
	id := order.Segment
	keep := func(c content, ok bool) {
		if !ok || id.Kind == segment.Buffer && !s.buffer().Fits(segfiles.CopyPurpose(order, s.disk.sealed[id] != nil), false, id.Bytes) {
			s.syncState.CopyEnded(id, &api.CopyFailure{Segment: id})
			return
		}
		s.after(s.syncTime(), func() {
			s.publish(id, c)
			s.syncState.CopyEnded(id, nil)
			s.seen["repair"]++
		})
	}
	if c := s.disk.sealed[id]; order.StripAs != 0 {
		s.after(s.syncTime(), func() {
			if bare := c.withoutEvents(); c != nil {
				s.publish(bare.id(segment.Archive, order.StripAs), bare)
			}
			s.syncState.CopyEnded(id, nil)
		})
		return
	}
	if c, ok := s.disk.sealed[id]; ok {
		s.publish(id, c)
		s.syncState.CopyEnded(id, nil)
		return
	}
	var from []string
	for _, n := range order.From {
		from = append(from, n.Name())
	}
	s.read(id, from, keep)
}

// read fetches a segment from the first of the stores that gives it.
func (p *process) read(id segment.ID, stores []string, done func(c content, ok bool)) {
	if len(stores) == 0 {
		done(nil, false)
		return
	}
	from := p.stores[slices.IndexFunc(p.stores, func(m *machine) bool { return m.node.Name() == stores[0] })]
	call(p, from, time.Second, func(s *process, reply func(content)) { reply(s.storeDisk.sealed[id]) }, func(c content, _ bool) {
		if c == nil {
			p.read(id, stores[1:], done)
		} else {
			done(c, true)
		}
	})
}

// publish makes a synced file a sealed segment.
func (s *store) publish(id segment.ID, c content) {
	var parts []api.Part
	if id.Kind == segment.Buffer {
		parts = segfiles.PartsOf(c.sheets())
	}
	s.disk.sealed[id] = c
	s.disk.unlinked = slices.DeleteFunc(s.disk.unlinked, func(f sealedFile) bool { return f.id.Kind == id.Kind })
	s.logf("seals %v %v", id, parts)
	s.checker.sealed(id, c, s.node.Rack)
	s.syncState.Sealed(id, parts)
}

func (s *store) seal(d *openSegment) {
	s.after(s.syncTime(), func() {
		if len(d.parcels) > 0 {
			s.publish(d.parcels.id(segment.Buffer, d.name), d.parcels)
		}
		s.disk.unsealed = slices.DeleteFunc(s.disk.unsealed, func(other *openSegment) bool { return other == d })
		s.syncState.Closed(d.file)
	})
}

// appender is the group commit of one segment.
type appender struct {
	*store
	socket  *socket
	open    *openSegment
	acked   func(synced int64, room placement.Room) // runs in the writer
	life    syncstate.Life
	syncing bool
}

// append takes a builder's segment, and seals it however the connection ends.
func (s *store) append(far *socket, open placement.Action, life time.Duration, acked func(int64, placement.Room)) *appender {
	if s.syncState.Retired() {
		far.close()
		return nil
	}
	if _, room := s.buffer().Offer(); room < open.Need {
		s.seen["buffer full"]++
		far.close()
		return nil
	}
	d := &openSegment{file: strconv.FormatUint(s.random.Uint64(), 16), name: open.Name}
	s.disk.unsealed = append(s.disk.unsealed, d)
	far.onClosed = func() { s.seal(d) }
	a := &appender{store: s, socket: far, open: d, acked: acked, life: syncstate.Life{State: s.syncState, Length: life}}
	a.reply()
	return a
}

func (a *appender) reply() {
	synced := bytesOf(a.open.parcels[:a.open.synced]...)
	fill, bytes := a.buffer().Offer()
	a.socket.send(func() { a.acked(synced, placement.Room{Fill: fill, Bytes: bytes}) })
}

func (a *appender) take(p *parcel.Parcel) {
	if a.life.Refused() || !a.buffer().Fits(segfiles.Live, len(p.Events) > 0, bytesOf(p)) {
		a.socket.close()
		return
	}
	if a.open.parcels = append(a.open.parcels, p); len(a.open.parcels) == 1 {
		a.syncState.Opened(a.open.file)
		a.age()
	}
	a.sync()
}

func (a *appender) age() {
	if now := a.wallClock(); a.life.Over(now) {
		a.socket.close()
	} else if !a.socket.closed {
		a.after(a.life.Due.Sub(now), a.age)
	}
}

func (a *appender) sync() {
	d, upTo := a.open, len(a.open.parcels)
	if a.syncing || upTo == d.synced {
		return
	}
	a.syncing = true
	a.after(a.syncTime(), func() {
		a.checker.synced(d.parcels[d.synced:upTo], a.node.Rack)
		a.syncing, d.synced = false, upTo
		a.reply()
		a.sync()
	})
}
