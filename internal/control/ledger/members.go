package ledger

import (
	"cmp"
	"slices"
	"time"

	"valmont.example/kestrel/internal/control/membership"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/mirrorwire"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/site"
)

// maxMembers bounds how many nodes can join.
const maxMembers = 50_000

// member is a node that is in the site file, or has joined.
type member struct {
	memberRecord
	store    *store // nil for other roles
	handover handover
}

type memberRecord struct {
	membership.Member
	Scrubbed uint64 `json:"scrubbed,omitempty"`
	// Boot identifies the store's process that last called. Unsettled is the newest fill of which the store may have
	// lost parcels: it is set when the store restarts, changes its standing, or reports damage to an unclaimed parcel.
	// A sweep of all stores clears it.
	Boot      uint64   `json:"boot,omitempty"`
	Unsettled ids.Fill `json:"unsettled,omitempty"`
	// Untied means that the store's last call lacked the ledger's ID, so another such call does not show that its disk was emptied.
	Untied bool `json:"untied,omitempty"`
	// Changed is the fill that was newest when the store last started with an empty or old disk.
	Changed ids.Fill `json:"changed,omitempty"`
	// Returned is the fill that was newest when the store was taken back after a write-off. It is cleared once the
	// store has offered all that it holds.
	Returned ids.Fill `json:"returned,omitempty"`
	// LostFrom is the first run number that was free when a recovery went on without a word from the store. What it
	// returns with under such a number is of a lost run. It is cleared like Returned.
	LostFrom ids.Fill `json:"lost_from,omitempty"`
	Silent   bool     `json:"silent,omitempty"`  // the store does not answer, and so keeps no mirror
	Emptied  bool     `json:"emptied,omitempty"` // it is retired and can be switched off, or has not called since it was
	// LeftOutFrom is the first fill whose list lacks the store, or 0 while builders may write to it (storelists.go).
	LeftOutFrom ids.Fill `json:"left_out_from,omitempty"`
	// Keeps means that it holds a kept segment, of which the ledger has no other record.
	Keeps bool        `json:"keeps,omitempty"`
	Drain model.Drain `json:"drain,omitzero"`
	// WrittenOffAsDead means that the ledger, and no operator, has recorded the store as absent (deadstores.go).
	WrittenOffAsDead bool `json:"written_off_as_dead,omitempty"`
	// CameBackWith is the last of the lost commits that the store knew of when it returned after a recovery (foundruns.go).
	CameBackWith mirrorwire.Position `json:"came_back_with,omitzero"`
	// Forgotten hides a store that has left the site (forget.go).
	Forgotten bool `json:"forgotten,omitempty"`
}

func newMember(node site.Node) memberRecord {
	return memberRecord{Member: membership.Member{Node: node, Standing: model.Present}}
}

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

// members is the table of nodes, with what is known of each store.
type members struct {
	*txn
	fills *fills

	byName map[string]*member
	table  membership.Table // points into the same members
	stores []*store         // by index
	loaded []memberRecord
	// strangers has the refusals of stores at addresses where there is no member.
	strangers map[string]*refusal

	drained      []*member // by role, then index
	farmRecalled bool      // the drained farm nodes get work, since no others can work
	evidence
}

func (ms *members) add(record memberRecord) *member {
	m := &member{memberRecord: record}
	ms.byName[m.Node.Name()], ms.table[m.Node.Name()] = m, &m.Member
	if m.Node.Role == site.Store {
		m.store = newStore(m, ms.now)
		at, _ := ms.storeIndex(m.Node.Index)
		ms.stores = slices.Insert(ms.stores, at, m.store)
	}
	return m
}

// remove deletes the record of a farm node, or of a store that has never had a disk.
func (ms *members) remove(m *member) {
	ms.stores = slices.DeleteFunc(ms.stores, func(st *store) bool { return st == m.store })
	ms.drained = slices.DeleteFunc(ms.drained, func(other *member) bool { return other == m })
	delete(ms.byName, m.Node.Name())
	delete(ms.table, m.Node.Name())
	delete(ms.pulses, m.Node.Name())
	ms.dirty[memberPrefix+m.Node.Name()] = nil
}

func (ms *members) save(m *member) { ms.dirty[memberPrefix+m.Node.Name()] = &m.memberRecord }

func (ms *members) storeIndex(index int) (int, bool) {
	if index >= 0 && index < len(ms.stores) && ms.stores[index].Node.Index == index { // as on most sites
		return index, true
	}
	return slices.BinarySearchFunc(ms.stores, index, func(s *store, index int) int { return cmp.Compare(s.Node.Index, index) })
}

// storeAt returns a store that a loaded record names.
func (ms *members) storeAt(index int) *store {
	at, _ := ms.storeIndex(index)
	return ms.stores[at]
}

// racks counts the racks that have a store which is wanted.
func (ms *members) racks(want func(*store) bool) int {
	racks := map[int]bool{}
	for _, st := range ms.stores {
		if want(st) {
			racks[st.Node.Rack] = true
		}
	}
	return len(racks)
}

// racksWithout counts the racks that have a store present, other than this one. It stops at two, since it runs for every
// call of every store.
func (ms *members) racksWithout(leaving *store) int {
	var first *store
	for _, st := range ms.stores {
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

// mirrorRacks is how many racks make a commit safe: two, unless the others are written off.
func (ms *members) mirrorRacks() int { return min(ms.racksWithout(nil), 2) }

// indexes lists, in order, the members of a role that are present, or that are not.
func (ms *members) indexes(role site.Role, present bool) []int {
	var found []int
	for _, m := range ms.byName {
		if m.Node.Role == role && (m.Standing == model.Present) == present {
			found = append(found, m.Node.Index)
		}
	}
	slices.Sort(found)
	return found
}

// startLead is the delay from `run start` to the beam. It grows for the largest sites, whose heartbeats are up to 2 s
// apart.
func (ms *members) startLead() time.Duration {
	return model.StartLead + time.Duration(min(max(len(ms.byName)-1000, 0), 1000))*time.Millisecond
}

// notice is how long orders take to be mirrored and reach the dispatcher, with some to spare.
func (ms *members) notice() time.Duration {
	return 600*time.Millisecond + nodeapi.SyncPeriod + time.Duration(min(len(ms.byName), 2000))*time.Millisecond/2
}

// excuseDeparted upgrades a ledger from before there were mirrors. Stores that it had retired or written off never got
// a mirror, so they are marked as silent, and a new leader does not wait for them.
func (ms *members) excuseDeparted() {
	for _, st := range ms.stores {
		if st.Standing != model.Present && !st.Silent {
			st.Silent = true
			ms.save(st.member)
		}
	}
}

// noteFirstStores records which stores the site began with. For a ledger of an earlier release, which told writers of
// every listed store, those are all that it has now.
func (ms *members) noteFirstStores(isNew bool) {
	if (isNew || ms.head.FirstStores == 0) && len(ms.stores) > 0 {
		ms.head.FirstStores = ms.stores[len(ms.stores)-1].Node.Index + 1
	}
}

// unused reports whether a store was listed later, and has never called. No writer has been told of it, so it holds nothing.
func (ms *members) unused(st *store) bool {
	return st.Node.Index >= ms.head.FirstStores && st.Boot == 0 && st.RanAt == "" && st.LostFrom == 0
}

// mayHold reports whether a store may have parcels of a fill. Builders may go on writing
// to a retired store for the rest of the fill in which it was retired.
func (ms *members) mayHold(st *store, fill ids.Fill) bool {
	return !ms.unused(st) && st.onListOf(fill) && (st.Standing == model.Present || st.Standing == model.Retired && !st.Emptied && st.Unsettled >= fill)
}

// allInventoried reports whether every live store has said what it holds.
func (ms *members) allInventoried() bool {
	return !slices.ContainsFunc(ms.stores, func(st *store) bool { return st.live && !st.inventoried })
}

func (ms *members) askInventory(st *store) {
	st.inventory, st.nextPage, st.inventoried = ms.next(), 0, false
	st.unrecorded, st.unrecordedBuffers = nil, 0
}

// unsettle records that a store may have lost parcels of the runs so far.
func (ms *members) unsettle(st *store) {
	if newest := ms.fills.newestNumber(); st.Unsettled != newest {
		st.Unsettled = newest
		ms.save(st.member)
	}
}

// noteChangedDisk records that a store has started without files that it had.
func (ms *members) noteChangedDisk(st *store) {
	st.Changed = ms.fills.newestNumber()
	ms.save(st.member)
}

// Members lists all nodes by role, then index.
func (ms *members) Members() []Member {
	list := make([]Member, 0, len(ms.byName))
	for name, m := range ms.byName {
		if m.Forgotten && !m.Listed {
			continue
		}
		list = append(list, Member{Node: m.Node, Standing: m.Standing, Listed: m.Listed, Drain: m.Drain, WrittenOffAsDead: m.WrittenOffAsDead})
		if at, isReadout := ms.ReadoutAt(name); isReadout {
			node := &list[len(list)-1].Node
			node.Host, node.Port, list[len(list)-1].Entry = at.Host, at.Port, m.Node
		}
		if m.store != nil {
			list[len(list)-1].Segments = m.store.segments()
		}
		if m.store != nil && m.Standing == model.Retired && !m.Emptied {
			list[len(list)-1].Segments = max(m.store.segments(), 1)
		}
	}
	slices.SortFunc(list, func(a, b Member) int { return byRoleAndIndex(a.Node, b.Node) })
	return list
}

func byRoleAndIndex(a, b site.Node) int {
	return cmp.Or(cmp.Compare(a.Role, b.Role), cmp.Compare(a.Index, b.Index))
}
