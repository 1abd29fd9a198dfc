package upkeep

// This file applies what package membership decides about who a node is.

import (
	"errors"
	"fmt"

	"valmont.example/kestrel/internal/control/ledger/tracker"
	"valmont.example/kestrel/internal/control/membership"
	"valmont.example/kestrel/internal/proto/mirrorwire"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/site"
)

func diskOf(sync nodeapi.StoreSync) membership.Disk {
	return membership.Disk{Node: sync.Node, ID: sync.Disk, Tied: sync.Ledger != "", Elsewhere: sync.Elsewhere, Knows: mirrorwire.Later(sync.Mirror.Mark, sync.Mirror.Copy)}
}

// Renumbering returns the number under which a store must start again, or nil if it has the right one.
func (pr *Presence) Renumbering(sync nodeapi.StoreSync) *int {
	if pr.checkLedger(sync.Node, sync.Ledger) != nil {
		return nil // another site's disk is left as it is
	}
	if number := pr.members.Table.NumberOf(diskOf(sync), pr.commits.Current()); number != sync.Node.Index {
		return &number
	}
	return nil
}

// NumberOfSecondDisk returns the number under which a disk is to run with a new ID, if it was refused because another
// disk has its ID. It returns nil otherwise. A stale ledger gives numbers too, since its recovery waits for every disk.
func (pr *Presence) NumberOfSecondDisk(sync nodeapi.StoreSync, refusal error) *int {
	if !errors.Is(refusal, membership.ErrSecondDisk) || sync.Disk == "" || !pr.commits.Current() && pr.commits.Stale == "" {
		return nil
	}
	if number := pr.members.Table.NumberAt(sync.Node); number != sync.Node.Index {
		return &number
	}
	return nil
}

// NoteDisk records which disk a store now is. The store's inventory then shows which copies went with the last one.
func (pr *Presence) NoteDisk(st *tracker.Store, sync nodeapi.StoreSync) {
	pr.members.NoteMount(st, sync)
	if sync.Disk == "" || sync.Disk == st.Disk && sync.OnRoot == st.OnRoot {
		return
	}
	if st.Disk != "" && st.Disk != sync.Disk {
		pr.history.Record("ledger", "disk replaced", fmt.Sprintf("%s is now disk %s, and was disk %s", st.Node.Name(), sync.Disk, st.Disk))
	}
	st.Disk, st.OnRoot = sync.Disk, sync.OnRoot
	pr.members.Save(st.NodeEntry)
}

// noteRan records the address from which a store's call has been accepted.
func (pr *Presence) noteRan(st *tracker.Store) {
	if st.Forgotten {
		st.SetForgotten(false)
		pr.members.Save(st.NodeEntry)
	}
	address := st.Node.DataAddr()
	if st.RanAt == address {
		return
	}
	if st.RanAt != "" {
		st.MovedAt = pr.commits.At
	}
	wasUnused := pr.members.Unused(st)
	st.RanAt = address
	pr.members.Save(st.NodeEntry)
	if wasUnused {
		pr.orders.StoresChanged()
	}
}

// FollowDisk records that a store's disk now runs at another address than the ledger had for it.
func (pr *Presence) FollowDisk(node site.Node) {
	ms := pr.members
	for _, move := range ms.Table.Follow(node) {
		m := ms.ByName[move.To.Name()]
		if m == nil {
			m = ms.Add(tracker.NewNodeRecord(move.To))
		}
		m.Listed = move.Listed
		if displaced := m.Node.Index != node.Index; displaced && !m.Listed && !m.Store.HasHadDisk() {
			ms.Remove(m) // it only stood for the site file's entry
		} else {
			pr.moveStore(m.Store, move.To, displaced)
		}
	}
}

// moveStore records a store's new address. displaced means that its own disk has not moved there, and that another disk
// has only taken its place.
func (pr *Presence) moveStore(st *tracker.Store, to site.Node, displaced bool) {
	if to.Rack != st.Node.Rack { // its mirror and its unclaimed parcels may now share a rack with their other copies
		pr.commits.DropMirror(st.Node.Index)
		if !displaced || !pr.allClear.dispensable(st) {
			pr.allClear.noteRisk(st)
		}
	}
	st.Node = to
	pr.members.Save(st.NodeEntry)
	pr.reviewAll(st)
	pr.orders.StoresChanged()
}
