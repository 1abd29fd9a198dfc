package ledger

// Each readout's place has a holder (membership.Place). A change of holder reaches the nodes in the orders, so it takes
// effect only once it is committed.

import (
	"fmt"
	"time"

	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/site"
)

// readouts lists the readouts by index.
func (ms *members) readouts() (list []*member) {
	for {
		m := ms.byName[site.Node{Role: site.Readout, Index: len(list)}.Name()]
		if m == nil {
			return list
		}
		list = append(list, m)
	}
}

// onSpares lists the readouts whose places are held by spare machines, with the spares' addresses.
func (ms *members) onSpares() (moved []site.Node) {
	for _, m := range ms.readouts() {
		if m.Place.OnSpare {
			moved = append(moved, m.Place.Holder)
		}
	}
	return moved
}

// ReadoutAt returns a readout's address: that of the spare which holds its place, or else the one in the site file.
func (ms *members) ReadoutAt(name string) (at site.Node, known bool) {
	m := ms.byName[name]
	if m == nil || m.Node.Role != site.Readout {
		return at, false
	}
	return m.Place.At(m.Node), true
}

// upgradePlaces converts the lists in which the head record had the spares up to format version 4.
func (ms *members) upgradePlaces() {
	for _, spare := range ms.head.Moved {
		if m := ms.byName[spare.Name()]; m != nil {
			m.Place.Give(spare, m.Node)
			ms.save(m)
		}
	}
	ms.head.Moved, ms.head.Replaced = nil, nil
}

// MoveReadout gives a readout's place to a machine on an operator's word.
func (pr *presence) MoveReadout(who string, to site.Node, now time.Time) error {
	pr.now = now
	m := pr.members.byName[to.Name()]
	if m == nil || to.Role != site.Readout {
		return rpc.ErrNotFound.With("there is no readout %q", to.Name())
	}
	if err := pr.answers.beginChange(); err != nil {
		return err
	}
	pr.givePlace(who, m, to)
	if !m.Place.BorrowedAt.IsZero() {
		pr.ConfirmPlace(to.Name(), now)
		pr.history.record(who, "readout confirmed", fmt.Sprintf("%s stays at %s", to.Name(), to.DataAddr()))
	}
	return nil
}

// LendPlace gives a readout's place to a spare that has stood by, until its last holder may take it back.
func (pr *presence) LendPlace(spare site.Node, now time.Time) {
	pr.now = now
	m := pr.members.byName[spare.Name()]
	pr.givePlace("readout", m, spare)
	m.Place.BorrowedAt = now.UTC()
	pr.members.save(m)
}

// ConfirmPlace records that the spare which has borrowed a readout's place has the boards, and so keeps the place.
func (pr *presence) ConfirmPlace(readout string, now time.Time) {
	pr.now = now
	m := pr.members.byName[readout]
	m.Place.BorrowedAt = time.Time{}
	pr.members.save(m)
}

// givePlace records which machine holds a readout's place.
func (pr *presence) givePlace(who string, m *member, to site.Node) {
	before := m.Place
	if !m.Place.Give(to, m.Node) {
		return
	}
	pr.members.save(m)
	if !before.At(m.Node).SameAddress(to) {
		pr.history.record(who, "readout moved", fmt.Sprintf("%s to %s, generation %d", to.Name(), to.DataAddr(), m.Place.Generation))
	}
	if before.OnSpare || m.Place.OnSpare {
		pr.orders.revise()
	}
}
