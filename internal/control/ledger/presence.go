package ledger

import (
	"slices"
	"strings"
	"time"

	"valmont.example/kestrel/internal/control/commitlog"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/proto/userapi"
	"valmont.example/kestrel/internal/site"
)

// presence follows nodes as they join, restart, fall silent or are written off.
type presence struct {
	*txn
	commits     *commitlog.Log
	fills       *fills
	members     *members
	answers     *answers
	history     *history
	orders      *orders
	repairQueue *repairQueue
	segments    *segments
	volumes     *volumes
	pages       *pages
	allClear    *allClear
	runControl  *runControl
	filing      *filing
}

// Join makes a farm node or store a member, or records where it has moved to.
// Readouts and control nodes are members only by the site file, but a readout may move.
func (pr *presence) Join(node site.Node, now time.Time) error {
	pr.now = now
	m := pr.members.byName[node.Name()]
	switch {
	case m != nil && node.Role == site.Readout:
		pr.givePlace("readout", m, node)
		return nil
	case m != nil && (m.Listed || m.Node == node):
		return nil
	case node.Role == site.Store && pr.members.table.NumberAt(node) != node.Index: // StoreSync will give this store its number
		return nil
	case node.Role != site.Farm && node.Role != site.Store:
		return rpc.ErrNotFound.With("%s is not in the site file, and only farm nodes and stores can join without that", node.Name())
	case node.Index < 0 || node.Host == "" || len(node.Host) > 255:
		return rpc.ErrInvalid.With("%s needs an index from 0 up and a host", node.Name())
	case m != nil && m.store != nil:
		pr.moveStore(m.store, node, false)
		return nil
	case m != nil:
		m.Node = node
	case len(pr.members.byName) >= maxMembers:
		return rpc.ErrConflict.With("the cluster already has %d nodes", maxMembers)
	default:
		if m = pr.members.add(newMember(node)); m.store != nil {
			m.RanAt = node.DataAddr()
		}
	}
	pr.members.save(m)
	if m.store != nil {
		pr.reviewAll(m.store)
		pr.orders.storesChanged()
	}
	return nil
}

// SetStanding records that an operator has declared a node present, absent or retired.
func (pr *presence) SetStanding(who string, request userapi.SetStanding, now time.Time) error {
	pr.now = now
	m := pr.members.byName[request.Node]
	if m == nil {
		return rpc.ErrNotFound.With("there is no node %q; names look like store-2, and `kestrel status` lists them", request.Node)
	}
	if err := pr.checkStanding(m, request.Standing); err != nil {
		return err
	}
	// Writing a store off or taking it back is allowed on a doubtful ledger, because the mirrors or a recovery may be
	// waiting for just that. A write-off does not wait to be safe either: a ledger that forgets it merely waits for the
	// store again, and names it.
	if m.store == nil || request.Standing == model.Retired {
		if err := pr.answers.beginChange(); err != nil {
			return err
		}
	} else if request.Standing == model.Present {
		pr.answers.confirm()
	}
	if m.Standing != request.Standing || m.WrittenOffAsDead { // an operator's write-off is not undone by the store's return
		pr.changeStanding(m, standingChange{to: request.Standing, who: who, detail: request.Node})
	}
	return nil
}

// standingChange is a change of a member's standing that has been checked.
type standingChange struct {
	to          model.Standing
	asDead      bool   // it is the ledger's own write-off (deadstores.go)
	who, detail string // for the history
}

func (pr *presence) changeStanding(m *member, c standingChange) {
	m.WrittenOffAsDead = c.asDead
	m.setForgotten(false)
	if m.Standing == c.to {
		pr.members.save(m)
		pr.history.record(c.who, "node "+string(c.to), c.detail)
		return
	}
	if m.store != nil && m.Standing == model.Absent {
		m.Returned = pr.fills.newestNumber()
		pr.leaveOutUntilItCalls(m.store)
	}
	m.Standing = c.to
	pr.members.save(m)
	if m.store != nil {
		pr.applyStanding(m.store)
	}
	for _, f := range pr.fills.open() {
		pr.runControl.noteAbsent(f, nil)
	}
	pr.history.record(c.who, "node "+string(c.to), c.detail)
	pr.orders.revise()
}

func (pr *presence) checkStanding(m *member, to model.Standing) error {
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
	case role == site.Readout && len(pr.members.indexes(site.Readout, true)) == 1:
		return rpc.ErrConflict.With("%s is the last readout present", name)
	case role == site.Readout && slices.Equal(pr.members.suppliers(pr.head.Masked), []int{m.Node.Index}):
		return rpc.ErrConflict.With("every other readout is absent or has all its boards masked, so without %s every event would be lost; "+
			"first put some boards back with `kestrel board unmask`", name)
	case role == site.Store && to == model.Absent && m.store.live && !slices.Contains(pr.allClear.awaited(), name):
		return rpc.ErrConflict.With("%s was heard in the last %v, and its copies would be written off; retire it instead", name, SilentAfter)
	case role == site.Store && to == model.Retired && pr.members.racksWithout(m.store) < 2:
		return rpc.ErrConflict.With("without %s, the stores left would not span two racks", name)
	case role == site.Store && to == model.Retired && m.Standing == model.Absent:
		return rpc.ErrConflict.With("%s is written off, so nobody knows what it holds; to move its data, first take it back with `kestrel node present %s`", name, name)
	case role == site.Store && to == model.Retired && m.store.writable() && pr.members.racks(func(st *store) bool { return st != m.store && st.writable() }) < 2:
		down := slices.DeleteFunc(slices.Clone(pr.members.stores), func(st *store) bool { return st.Standing != model.Present || st.writable() })
		return rpc.ErrConflict.With("without %s, nothing could be written on two racks; first bring back, or make room on, %s", name, strings.Join(namesOf(down), ", "))
	case role == site.Store && to == model.Retired && m.store.staysWritable() && pr.members.racks(func(st *store) bool { return st != m.store && st.staysWritable() }) < 2:
		return rpc.ErrConflict.With("without %s, writes on two racks would need a drained store, which may be stopped at any moment; first end the drain with `kestrel node resume`", name)
	}
	return nil
}

func (st *store) staysWritable() bool { return st.writable() && !st.Drain.InForce() }

// applyStanding updates a store's copies, repairs and mirror after its standing has changed.
func (pr *presence) applyStanding(st *store) {
	if st.Standing == model.Absent && !st.WrittenOffAsDead {
		pr.allClear.noteLoss(st)
	}
	// An emptied store that is taken back holds nothing until it calls, since no writer is told of it before.
	st.Emptied, st.refusing = st.Emptied && st.Standing == model.Present, 0
	if pr.members.unsettle(st); st.WrittenOffAsDead {
		pr.allClear.withdraw() // it has no last copy, so a store that fails just now shares none with it
	} else if !st.Emptied {
		pr.allClear.noteRisk(st)
	}
	pr.commits.DropMirror(st.Node.Index)
	pr.segments.cancelCopies(st)
	if st.Standing == model.Absent {
		st.live = false
		pr.endSession(st)
		for s := range st.held {
			pr.segments.forgetCopy(s, st)
		}
	}
	pr.reviewAll(st)
}

// greet begins a session if the store's process is new to this leader.
func (pr *presence) greet(st *store, boot uint64, tied bool) error {
	if name := st.Node.Name(); st.Standing == model.Absent {
		return rpc.ErrConflict.With("%s is recorded as absent; take it back with `kestrel node present %s`", name, name)
	}
	takenBack := st.Emptied && st.Standing == model.Present
	if !st.begun || st.Boot != boot {
		if st.Boot != boot {
			st.restarted = pr.next()
			pr.commits.DropMirror(st.Node.Index)
		}
		empty := !tied && !st.Untied && st.Boot != 0
		unproven := st.Boot != boot && !empty && !pr.allClear.dispensable(st)
		pr.noteBoot(st, boot, empty)
		pr.endSession(st)
		st.session = session{begun: true, unproven: unproven, began: pr.next(), toDelete: map[segment.ID]deleteOrder{}, unknown: map[segment.ID]bool{}, damaged: map[segment.ID]bool{}}
		pr.members.askInventory(st)
	}
	if takenBack {
		st.Emptied = false
		pr.members.save(st.member)
		pr.orders.revise()
	}
	if st.Untied == tied {
		st.Untied = !tied
		pr.members.save(st.member)
	}
	return nil
}

// noteBoot records which process of a store has called. A new one may have an empty or old disk.
func (pr *presence) noteBoot(st *store, boot uint64, empty bool) {
	if st.Boot != boot {
		if empty {
			pr.members.noteChangedDisk(st)
			pr.allClear.noteLoss(st)
		}
		first := st.Boot == 0 && boot == st.firstBoot // no earlier process has been sent anything
		if first && len(pr.fills.list) > 0 {
			pr.allClear.withdraw()
		} else if st.Boot != 0 || len(pr.fills.list) > 0 {
			pr.allClear.noteRisk(st)
		}
		st.Boot = boot
		st.Emptied = false
		if st.Standing == model.Present && !first { // builders write only to stores that are present
			st.Unsettled = max(st.Unsettled, st.lastListed(pr.fills.newestNumber()))
		}
		pr.members.save(st.member)
	}
}

// endSession forgets the orders that were given to a store's process, and the offers that it made.
func (pr *presence) endSession(st *store) {
	pr.segments.cancelCopies(st)
	for _, s := range pr.segments.sortedOffers() {
		if s.replicaOn(st) != nil {
			pr.segments.forgetCopy(s, st)
		}
	}
	pr.filing.abandonDraftOn(st)
	if st.begun {
		pr.members.withdrawDeletions()
	}
	st.session = session{}
}

func (pr *presence) hear(st *store) {
	if st.heard = pr.now; !st.live {
		st.live, st.silentAt = true, time.Time{}
		pr.members.askInventory(st)
		pr.reviewAll(st)
	}
}

func (pr *presence) noticeSilence() {
	for _, st := range pr.members.stores {
		if st.live && pr.now.Sub(st.heard) > SilentAfter {
			st.live, st.silentAt = false, pr.now
			pr.commits.DropMirror(st.Node.Index)
			pr.segments.cancelCopies(st)
			pr.reviewAll(st)
			pr.allClear.noteRisk(st)
		}
		if !st.unsealable && st.room.Failing && st.offered != st.round && pr.now.Sub(st.asked) > SilentAfter {
			st.unsealable = true
			pr.allClear.noteRisk(st)
		}
		if pr.commits.Established() && st.Silent == st.live {
			st.Silent = !st.live
			pr.members.save(st.member)
		}
	}
}

// reviewAll follows a change in whether, or for which rack, a store's copies count.
func (pr *presence) reviewAll(st *store) {
	pr.members.withdrawDeletions()
	for s := range st.held {
		pr.repairQueue.review(s)
	}
	for v := range pr.fills.volumes() {
		pr.volumes.reviewHolding(v, st)
	}
	pr.pages.reviewRack(st)
}
