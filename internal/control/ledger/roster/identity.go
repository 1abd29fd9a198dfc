package roster

import (
	"cmp"
	"slices"

	"valmont.example/kestrel/internal/control/ledger/persist"
	"valmont.example/kestrel/internal/control/ledger/tracker"
	"valmont.example/kestrel/internal/control/membership"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/site"
)

// List builds the table of members from the site file's nodes and the stored records.
func (ms *Members) List(nodes []site.Node, records []tracker.NodeRecord) {
	slices.SortStableFunc(records, func(a, b tracker.NodeRecord) int { return cmp.Compare(a.Boot, b.Boot) })
	byName := map[string]tracker.NodeRecord{}
	var stored []membership.Member
	for _, r := range records {
		if r.Boot != 0 && r.RanAt == "" { // earlier versions did not record it
			r.RanAt = r.Node.DataAddr()
		}
		r.Departed = r.Forgotten
		byName[r.Node.Name()], stored = r, append(stored, r.Member)
	}
	var renumbered []*tracker.NodeEntry
	for _, listing := range membership.List(nodes, stored) {
		record := byName[listing.StoredAs]
		record.Member = listing.Member
		m := ms.Add(record)
		switch {
		case listing.StoredAs != "" && listing.StoredAs != m.Node.Name():
			ms.Dirty[persist.MemberPrefix+listing.StoredAs] = nil
			renumbered = append(renumbered, m)
		case m.Store != nil && !m.Listed && m.Standing == model.Present && ms.Head.FirstStores > 0 && ms.Unused(m.Store):
			ms.Remove(m) // its entry has gone before any store ran there
		}
	}
	for _, m := range renumbered {
		ms.Save(m)
	}
	ms.upgradePlaces()
	ms.ListDrained()
}

// FarmNumber is the number under which a farm node is to run.
func (ms *Members) FarmNumber(node site.Node) int { return ms.Table.NumberAt(node) }

// Member returns what the ledger knows of the node with a name.
func (ms *Members) Member(name string) (_ Member, known bool) {
	if m := ms.ByName[name]; m != nil {
		return Member{Node: m.Node, Standing: m.Standing, Listed: m.Listed, Place: m.Place, Drain: m.Drain}, true
	}
	return Member{}, false
}

// Occupied reports whether some member is at a node's address.
func (ms *Members) Occupied(node site.Node) bool { return ms.Table.Occupied(node) }

// storeOf returns the store that a member is, or nil if m is nil.
func (ms *Members) storeOf(m *membership.Member) *tracker.Store {
	if m == nil {
		return nil
	}
	return ms.ByName[m.Node.Name()].Store
}

// ListedAt returns the store that the site file has at a node's address, or nil.
func (ms *Members) ListedAt(node site.Node) *tracker.Store {
	return ms.storeOf(ms.Table.ListedAt(node))
}

// StoreFor returns the store that should be running at a node's address, or nil.
func (ms *Members) StoreFor(node site.Node) *tracker.Store {
	return ms.storeOf(ms.Table.ExpectedAt(node))
}

// Activity says what this leader has heard of the store with a name.
func (ms *Members) Activity(name string) membership.Activity {
	switch m := ms.ByName[name]; {
	case m == nil || !m.Store.Live && !m.Store.Begun:
		return membership.Silent
	case !m.Store.Live:
		return membership.Stopped
	case !m.Store.Begun && !m.Store.HeardStale:
		return membership.Unheard
	}
	return membership.Running
}
