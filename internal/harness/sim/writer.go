package sim

import (
	"encoding/binary"
	"slices"

	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/store/storeclient/placement"
)

// writer puts the product's placement.Machine on simulated sockets.
type writer struct {
	*process
	machine *placement.Machine
	legs    map[placement.Leg]*leg
	queued  map[uint64]queued
}

type queued struct {
	parcel    *parcel.Parcel
	confirmed func()
}

// leg is one copy of one segment.
type leg struct {
	socket   *socket
	appender *appender // the other end, to which messages are addressed
}

func newWriter(p *process) *writer {
	var seed [32]byte
	binary.LittleEndian.PutUint64(seed[:], p.id)
	return &writer{process: p, machine: placement.New(p.sealAfter, seed), legs: map[placement.Leg]*leg{}, queued: map[uint64]queued{}}
}

func (w *writer) setStores(nodes []site.Node) {
	if len(nodes) == 0 {
		return
	}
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
	w.queued[w.machine.Add(w.now, bytesOf(p), len(p.Events) > 0)] = queued{p, confirmed}
	w.act()
}

func (w *writer) act() {
	for _, a := range slices.Clone(w.machine.Take()) {
		l, q := w.legs[a.Leg], w.queued[a.Parcel]
		switch a.Verb {
		case placement.Open:
			w.legs[a.Leg] = w.open(a)
		case placement.Send:
			l.socket.send(func() { l.appender.take(q.parcel) })
		case placement.Close:
			l.socket.hangUp()
			delete(w.legs, a.Leg)
		case placement.Confirm:
			delete(w.queued, a.Parcel)
			w.soon(q.confirmed)
		}
	}
}

func (w *writer) open(a placement.Action) *leg {
	l := &leg{}
	l.socket = w.connect(w.stores[a.Store], func(far *socket) {
		l.appender = far.owner.store.append(far, a, w.machine.Life(), func(synced int64, room placement.Room) {
			w.machine.Acked(w.now, a.Leg, synced, room)
			w.act()
		})
	})
	l.socket.onClosed = func() {
		w.machine.Broke(w.now, a.Leg)
		w.act()
	}
	return l
}
