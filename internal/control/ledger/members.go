package ledger

import (
	"cmp"
	"slices"
	"time"

	"valmont.example/kestrel/internal/proto/api"
	"valmont.example/kestrel/internal/site"
)

// maxMembers bounds how many nodes can join.
const maxMembers = 50_000

// member is a node that is in the site file, or has joined.
type member struct {
	memberRecord
	listed bool   // in the site file, which then has the last word on its address
	store  *store // nil for other roles
}

type memberRecord struct {
	Node     site.Node    `json:"node"`
	Standing api.Standing `json:"standing"`
	Scrubbed uint64       `json:"scrubbed,omitempty"`
	// Boot is the store's process that last called. Unsettled was the newest run when
	// the store last restarted, changed its standing or reported an unclaimed parcel damaged.
	Boot      uint64 `json:"boot,omitempty"`
	Unsettled uint32 `json:"unsettled,omitempty"`
	// Overruled was the newest run when the store was last written off while verdicts waited for it.
	Overruled uint32 `json:"overruled,omitempty"`
	// Returned was the newest run when the store was taken back after being written off, until what it brought back is decided.
	Returned uint32 `json:"returned,omitempty"`
	Silent   bool   `json:"silent,omitempty"`  // so it keeps no mirror
	Emptied  bool   `json:"emptied,omitempty"` // it is retired, and can be switched off
}

// Member is what the ledger knows of a node.
type Member struct {
	Node     site.Node
	Standing api.Standing
	Listed   bool // in the site file
	Segments int  // held by a store; at least 1 until a retired one can be switched off
}

// members is the table of nodes, with what is known of each store.
type members struct {
	*txn
	runs *runs

	byName map[string]*member
	stores []*store // by index
}

func (ms *members) add(record memberRecord) *member {
	m := &member{memberRecord: record}
	ms.byName[m.Node.Name()] = m
	if m.Node.Role == site.Store {
		m.store = newStore(m, ms.now)
		at, _ := ms.storeIndex(m.Node.Index)
		ms.stores = slices.Insert(ms.stores, at, m.store)
	}
	return m
}

func (ms *members) save(m *member) { ms.dirty[memberPrefix+m.Node.Name()] = &m.memberRecord }

func (ms *members) storeIndex(index int) (int, bool) {
	return slices.BinarySearchFunc(ms.stores, index, func(s *store, index int) int { return cmp.Compare(s.Node.Index, index) })
}

// storeAt returns a store that a loaded record names.
func (ms *members) storeAt(index int) *store {
	at, _ := ms.storeIndex(index)
	return ms.stores[at]
}

// racksWithout counts the racks that have a store present, other than this one.
func (ms *members) racksWithout(leaving *store) int {
	racks := map[int]bool{}
	for _, st := range ms.stores {
		if st != leaving && st.Standing == api.Present {
			racks[st.Node.Rack] = true
		}
	}
	return len(racks)
}

// mirrorRacks is how many racks make a commit safe: two, unless the others are written off.
func (ms *members) mirrorRacks() int { return min(ms.racksWithout(nil), 2) }

// indexes lists, in order, the members of a role that are present, or that are not.
func (ms *members) indexes(role site.Role, present bool) []int {
	var found []int
	for _, m := range ms.byName {
		if m.Node.Role == role && (m.Standing == api.Present) == present {
			found = append(found, m.Node.Index)
		}
	}
	slices.Sort(found)
	return found
}

// succession is the order in which the present readouts take over as dispatcher: by index,
// with those first that the site file names for that.
func (ms *members) succession() []int {
	var named, rest []int
	for _, i := range ms.indexes(site.Readout, true) {
		if ms.byName[site.Node{Role: site.Readout, Index: i}.Name()].Node.Dispatcher {
			named = append(named, i)
		} else {
			rest = append(rest, i)
		}
	}
	return append(named, rest...)
}

// startLead grows for the largest sites, whose heartbeats are up to 2 s apart.
func (ms *members) startLead() time.Duration {
	return api.StartLead + time.Duration(min(max(len(ms.byName)-1000, 0), 1000))*time.Millisecond
}

// notice is how long orders take to be mirrored and reach the dispatcher, with some to spare.
func (ms *members) notice() time.Duration {
	return 600*time.Millisecond + api.SyncPeriod + time.Duration(min(len(ms.byName), 2000))*time.Millisecond/2
}

// lacksStore reports whether a store that may hold results of the run is written off.
func (ms *members) lacksStore(run uint32) bool {
	return slices.ContainsFunc(ms.stores, func(st *store) bool { return st.Standing == api.Absent && st.Unsettled >= run })
}

// Foreign names the stores that hold the data of another ledger, and are not written off.
func (ms *members) Foreign() []string {
	return namesOf(slices.DeleteFunc(slices.Clone(ms.stores), func(st *store) bool { return !st.foreign || st.Standing == api.Absent }))
}

// excuseDeparted is for a ledger from before there were mirrors, which did not record that stores were silent.
// Those that it had retired or written off were given no mirror, and so need not answer.
func (ms *members) excuseDeparted() {
	for _, st := range ms.stores {
		if st.Standing != api.Present && !st.Silent {
			st.Silent = true
			ms.save(st.member)
		}
	}
}

// allInventoried reports whether every live store has said what it holds.
func (ms *members) allInventoried() bool {
	return !slices.ContainsFunc(ms.stores, func(st *store) bool { return st.live && !st.inventoried })
}

func (ms *members) askInventory(st *store) {
	st.inventory, st.nextPage, st.inventoried = ms.next(), 0, false
	st.unrecorded = nil
}

// unsettle records that a store may have lost parcels of the runs so far.
func (ms *members) unsettle(st *store) {
	if newest := uint32(len(ms.runs.list)); st.Unsettled != newest {
		st.Unsettled = newest
		ms.save(st.member)
	}
}

// ReadoutAt is where a readout is: on a spare, or else where the site file has it.
func (ms *members) ReadoutAt(name string) (at site.Node, known bool) {
	m := ms.byName[name]
	if m == nil || m.Node.Role != site.Readout {
		return at, false
	}
	if i := slices.IndexFunc(ms.head.Moved, func(n site.Node) bool { return n.Index == m.Node.Index }); i >= 0 {
		return ms.head.Moved[i], true
	}
	return m.Node, true
}

// Members lists all nodes by role, then index.
func (ms *members) Members() []Member {
	list := make([]Member, 0, len(ms.byName))
	for name, m := range ms.byName {
		list = append(list, Member{Node: m.Node, Standing: m.Standing, Listed: m.listed})
		if at, isReadout := ms.ReadoutAt(name); isReadout {
			node := &list[len(list)-1].Node
			node.Host, node.Port = at.Host, at.Port
		}
		if m.store != nil {
			list[len(list)-1].Segments = m.store.segments()
		}
		if m.store != nil && m.Standing == api.Retired && !m.Emptied {
			list[len(list)-1].Segments = max(m.store.segments(), 1)
		}
	}
	slices.SortFunc(list, func(a, b Member) int {
		return cmp.Or(cmp.Compare(a.Node.Role, b.Node.Role), cmp.Compare(a.Node.Index, b.Node.Index))
	})
	return list
}
