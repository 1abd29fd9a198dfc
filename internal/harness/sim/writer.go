package sim

import (
	"encoding/binary"
	"errors"
	"slices"

	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/storewire"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/store/storeclient/placement"
)

// writer puts the product's placement.Machine on simulated sockets.
type writer struct {
	*process
	machine *placement.Machine
	legs    map[placement.Leg]*conn
	queued  map[uint64]queued
}

type queued struct {
	records   []byte
	confirmed func()
}

func newWriter(p *process) *writer {
	var seed [32]byte
	binary.LittleEndian.PutUint64(seed[:], p.id)
	return &writer{process: p, machine: placement.New(p.sealAfter, seed), legs: map[placement.Leg]*conn{}, queued: map[uint64]queued{}}
}

func (w *writer) setStores(nodes []site.Node) {
	list := make([]placement.Store, len(nodes))
	for i, n := range nodes {
		list[i] = placement.Store{Index: n.Index, Rack: n.Rack}
	}
	w.machine.SetStores(w.now, list)
	w.act()
}

func (w *writer) tick() {
	w.machine.Tick(w.now)
	w.act()
}

func (w *writer) write(p *parcel.Parcel, confirmed func()) {
	records := segment.AppendParcel(nil, p)
	w.checker.written(records, &p.Sheet)
	w.queued[w.machine.Add(w.now, int64(len(records)), len(p.Events) > 0)] = queued{records, confirmed}
	w.act()
}

func (w *writer) act() {
	for _, a := range slices.Clone(w.machine.Take()) {
		l, q := w.legs[a.Leg], w.queued[a.Parcel]
		switch a.Verb {
		case placement.Open:
			w.legs[a.Leg] = w.open(a)
		case placement.Send:
			_, _ = l.Write(q.records) // the reader of its replies sees the same end
		case placement.Close:
			_ = l.Close()
			delete(w.legs, a.Leg)
		case placement.Confirm:
			delete(w.queued, a.Parcel)
			w.soon(q.confirmed)
		}
	}
}

// open starts one copy of one segment, and passes on the store's replies until it ends.
func (w *writer) open(a placement.Action) *conn {
	socket := w.dial(w.stores[a.Store])
	store := &storewire.Conn{Stream: socket}
	err := store.SendRequest(storewire.Request{
		Op: storewire.Append, Segment: segment.ID{Kind: segment.Buffer, Name: a.Name}, Length: int(a.Need), Life: w.machine.Life(),
	})
	w.spawn(func() {
		for err == nil {
			var reply storewire.Reply
			if reply, err = store.Reply(); err == nil {
				w.machine.Acked(w.now, a.Leg, reply.Bytes, placement.Room{Fill: float64(reply.Fill), Bytes: reply.Room})
				w.act()
			}
		}
		if errors.Is(err, storewire.Full) {
			w.seen["buffer full"]++
		}
		if !w.dead {
			w.machine.Broke(w.now, a.Leg)
			w.act()
		}
	})
	return socket
}
