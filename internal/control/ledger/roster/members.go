package roster

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"valmont.example/kestrel/internal/control/ledger/persist"
	"valmont.example/kestrel/internal/control/ledger/timeline"
	"valmont.example/kestrel/internal/control/ledger/tracker"
	"valmont.example/kestrel/internal/control/membership"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/site"
)

// MaxMembers bounds how many nodes can join.
const MaxMembers = 50_000

// Member is what the ledger knows of a node.
type Member struct {
	Node     site.Node
	Entry    site.Node // a readout's in the site file, which differs from Node while a spare holds its place
	Standing model.Standing
	Listed   bool // in the site file
	Place    membership.Place
	Segments int // the number that a store holds; at least 1 until a retired store can be switched off
	Drain    model.Drain
	// WrittenOffAsDead means that the ledger, and no operator, has recorded the store as absent.
	WrittenOffAsDead bool
}

// InUse reports whether an operator lets the node work.
func (m Member) InUse() bool { return m.Standing == model.Present && !m.Drain.InForce() }

// Members is the table of nodes, with what is known of each store.
type Members struct {
	*persist.Txn
	Fills *timeline.Fills

	ByName map[string]*tracker.NodeEntry
	Table  membership.Table // points into the same members
	Stores []*tracker.Store // by index
	Loaded []tracker.NodeRecord
	// Strangers has the refusals of stores at addresses where there is no member.
	Strangers map[string]*tracker.Refusal

	Drained      []*tracker.NodeEntry // by role, then index
	FarmRecalled bool                 // the drained farm nodes get work, since no others can work
	evidence
}

func NewMembers(tx *persist.Txn, fills *timeline.Fills) *Members {
	return &Members{Txn: tx, Fills: fills, ByName: map[string]*tracker.NodeEntry{}, Table: membership.Table{}}
}

func (ms *Members) Add(record tracker.NodeRecord) *tracker.NodeEntry {
	m := &tracker.NodeEntry{NodeRecord: record}
	ms.ByName[m.Node.Name()], ms.Table[m.Node.Name()] = m, &m.Member
	if m.Node.Role == site.Store {
		m.Store = tracker.NewStore(m, ms.Now)
		at, _ := ms.StoreIndex(m.Node.Index)
		ms.Stores = slices.Insert(ms.Stores, at, m.Store)
	}
	return m
}

// Remove deletes the record of a farm node, or of a store that has never had a disk.
func (ms *Members) Remove(m *tracker.NodeEntry) {
	ms.Stores = slices.DeleteFunc(ms.Stores, func(st *tracker.Store) bool { return st == m.Store })
	ms.Drained = slices.DeleteFunc(ms.Drained, func(other *tracker.NodeEntry) bool { return other == m })
	delete(ms.ByName, m.Node.Name())
	delete(ms.Table, m.Node.Name())
	delete(ms.Pulses, m.Node.Name())
	ms.Dirty[persist.MemberPrefix+m.Node.Name()] = nil
}

func (ms *Members) Save(m *tracker.NodeEntry) {
	ms.Dirty[persist.MemberPrefix+m.Node.Name()] = &m.NodeRecord
}

func (ms *Members) StoreIndex(index int) (int, bool) {
	if index >= 0 && index < len(ms.Stores) && ms.Stores[index].Node.Index == index { // as on most sites
		return index, true
	}
	return slices.BinarySearchFunc(ms.Stores, index, func(s *tracker.Store, index int) int { return cmp.Compare(s.Node.Index, index) })
}

// StoreAt returns a store that a loaded record names.
func (ms *Members) StoreAt(index int) *tracker.Store {
	at, _ := ms.StoreIndex(index)
	return ms.Stores[at]
}

// Racks counts the racks that have a store which is wanted.
func (ms *Members) Racks(want func(*tracker.Store) bool) int {
	racks := map[int]bool{}
	for _, st := range ms.Stores {
		if want(st) {
			racks[st.Node.Rack] = true
		}
	}
	return len(racks)
}

// RacksWithout counts the racks that have a store present, other than this one. It stops at two, since it runs for every
// call of every store.
func (ms *Members) RacksWithout(leaving *tracker.Store) int {
	var first *tracker.Store
	for _, st := range ms.Stores {
		switch {
		case st == leaving || st.Standing != model.Present:
		case first == nil:
			first = st
		case st.Node.Rack != first.Node.Rack:
			return 2
		}
	}
	if first == nil {
		return 0
	}
	return 1
}

// MirrorRacks is how many racks make a commit safe: two, unless the others are written off.
func (ms *Members) MirrorRacks() int { return min(ms.RacksWithout(nil), 2) }

// Indexes lists, in order, the members of a role that are present, or that are not.
func (ms *Members) Indexes(role site.Role, present bool) []int {
	var found []int
	for _, m := range ms.ByName {
		if m.Node.Role == role && (m.Standing == model.Present) == present {
			found = append(found, m.Node.Index)
		}
	}
	slices.Sort(found)
	return found
}

// StartLead is the delay from `run start` to the beam. It grows for the largest sites, whose heartbeats are up to 2 s
// apart.
func (ms *Members) StartLead() time.Duration {
	return model.StartLead + time.Duration(min(max(len(ms.ByName)-1000, 0), 1000))*time.Millisecond
}

// Notice is how long orders take to be mirrored and reach the dispatcher, with some to spare.
func (ms *Members) Notice() time.Duration {
	return 600*time.Millisecond + nodeapi.SyncPeriod + time.Duration(min(len(ms.ByName), 2000))*time.Millisecond/2
}

// ExcuseDeparted upgrades a ledger from before there were mirrors. Stores that it had retired or written off never got
// a mirror, so they are marked as silent, and a new leader does not wait for them.
func (ms *Members) ExcuseDeparted() {
	for _, st := range ms.Stores {
		if st.Standing != model.Present && !st.Silent {
			st.Silent = true
			ms.Save(st.NodeEntry)
		}
	}
}

// NoteFirstStores records which stores the site began with. For a ledger of an earlier release, which told writers of
// every listed store, those are all that it has now.
func (ms *Members) NoteFirstStores(isNew bool) {
	if (isNew || ms.Head.FirstStores == 0) && len(ms.Stores) > 0 {
		ms.Head.FirstStores = ms.Stores[len(ms.Stores)-1].Node.Index + 1
	}
}

// Unused reports whether a store was listed later, and has never called. No writer has been told of it, so it holds nothing.
func (ms *Members) Unused(st *tracker.Store) bool {
	return st.Node.Index >= ms.Head.FirstStores && st.Boot == 0 && st.RanAt == "" && st.LostFrom == 0
}

// MayHold reports whether a store may have parcels of a fill. Builders may go on writing
// to a retired store for the rest of the fill in which it was retired.
func (ms *Members) MayHold(st *tracker.Store, fill ids.Fill) bool {
	return !ms.Unused(st) && st.OnListOf(fill) && (st.Standing == model.Present || st.Standing == model.Retired && !st.Emptied && st.Unsettled >= fill)
}

// AllInventoried reports whether every live store has said what it holds.
func (ms *Members) AllInventoried() bool {
	return !slices.ContainsFunc(ms.Stores, func(st *tracker.Store) bool { return st.Live && !st.Inventoried })
}

func (ms *Members) AskInventory(st *tracker.Store) {
	st.Inventory, st.NextPage, st.Inventoried = ms.Next(), 0, false
	st.Unrecorded, st.UnrecordedBuffers = nil, 0
}

// Unsettle records that a store may have lost parcels of the runs so far.
func (ms *Members) Unsettle(st *tracker.Store) {
	if newest := ms.Fills.NewestNumber(); st.Unsettled != newest || st.Settled {
		st.Unsettled, st.Settled = newest, false
		ms.Save(st.NodeEntry)
	}
}

// NoteChangedDisk records that a store has started without files that it had.
func (ms *Members) NoteChangedDisk(st *tracker.Store) {
	st.Changed = ms.Fills.NewestNumber()
	ms.Save(st.NodeEntry)
}

// Members lists all nodes by role, then index.
func (ms *Members) Members() []Member {
	list := make([]Member, 0, len(ms.ByName))
	for name, m := range ms.ByName {
		if m.Forgotten && !m.Listed {
			continue
		}
		list = append(list, Member{Node: m.Node, Standing: m.Standing, Listed: m.Listed, Drain: m.Drain, WrittenOffAsDead: m.WrittenOffAsDead})
		if at, isReadout := ms.ReadoutAt(name); isReadout {
			node := &list[len(list)-1].Node
			node.Host, node.Port, list[len(list)-1].Entry = at.Host, at.Port, m.Node
		}
		if m.Store != nil {
			list[len(list)-1].Segments = m.Store.Segments()
		}
		if m.Store != nil && m.Standing == model.Retired && !m.Emptied {
			list[len(list)-1].Segments = max(m.Store.Segments(), 1)
		}
	}
	slices.SortFunc(list, func(a, b Member) int { return byRoleAndIndex(a.Node, b.Node) })
	return list
}

func byRoleAndIndex(a, b site.Node) int {
	return cmp.Or(cmp.Compare(a.Role, b.Role), cmp.Compare(a.Index, b.Index))
}

func (ms *Members) Load(_ string, record *tracker.NodeRecord) error {
	ms.Loaded = append(ms.Loaded, *record)
	return nil
}

// StoredStore returns a store that a record names.
func (ms *Members) StoredStore(index int) (*tracker.Store, error) {
	at, ok := ms.StoreIndex(index)
	if !ok {
		return nil, fmt.Errorf("it is on store-%d, which is not in the site file; put that back, and retire it first", index)
	}
	return ms.Stores[at], nil
}

// Suppliers lists the readouts that are present, and have a board outside a mask.
func (ms *Members) Suppliers(masked parcel.Set) []int {
	return slices.DeleteFunc(ms.Indexes(site.Readout, true), func(i int) bool {
		return model.AllMasked(ms.ByName[site.Node{Role: site.Readout, Index: i}.Name()].Node, masked)
	})
}

// BufferOf adds up the stores that count. Each event is parked on two racks, so its fill is of the
// room that can be paired: one rack's free room is of no use once all the others are full.
func (ms *Members) BufferOf(counts func(*tracker.Store) bool) (b model.Buffer) {
	const usable = model.ParkingStopsAtPercent / 100.0
	room, free := site.RackRoom{}, site.RackRoom{}
	for _, st := range ms.Stores {
		if counts(st) {
			b.Bytes += st.Room.BufferBytes
			b.UsedBytes += st.Room.UsedBytes
			room[st.Node.Rack] += usable * float64(st.Room.BufferBytes)
			free[st.Node.Rack] += max(usable*float64(st.Room.BufferBytes)-float64(st.Room.UsedBytes), 0)
		}
	}
	b.Fill = min(float64(b.UsedBytes)/float64(max(b.Bytes, 1)), 1)
	if all := room.Usable(); all > 0 {
		b.Fill = max(b.Fill, usable*(1-free.Usable()/all))
	}
	return b
}
