package roster

import (
	"valmont.example/kestrel/internal/control/ledger/tracker"
	"valmont.example/kestrel/internal/site"
)

// Readouts lists the readouts by index.
func (ms *Members) Readouts() (list []*tracker.NodeEntry) {
	for {
		m := ms.ByName[site.Node{Role: site.Readout, Index: len(list)}.Name()]
		if m == nil {
			return list
		}
		list = append(list, m)
	}
}

// OnSpares lists the readouts whose places are held by spare machines, with the spares' addresses.
func (ms *Members) OnSpares() (moved []site.Node) {
	for _, m := range ms.Readouts() {
		if m.Place.OnSpare {
			moved = append(moved, m.Place.Holder)
		}
	}
	return moved
}

// ReadoutAt returns a readout's address: that of the spare which holds its place, or else the one in the site file.
func (ms *Members) ReadoutAt(name string) (at site.Node, known bool) {
	m := ms.ByName[name]
	if m == nil || m.Node.Role != site.Readout {
		return at, false
	}
	return m.Place.At(m.Node), true
}

// upgradePlaces converts the lists in which the head record had the spares up to format version 4.
func (ms *Members) upgradePlaces() {
	for _, spare := range ms.Head.Moved {
		if m := ms.ByName[spare.Name()]; m != nil {
			m.Place.Give(spare, m.Node)
			ms.Save(m)
		}
	}
	ms.Head.Moved, ms.Head.Replaced = nil, nil
}
