package ledger

import (
	"cmp"
	"encoding/json"
	"hash/crc64"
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
	// Returned was the newest run when the store was last taken back after being written off.
	Returned uint32 `json:"returned,omitempty"`
	Silent   bool   `json:"silent,omitempty"`  // so it keeps no mirror
	Emptied  bool   `json:"emptied,omitempty"` // it is retired, and can be switched off
}

func (l *Ledger) addMember(record memberRecord) *member {
	m := &member{memberRecord: record}
	l.members[m.Node.Name()] = m
	if m.Node.Role == site.Store {
		m.store = newStore(m, l.now)
		at, _ := l.storeIndex(m.Node.Index)
		l.stores = slices.Insert(l.stores, at, m.store)
	}
	return m
}

func (l *Ledger) storeIndex(index int) (int, bool) {
	return slices.BinarySearchFunc(l.stores, index, func(s *store, index int) int { return cmp.Compare(s.Node.Index, index) })
}

// Join makes a farm node or store a member, or records where it has moved to.
// Readouts and control nodes are members only by the site file, but a readout may move.
func (l *Ledger) Join(node site.Node, now time.Time) error {
	l.now = now
	m := l.members[node.Name()]
	switch {
	case m != nil && node.Role == site.Readout:
		l.moveReadout(m, node)
		return nil
	case m != nil && (m.listed || m.Node == node):
		return nil
	case node.Role != site.Farm && node.Role != site.Store:
		return api.ErrNotFound.With("%s is not in the site file, and only farm nodes and stores can join without that", node.Name())
	case node.Index < 0 || node.Host == "" || len(node.Host) > 255:
		return api.ErrInvalid.With("%s needs an index from 0 up and a host", node.Name())
	case m != nil:
		m.Node = node
	case len(l.members) >= maxMembers:
		return api.ErrConflict.With("the cluster already has %d nodes", maxMembers)
	default:
		m = l.addMember(memberRecord{Node: node, Standing: api.Present})
	}
	l.saveMember(m)
	if m.store != nil {
		l.reviewAll(m.store)
		l.reviseOrders()
	}
	return nil
}

// SetStanding records an operator's word on a node.
func (l *Ledger) SetStanding(who string, request api.SetStanding, now time.Time) error {
	l.now = now
	m := l.members[request.Node]
	if m == nil {
		return api.ErrNotFound.With("there is no node %q; names look like store-2, and `kestrel status` lists them", request.Node)
	}
	if m.Standing == request.Standing {
		if m.Standing != api.Absent { // which a recovery may need, and so must succeed on a stale ledger
			l.restOnAll()
		}
		return nil
	}
	if err := l.checkStanding(m, request.Standing); err != nil {
		return err
	}
	if request.Standing == api.Absent && slices.Contains(l.awaited(), request.Node) {
		m.Overruled = uint32(len(l.runs))
	}
	if m.store != nil && m.Standing == api.Absent {
		m.Returned = uint32(len(l.runs))
	}
	m.Standing = request.Standing
	l.saveMember(m)
	if m.store != nil {
		l.restand(m.store)
	}
	if r := l.newest(); r != nil && !r.Ended {
		l.noteAbsent(r)
	}
	l.record(who, "node "+string(m.Standing), request.Node)
	l.reviseOrders()
	return nil
}

func (l *Ledger) checkStanding(m *member, to api.Standing) error {
	name, role := m.Node.Name(), m.Node.Role
	switch {
	case to == api.Present:
		return nil
	case to != api.Absent && to != api.Retired:
		return api.ErrInvalid.With("a node is present, absent or retired, not %q", to)
	case role == site.Control:
		return api.ErrInvalid.With("%s is a control node; those are fixed by the site file", name)
	case role == site.Readout && to == api.Retired:
		return api.ErrInvalid.With("%s is a readout, whose boards no other node can take; record it as absent instead", name)
	case role == site.Readout && len(l.indexes(site.Readout, true)) == 1:
		return api.ErrConflict.With("%s is the last readout present", name)
	case role == site.Store && to == api.Absent && m.store.live && !slices.Contains(l.awaited(), name):
		return api.ErrConflict.With("%s was heard in the last %v, and its copies would be written off; retire it instead", name, SilentAfter)
	case role == site.Store && to == api.Retired && l.racksWithout(m.store) < 2:
		return api.ErrConflict.With("without %s, the stores left would not span two racks", name)
	}
	return nil
}

// racksWithout counts the racks that have a store present, other than this one.
func (l *Ledger) racksWithout(leaving *store) int {
	racks := map[int]bool{}
	for _, st := range l.stores {
		if st != leaving && st.Standing == api.Present {
			racks[st.Node.Rack] = true
		}
	}
	return len(racks)
}

// indexes lists, in order, the members of a role that are present, or that are not.
func (l *Ledger) indexes(role site.Role, present bool) []int {
	var found []int
	for _, m := range l.members {
		if m.Node.Role == role && (m.Standing == api.Present) == present {
			found = append(found, m.Node.Index)
		}
	}
	slices.Sort(found)
	return found
}

// Member is what the ledger knows of a node.
type Member struct {
	Node     site.Node
	Standing api.Standing
	Listed   bool // in the site file
	Segments int  // held by a store; at least 1 until a retired one can be switched off
}

// Members lists all nodes by role, then index.
func (l *Ledger) Members() []Member {
	list := make([]Member, 0, len(l.members))
	for name, m := range l.members {
		list = append(list, Member{Node: m.Node, Standing: m.Standing, Listed: m.listed})
		if at, isReadout := l.ReadoutAt(name); isReadout {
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

var sumTable = crc64.MakeTable(crc64.ECMA)

// mustJSON encodes a record. Records hold only values that JSON can express.
func mustJSON(record any) []byte {
	text, err := json.Marshal(record)
	if err != nil {
		panic(err)
	}
	return text
}
