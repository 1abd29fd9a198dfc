package upkeep

// Each readout's place has a holder (membership.Place). A change of holder reaches the nodes in the orders, so it takes
// effect only once it is committed.

import (
	"fmt"
	"time"

	"valmont.example/kestrel/internal/control/ledger/tracker"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/siteversion"
)

// MoveReadout gives a readout's place to a machine on an operator's word. If that machine has the place for good already,
// the word can only mean that a former holder's backlog is to be given up.
func (pr *Presence) MoveReadout(who string, to site.Node, now time.Time) error {
	pr.Now = now
	m := pr.members.ByName[to.Name()]
	if m == nil || to.Role != site.Readout {
		return rpc.ErrNotFound.With("there is no readout %q", to.Name())
	}
	if err := pr.answers.BeginChange(); err != nil {
		return err
	}
	saysNothingElse := m.Place.At(m.Node).SameAddress(to) && m.Place.BorrowedAt.IsZero()
	pr.givePlace(who, m, to)
	if !m.Place.BorrowedAt.IsZero() {
		pr.ConfirmPlace(to.Name(), now)
		pr.history.Record(who, "readout confirmed", fmt.Sprintf("%s stays at %s", to.Name(), to.DataAddr()))
	}
	if left := pr.orders.Orders().LeftBacklogFor(to); left != nil && !left.GivenUp && saysNothingElse {
		m.Place.Left.GivenUp = true
		pr.members.Save(m)
		pr.orders.Revise()
		pr.history.Record(who, "readout backlog given up", fmt.Sprintf("%s no longer waits for what it left at %s", to.Name(), left.At.DataAddr()))
	}
	return nil
}

// LeaveBacklog records that a readout's holder, which is about to lose the place, has a backlog.
func (pr *Presence) LeaveBacklog(holder site.Node, now time.Time) {
	const slack = 2 // the block that has begun, and one for the clocks
	pr.Now = now
	f := pr.fills.Newest()
	left := model.LeftBacklog{At: holder, Fill: f.Number, Blocks: uint64(max(pr.fills.Latest(f), 0)/f.Block) + slack}
	m := pr.members.ByName[left.At.Name()]
	m.Place.Left = left
	pr.members.Save(m)
	pr.orders.Revise()
	pr.history.Record("readout", "readout backlog left", fmt.Sprintf("%s may have events of fill %d only at %s", left.At.Name(), left.Fill, left.At.DataAddr()))
}

// LendPlace gives a readout's place to a spare that has stood by, or to a former holder on trial, until its last holder may take it back.
func (pr *Presence) LendPlace(spare site.Node, now time.Time) {
	pr.Now = now
	m := pr.members.ByName[spare.Name()]
	before := m.Place
	pr.givePlace("readout", m, spare)
	m.Place.MarkBorrowed(now, before)
	pr.members.Save(m)
}

// NoteStandby records that a spare stands by for a readout.
func (pr *Presence) NoteStandby(spare site.Node, now time.Time) {
	pr.Now = now
	if m := pr.members.ByName[spare.Name()]; pr.SiteVersion() >= siteversion.Fourth && m.Place.NoteStandby(spare) {
		pr.members.Save(m)
	}
}

// ConfirmPlace records that the spare which has borrowed a readout's place has the boards, and so keeps the place.
func (pr *Presence) ConfirmPlace(readout string, now time.Time) {
	pr.Now = now
	m := pr.members.ByName[readout]
	m.Place.BorrowedAt, m.Place.OnTrial = time.Time{}, false
	pr.members.Save(m)
}

// givePlace records which machine holds a readout's place.
func (pr *Presence) givePlace(who string, m *tracker.NodeEntry, to site.Node) {
	before := m.Place
	if !m.Place.Give(to, m.Node) {
		return
	}
	if before.WasHeldBy(to) && before.BorrowedAt.IsZero() && pr.SiteVersion() >= siteversion.Fourth { // a borrower has seen no beam
		m.Place.AfterFill = pr.orders.Orders().Epoch().Ended
	}
	pr.members.Save(m)
	if !before.At(m.Node).SameAddress(to) {
		pr.history.Record(who, "readout moved", fmt.Sprintf("%s to %s, generation %d", to.Name(), to.DataAddr(), m.Place.Generation))
	}
	if before.OnSpare || m.Place.OnSpare || before.WasHeldBy(to) {
		pr.orders.Revise()
	}
}
