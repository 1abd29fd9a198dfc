package ledger

// This file applies what package membership decides about who a node is.

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"valmont.example/kestrel/internal/control/membership"
	"valmont.example/kestrel/internal/proto/mirrorwire"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/site"
)

// list builds the table of members from the site file's nodes and the stored records.
func (ms *members) list(nodes []site.Node, records []memberRecord) {
	slices.SortStableFunc(records, func(a, b memberRecord) int { return cmp.Compare(a.Boot, b.Boot) })
	byName := map[string]memberRecord{}
	var stored []membership.Member
	for _, r := range records {
		if r.Boot != 0 && r.RanAt == "" { // earlier versions did not record it
			r.RanAt = r.Node.DataAddr()
		}
		r.Departed = r.Forgotten
		byName[r.Node.Name()], stored = r, append(stored, r.Member)
	}
	var renumbered []*member
	for _, listing := range membership.List(nodes, stored) {
		record := byName[listing.StoredAs]
		record.Member = listing.Member
		m := ms.add(record)
		switch {
		case listing.StoredAs != "" && listing.StoredAs != m.Node.Name():
			ms.dirty[memberPrefix+listing.StoredAs] = nil
			renumbered = append(renumbered, m)
		case m.store != nil && !m.Listed && m.Standing == model.Present && ms.head.FirstStores > 0 && ms.unused(m.store):
			ms.remove(m) // its entry has gone before any store ran there
		}
	}
	for _, m := range renumbered {
		ms.save(m)
	}
	ms.upgradePlaces()
	ms.listDrained()
}

// FarmNumber is the number under which a farm node is to run.
func (ms *members) FarmNumber(node site.Node) int { return ms.table.NumberAt(node) }

// Member returns what the ledger knows of the node with a name.
func (ms *members) Member(name string) (_ Member, known bool) {
	if m := ms.byName[name]; m != nil {
		return Member{Node: m.Node, Standing: m.Standing, Listed: m.Listed, Place: m.Place, Drain: m.Drain}, true
	}
	return Member{}, false
}

// Occupied reports whether some member is at a node's address.
func (ms *members) Occupied(node site.Node) bool { return ms.table.Occupied(node) }

// storeOf returns the store that a member is, or nil if m is nil.
func (ms *members) storeOf(m *membership.Member) *store {
	if m == nil {
		return nil
	}
	return ms.byName[m.Node.Name()].store
}

// listedAt returns the store that the site file has at a node's address, or nil.
func (ms *members) listedAt(node site.Node) *store { return ms.storeOf(ms.table.ListedAt(node)) }

// storeFor returns the store that should be running at a node's address, or nil.
func (ms *members) storeFor(node site.Node) *store { return ms.storeOf(ms.table.ExpectedAt(node)) }

func diskOf(sync nodeapi.StoreSync) membership.Disk {
	return membership.Disk{Node: sync.Node, ID: sync.Disk, Tied: sync.Ledger != "", Elsewhere: sync.Elsewhere, Knows: mirrorwire.Later(sync.Mirror.Mark, sync.Mirror.Copy)}
}

// renumbering returns the number under which a store must start again, or nil if it has the right one.
func (pr *presence) renumbering(sync nodeapi.StoreSync) *int {
	if pr.checkLedger(sync.Node, sync.Ledger) != nil {
		return nil // another site's disk is left as it is
	}
	if number := pr.members.table.NumberOf(diskOf(sync), pr.commits.Current()); number != sync.Node.Index {
		return &number
	}
	return nil
}

// numberOfSecondDisk returns the number under which a disk is to run with a new ID, if it was refused because another
// disk has its ID. It returns nil otherwise. A stale ledger gives numbers too, since its recovery waits for every disk.
func (pr *presence) numberOfSecondDisk(sync nodeapi.StoreSync, refusal error) *int {
	if !errors.Is(refusal, membership.ErrSecondDisk) || sync.Disk == "" || !pr.commits.Current() && pr.commits.Stale == "" {
		return nil
	}
	if number := pr.members.table.NumberAt(sync.Node); number != sync.Node.Index {
		return &number
	}
	return nil
}

// activity says what this leader has heard of the store with a name.
func (ms *members) activity(name string) membership.Activity {
	switch m := ms.byName[name]; {
	case m == nil || !m.store.live && !m.store.begun:
		return membership.Silent
	case !m.store.live:
		return membership.Stopped
	case !m.store.begun && !m.store.heardStale:
		return membership.Unheard
	}
	return membership.Running
}

// hasHadDisk reports whether a disk has ever been accepted as this store. The first two versions recorded no Boot.
func (st *store) hasHadDisk() bool { return st.Boot != 0 || st.segments() > 0 }

// noteDisk records which disk a store now is. The store's inventory then shows which copies went with the last one.
func (pr *presence) noteDisk(st *store, sync nodeapi.StoreSync) {
	pr.members.noteMount(st, sync)
	if sync.Disk == "" || sync.Disk == st.Disk && sync.OnRoot == st.OnRoot {
		return
	}
	if st.Disk != "" && st.Disk != sync.Disk {
		pr.history.record("ledger", "disk replaced", fmt.Sprintf("%s is now disk %s, and was disk %s", st.Node.Name(), sync.Disk, st.Disk))
	}
	st.Disk, st.OnRoot = sync.Disk, sync.OnRoot
	pr.members.save(st.member)
}

// noteRan records the address from which a store's call has been accepted.
func (pr *presence) noteRan(st *store) {
	if st.Forgotten {
		st.setForgotten(false)
		pr.members.save(st.member)
	}
	address := st.Node.DataAddr()
	if st.RanAt == address {
		return
	}
	if st.RanAt != "" {
		st.MovedAt = pr.commits.At
	}
	wasUnused := pr.members.unused(st)
	st.RanAt = address
	pr.members.save(st.member)
	if wasUnused {
		pr.orders.storesChanged()
	}
}

// followDisk records that a store's disk now runs at another address than the ledger had for it.
func (pr *presence) followDisk(node site.Node) {
	ms := pr.members
	for _, move := range ms.table.Follow(node) {
		m := ms.byName[move.To.Name()]
		if m == nil {
			m = ms.add(newMember(move.To))
		}
		m.Listed = move.Listed
		if displaced := m.Node.Index != node.Index; displaced && !m.Listed && !m.store.hasHadDisk() {
			ms.remove(m) // it only stood for the site file's entry
		} else {
			pr.moveStore(m.store, move.To, displaced)
		}
	}
}

// moveStore records a store's new address. displaced means that its own disk has not moved there, and that another disk
// has only taken its place.
func (pr *presence) moveStore(st *store, to site.Node, displaced bool) {
	if to.Rack != st.Node.Rack { // its mirror and its unclaimed parcels may now share a rack with their other copies
		pr.commits.DropMirror(st.Node.Index)
		if !displaced || !pr.allClear.dispensable(st) {
			pr.allClear.noteRisk(st)
		}
	}
	st.Node = to
	pr.members.save(st.member)
	pr.reviewAll(st)
	pr.orders.storesChanged()
}
