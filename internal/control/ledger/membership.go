package ledger

import (
	"slices"
	"strings"
	"time"

	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/proto/userapi"
	"valmont.example/kestrel/internal/site"
)

// membership follows nodes as they join, restart, fall silent or are written off.
type membership struct {
	*txn
	commits     *commits
	fills       *fills
	members     *members
	answers     *answers
	history     *history
	orders      *orders
	repairQueue *repairQueue
	segments    *segments
	volumes     *volumes
	allClear    *allClear
	runControl  *runControl
	filing      *filing
}

// Join makes a farm node or store a member, or records where it has moved to.
// Readouts and control nodes are members only by the site file, but a readout may move.
func (mb *membership) Join(node site.Node, now time.Time) error {
	mb.now = now
	m := mb.members.byName[node.Name()]
	switch {
	case m != nil && node.Role == site.Readout:
		mb.moveReadout(m, node)
		return nil
	case m != nil && (m.listed || m.Node == node):
		return nil
	case node.Role == site.Store && mb.members.numberForEmpty(node) != node.Index: // StoreSync will give this store its number
		return nil
	case node.Role != site.Farm && node.Role != site.Store:
		return rpc.ErrNotFound.With("%s is not in the site file, and only farm nodes and stores can join without that", node.Name())
	case node.Index < 0 || node.Host == "" || len(node.Host) > 255:
		return rpc.ErrInvalid.With("%s needs an index from 0 up and a host", node.Name())
	case m != nil && m.store != nil:
		mb.moveStore(m.store, node)
		return nil
	case m != nil:
		m.Node = node
	case len(mb.members.byName) >= maxMembers:
		return rpc.ErrConflict.With("the cluster already has %d nodes", maxMembers)
	default:
		if m = mb.members.add(memberRecord{Node: node, Standing: model.Present}); m.store != nil {
			m.RanAt = node.DataAddr()
		}
	}
	mb.members.save(m)
	if m.store != nil {
		mb.reviewAll(m.store)
		mb.orders.revise()
	}
	return nil
}

// Replaced reports whether a readout has run at this node's address, and has moved away since.
func (mb *membership) Replaced(node site.Node) bool {
	return slices.Contains(mb.head.Replaced, node.DataAddr())
}

// moveReadout records a readout's address, if it has changed.
func (mb *membership) moveReadout(m *member, to site.Node) {
	at, _ := mb.members.ReadoutAt(to.Name())
	if at.DataAddr() == to.DataAddr() {
		return
	}
	const mostReplaced = 4096
	mb.head.Replaced = slices.DeleteFunc(append(slices.Clone(mb.head.Replaced), at.DataAddr()), func(address string) bool { return address == to.DataAddr() })
	mb.head.Replaced = mb.head.Replaced[max(len(mb.head.Replaced)-mostReplaced, 0):]
	mb.head.Moved = slices.DeleteFunc(slices.Clone(mb.head.Moved), func(n site.Node) bool { return n.Index == to.Index })
	if to.DataAddr() != m.Node.DataAddr() {
		mb.head.Moved = append(mb.head.Moved, to)
	}
	mb.saveHead()
	mb.history.record("readout", "readout moved", to.Name()+" to "+to.DataAddr())
	mb.orders.revise()
}

// SetStanding records that an operator has declared a node present, absent or retired.
func (mb *membership) SetStanding(who string, request userapi.SetStanding, now time.Time) error {
	mb.now = now
	m := mb.members.byName[request.Node]
	if m == nil {
		return rpc.ErrNotFound.With("there is no node %q; names look like store-2, and `kestrel status` lists them", request.Node)
	}
	if err := mb.checkStanding(m, request.Standing); err != nil {
		return err
	}
	// Writing a store off or taking it back is allowed on a doubtful ledger, because the mirrors or a recovery may be
	// waiting for just that. A write-off does not wait to be safe either: a ledger that forgets it merely waits for the
	// store again, and names it.
	if m.store == nil || request.Standing == model.Retired {
		if err := mb.answers.beginChange(); err != nil {
			return err
		}
	} else if request.Standing == model.Present {
		mb.answers.confirm()
	}
	if m.Standing == request.Standing {
		return nil
	}
	if m.store != nil && m.Standing == model.Absent {
		m.Returned = mb.fills.newestNumber()
	}
	m.Standing = request.Standing
	mb.members.save(m)
	if m.store != nil {
		mb.applyStanding(m.store)
	}
	for _, f := range mb.fills.open() {
		mb.runControl.noteAbsent(f, nil)
	}
	mb.history.record(who, "node "+string(m.Standing), request.Node)
	mb.orders.revise()
	return nil
}

func (mb *membership) checkStanding(m *member, to model.Standing) error {
	name, role := m.Node.Name(), m.Node.Role
	switch {
	case to == model.Present || to == m.Standing:
		return nil
	case to != model.Absent && to != model.Retired:
		return rpc.ErrInvalid.With("a node is present, absent or retired, not %q", to)
	case role == site.Control:
		return rpc.ErrInvalid.With("%s is a control node; those are fixed by the site file", name)
	case role == site.Readout && to == model.Retired:
		return rpc.ErrInvalid.With("%s is a readout, whose boards no other node can take; record it as absent instead", name)
	case role == site.Readout && len(mb.members.indexes(site.Readout, true)) == 1:
		return rpc.ErrConflict.With("%s is the last readout present", name)
	case role == site.Readout && slices.Equal(mb.members.suppliers(mb.head.Masked), []int{m.Node.Index}):
		return rpc.ErrConflict.With("every other readout is absent or has all its boards masked, so without %s every event would be lost; "+
			"first put some boards back with `kestrel board unmask`", name)
	case role == site.Store && to == model.Absent && m.store.live && !slices.Contains(mb.allClear.awaited(), name):
		return rpc.ErrConflict.With("%s was heard in the last %v, and its copies would be written off; retire it instead", name, SilentAfter)
	case role == site.Store && to == model.Retired && mb.members.racksWithout(m.store) < 2:
		return rpc.ErrConflict.With("without %s, the stores left would not span two racks", name)
	case role == site.Store && to == model.Retired && m.Standing == model.Absent:
		return rpc.ErrConflict.With("%s is written off, so nobody knows what it holds; to move its data, first take it back with `kestrel node present %s`", name, name)
	case role == site.Store && to == model.Retired && m.store.writable() && mb.members.racks(func(st *store) bool { return st != m.store && st.writable() }) < 2:
		down := slices.DeleteFunc(slices.Clone(mb.members.stores), func(st *store) bool { return st.Standing != model.Present || st.writable() })
		return rpc.ErrConflict.With("without %s, nothing could be written on two racks; first bring back, or make room on, %s", name, strings.Join(namesOf(down), ", "))
	}
	return nil
}

// applyStanding updates a store's copies, repairs and mirror after its standing has changed.
func (mb *membership) applyStanding(st *store) {
	if st.Standing == model.Absent {
		mb.allClear.noteLoss(st)
		mb.members.giveUpMount(st)
	}
	// An emptied store that is taken back holds nothing until it calls, since no writer is told of it before.
	st.Emptied, st.refusing = st.Emptied && st.Standing == model.Present, 0
	if mb.members.unsettle(st); !st.Emptied {
		mb.allClear.noteRisk(st)
	}
	mb.commits.dropMirror(st)
	mb.segments.cancelCopies(st)
	if st.Standing == model.Absent {
		st.live = false
		mb.endSession(st)
		for s := range st.held {
			mb.segments.forgetCopy(s, st)
		}
	}
	mb.reviewAll(st)
}

// greet begins a session if the store's process is new to this leader.
func (mb *membership) greet(st *store, boot uint64, tied bool) error {
	if name := st.Node.Name(); st.Standing == model.Absent {
		return rpc.ErrConflict.With("%s is recorded as absent; take it back with `kestrel node present %s`", name, name)
	}
	takenBack := st.Emptied && st.Standing == model.Present
	if !st.begun || st.Boot != boot {
		if st.Boot != boot {
			st.restarted = mb.next()
		}
		empty := !tied && !st.Untied && st.Boot != 0
		unproven := st.Boot != boot && !empty && !mb.allClear.dispensable(st)
		mb.noteBoot(st, boot, empty)
		mb.commits.dropMirror(st)
		mb.endSession(st)
		st.session = session{begun: true, unproven: unproven, began: mb.next(), toDelete: map[segment.ID]uint64{}, unknown: map[segment.ID]bool{}, damaged: map[segment.ID]bool{}}
		mb.members.askInventory(st)
	}
	if takenBack {
		st.Emptied = false
		mb.members.save(st.member)
		mb.orders.revise()
	}
	if st.Untied == tied {
		st.Untied = !tied
		mb.members.save(st.member)
	}
	return nil
}

// noteBoot records which process of a store has called. A new one may have an empty or old disk.
func (mb *membership) noteBoot(st *store, boot uint64, empty bool) {
	if st.Boot != boot {
		if empty {
			mb.members.noteChangedDisk(st)
			mb.allClear.noteLoss(st)
		}
		if st.Boot != 0 || len(mb.fills.list) > 0 {
			mb.allClear.noteRisk(st)
		}
		st.Boot = boot
		st.Emptied = false
		mb.members.save(st.member)
		if st.Standing == model.Present { // builders write only to stores that are present
			mb.members.unsettle(st)
		}
	}
}

// endSession forgets the orders that were given to a store's process, and the offers that it made.
func (mb *membership) endSession(st *store) {
	mb.segments.cancelCopies(st)
	for _, s := range mb.segments.sortedOffers() {
		if s.replicaOn(st) != nil {
			mb.segments.forgetCopy(s, st)
		}
	}
	mb.filing.abandonDraftOn(st)
	st.session = session{}
}

func (mb *membership) hear(st *store) {
	if st.heard = mb.now; !st.live {
		st.live, st.silentAt = true, time.Time{}
		mb.members.askInventory(st)
		mb.reviewAll(st)
	}
}

func (mb *membership) noticeSilence() {
	for _, st := range mb.members.stores {
		if st.live && mb.now.Sub(st.heard) > SilentAfter {
			st.live, st.silentAt = false, mb.now
			mb.commits.dropMirror(st)
			mb.segments.cancelCopies(st)
			mb.reviewAll(st)
			mb.allClear.noteRisk(st)
		}
		if !st.unsealable && st.room.Failing && st.offered != st.round && mb.now.Sub(st.asked) > SilentAfter {
			st.unsealable = true
			mb.allClear.noteRisk(st)
		}
		if mb.commits.established() && st.Silent == st.live {
			st.Silent = !st.live
			mb.members.save(st.member)
		}
	}
}

func (mb *membership) reviewAll(st *store) {
	for s := range st.held {
		mb.repairQueue.review(s)
	}
	for v := range mb.fills.volumes() {
		mb.volumes.reviewHolding(v, st)
	}
}
