package upkeep

import (
	"slices"
	"strings"
	"time"

	"valmont.example/kestrel/internal/control/commitlog"
	"valmont.example/kestrel/internal/control/ledger/bulletin"
	"valmont.example/kestrel/internal/control/ledger/catalog"
	"valmont.example/kestrel/internal/control/ledger/filer"
	"valmont.example/kestrel/internal/control/ledger/persist"
	"valmont.example/kestrel/internal/control/ledger/roster"
	"valmont.example/kestrel/internal/control/ledger/steering"
	"valmont.example/kestrel/internal/control/ledger/timeline"
	"valmont.example/kestrel/internal/control/ledger/tracker"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/mirrorwire"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/proto/userapi"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/siteversion"
)

// Presence follows nodes as they join, restart, fall silent or are written off.
type Presence struct {
	*persist.Txn
	commits     *commitlog.Log
	fills       *timeline.Fills
	members     *roster.Members
	answers     *bulletin.Answers
	history     *bulletin.History
	orders      *bulletin.Orders
	repairQueue *tracker.RepairQueue
	segments    *catalog.Segments
	volumes     *catalog.Volumes
	pages       *catalog.Pages
	allClear    *AllClear
	runControl  *steering.RunControl
	filing      *filer.Filing
}

func NewPresence(
	tx *persist.Txn, commits *commitlog.Log, fills *timeline.Fills, members *roster.Members, answers *bulletin.Answers, history *bulletin.History,
	orders *bulletin.Orders, repairQueue *tracker.RepairQueue, segments *catalog.Segments, volumes *catalog.Volumes, pages *catalog.Pages,
	allClear *AllClear, runControl *steering.RunControl, filing *filer.Filing,
) *Presence {
	return &Presence{
		Txn: tx, commits: commits, fills: fills, members: members, answers: answers, history: history, orders: orders,
		repairQueue: repairQueue, segments: segments, volumes: volumes, pages: pages, allClear: allClear, runControl: runControl, filing: filing,
	}
}

// Join makes a farm node or store a member, or records where it has moved to.
// Readouts and control nodes are members only by the site file, but a readout may move.
func (pr *Presence) Join(node site.Node, now time.Time) error {
	pr.Now = now
	m := pr.members.ByName[node.Name()]
	switch {
	case m != nil && node.Role == site.Readout:
		pr.givePlace("readout", m, node)
		return nil
	case m != nil && (m.Listed || m.Node == node):
		return nil
	case node.Role == site.Store && pr.members.Table.NumberAt(node) != node.Index: // StoreSync will give this store its number
		return nil
	case node.Role != site.Farm && node.Role != site.Store:
		return rpc.ErrNotFound.With("%s is not in the site file, and only farm nodes and stores can join without that", node.Name())
	case node.Index < 0 || node.Host == "" || len(node.Host) > 255:
		return rpc.ErrInvalid.With("%s needs an index from 0 up and a host", node.Name())
	case m != nil && m.Store != nil:
		pr.moveStore(m.Store, node, false)
		return nil
	case m != nil:
		m.Node = node
	case len(pr.members.ByName) >= roster.MaxMembers:
		return rpc.ErrConflict.With("the cluster already has %d nodes", roster.MaxMembers)
	default:
		if m = pr.members.Add(tracker.NewNodeRecord(node)); m.Store != nil {
			m.RanAt = node.DataAddr()
		}
	}
	pr.members.Save(m)
	if m.Store != nil {
		pr.reviewAll(m.Store)
		pr.orders.StoresChanged()
	}
	return nil
}

// SetStanding records that an operator has declared a node present, absent or retired.
func (pr *Presence) SetStanding(who string, request userapi.SetStanding, now time.Time) error {
	pr.Now = now
	m := pr.members.ByName[request.Node]
	if m == nil {
		return rpc.ErrNotFound.With("there is no node %q; names look like store-2, and `kestrel status` lists them", request.Node)
	}
	if err := pr.checkStanding(m, request.Standing); err != nil {
		return err
	}
	// Writing a store off or taking it back is allowed on a doubtful ledger, because the mirrors or a recovery may be
	// waiting for just that. A write-off does not wait to be safe either: a ledger that forgets it merely waits for the
	// store again, and names it.
	if m.Store == nil || request.Standing == model.Retired {
		if err := pr.answers.BeginChange(); err != nil {
			return err
		}
	} else if request.Standing == model.Present {
		pr.answers.Confirm()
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

func (pr *Presence) changeStanding(m *tracker.NodeEntry, c standingChange) {
	m.WrittenOffAsDead = c.asDead
	m.SetForgotten(false)
	if m.Standing == c.to {
		pr.members.Save(m)
		pr.history.Record(c.who, "node "+string(c.to), c.detail)
		return
	}
	if m.Store != nil && m.Standing == model.Absent {
		m.Returned = pr.fills.NewestNumber()
		pr.leaveOutUntilItCalls(m.Store)
	}
	m.Standing = c.to
	pr.members.Save(m)
	if m.Store != nil {
		pr.applyStanding(m.Store)
	}
	for _, f := range pr.fills.Open() {
		pr.runControl.NoteAbsent(f, nil)
	}
	pr.history.Record(c.who, "node "+string(c.to), c.detail)
	pr.orders.Revise()
}

func (pr *Presence) checkStanding(m *tracker.NodeEntry, to model.Standing) error {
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
	case role == site.Readout && len(pr.members.Indexes(site.Readout, true)) == 1:
		return rpc.ErrConflict.With("%s is the last readout present", name)
	case role == site.Readout && slices.Equal(pr.members.Suppliers(pr.Head.Masked), []int{m.Node.Index}):
		return rpc.ErrConflict.With("every other readout is absent or has all its boards masked, so without %s every event would be lost; "+
			"first put some boards back with `kestrel board unmask`", name)
	case role == site.Store && to == model.Absent && m.Store.Live && !slices.Contains(pr.allClear.Awaited(), name):
		return rpc.ErrConflict.With("%s was heard in the last %v, and its copies would be written off; retire it instead", name, tracker.SilentAfter)
	case role == site.Store && to == model.Retired && pr.members.RacksWithout(m.Store) < 2:
		return rpc.ErrConflict.With("without %s, the stores left would not span two racks", name)
	case role == site.Store && to == model.Retired && m.Standing == model.Absent:
		return rpc.ErrConflict.With("%s is written off, so nobody knows what it holds; to move its data, first take it back with `kestrel node present %s`", name, name)
	case role == site.Store && to == model.Retired && m.Store.Writable() && pr.members.Racks(func(st *tracker.Store) bool { return st != m.Store && st.Writable() }) < 2:
		down := slices.DeleteFunc(slices.Clone(pr.members.Stores), func(st *tracker.Store) bool { return st.Standing != model.Present || st.Writable() })
		return rpc.ErrConflict.With("without %s, nothing could be written on two racks; first bring back, or make room on, %s", name, strings.Join(tracker.NamesOf(down), ", "))
	case role == site.Store && to == model.Retired && m.Store.StaysWritable() && pr.members.Racks(func(st *tracker.Store) bool { return st != m.Store && st.StaysWritable() }) < 2:
		return rpc.ErrConflict.With("without %s, writes on two racks would need a drained store, which may be stopped at any moment; first end the drain with `kestrel node resume`", name)
	}
	return nil
}

// applyStanding updates a store's copies, repairs and mirror after its standing has changed.
func (pr *Presence) applyStanding(st *tracker.Store) {
	if st.Standing == model.Absent && !st.WrittenOffAsDead {
		pr.allClear.NoteLoss(st)
	}
	// An emptied store that is taken back holds nothing until it calls, since no writer is told of it before.
	st.Emptied, st.Refusing = st.Emptied && st.Standing == model.Present, 0
	if pr.members.Unsettle(st); st.WrittenOffAsDead {
		pr.allClear.withdraw() // it has no last copy, so a store that fails just now shares none with it
	} else if !st.Emptied {
		pr.allClear.noteRisk(st)
	}
	pr.commits.DropMirror(st.Node.Index)
	pr.segments.CancelCopies(st)
	if st.Standing == model.Absent {
		st.Live = false
		pr.endSession(st)
		for s := range st.Held {
			pr.segments.ForgetCopy(s, st)
		}
	}
	pr.reviewAll(st)
}

// Greet begins a session if the store's process is new to this leader.
func (pr *Presence) Greet(st *tracker.Store, boot uint64, tied bool) error {
	if name := st.Node.Name(); st.Standing == model.Absent {
		return rpc.ErrConflict.With("%s is recorded as absent; take it back with `kestrel node present %s`", name, name)
	}
	takenBack := st.Emptied && st.Standing == model.Present
	if !st.Begun || st.Boot != boot {
		if st.Boot != boot {
			st.Restarted = pr.Next()
			pr.commits.DropMirror(st.Node.Index)
		}
		empty := !tied && !st.Untied && st.Boot != 0
		unproven := st.Boot != boot && !empty && !pr.allClear.dispensable(st)
		pr.noteBoot(st, boot, empty)
		pr.endSession(st)
		st.Session = tracker.Session{Begun: true, Unproven: unproven, Began: pr.Next(), ToDelete: map[segment.ID]tracker.DeleteOrder{}, Unknown: map[segment.ID]bool{}, Damaged: map[segment.ID]bool{}}
		pr.members.AskInventory(st)
	}
	if takenBack {
		st.Emptied = false
		pr.members.Save(st.NodeEntry)
		pr.orders.Revise()
	}
	if st.Untied == tied {
		st.Untied = !tied
		pr.members.Save(st.NodeEntry)
	}
	return nil
}

// NoteMirror records whether a store's disk knows of any commit. Only one that did can be found to have lost its mirror.
func (pr *Presence) NoteMirror(st *tracker.Store, report mirrorwire.Report) {
	unmarked := !st.Untied && report.Mark.Era == 0 && report.Copy.Era == 0 && pr.SiteVersion() >= siteversion.Fourth
	if st.Unmarked != unmarked {
		st.Unmarked = unmarked
		pr.members.Save(st.NodeEntry)
	}
}

// noteBoot records which process of a store has called. A new one may have an empty or old disk.
func (pr *Presence) noteBoot(st *tracker.Store, boot uint64, empty bool) {
	if st.Boot != boot {
		if empty {
			pr.members.NoteChangedDisk(st)
			pr.allClear.NoteLoss(st)
		}
		first := st.Boot == 0 && boot == st.FirstBoot // no earlier process has been sent anything
		if first && len(pr.fills.List) > 0 {
			pr.allClear.withdraw()
		} else if st.Boot != 0 || len(pr.fills.List) > 0 {
			pr.allClear.noteRisk(st)
		}
		st.Boot = boot
		st.Emptied, st.Settled = false, false
		if st.Standing == model.Present && !first { // builders write only to stores that are present
			st.Unsettled = max(st.Unsettled, st.LastListed(pr.fills.NewestNumber()))
		}
		pr.members.Save(st.NodeEntry)
	}
}

// endSession forgets the orders that were given to a store's process, and the offers that it made.
func (pr *Presence) endSession(st *tracker.Store) {
	pr.segments.CancelCopies(st)
	for _, s := range pr.segments.SortedOffers() {
		if s.CopyOn(st) != nil {
			pr.segments.ForgetCopy(s, st)
		}
	}
	pr.filing.AbandonDraftOn(st)
	if st.Begun {
		pr.members.WithdrawDeletions()
	}
	st.Session = tracker.Session{}
}

func (pr *Presence) Hear(st *tracker.Store) {
	if st.Heard = pr.Now; !st.Live {
		st.Live, st.SilentAt = true, time.Time{}
		pr.members.AskInventory(st)
		pr.reviewAll(st)
	}
}

func (pr *Presence) NoticeSilence() {
	for _, st := range pr.members.Stores {
		if st.Live && pr.Now.Sub(st.Heard) > tracker.SilentAfter {
			st.Live, st.SilentAt = false, pr.Now
			pr.commits.DropMirror(st.Node.Index)
			pr.segments.CancelCopies(st)
			pr.reviewAll(st)
			pr.allClear.noteRisk(st)
		}
		if !st.Unsealable && st.Room.Failing && st.Offered != st.Round && pr.Now.Sub(st.Asked) > tracker.SilentAfter {
			st.Unsealable = true
			pr.allClear.noteRisk(st)
		}
		presumed := st.Live && !st.Begun // a new leader takes every store for live until it has had time to call
		if pr.commits.Established() && st.Silent == st.Live && !presumed {
			st.Silent = !st.Live
			pr.members.Save(st.NodeEntry)
		}
	}
}

// reviewAll follows a change in whether, or for which rack, a store's copies count.
func (pr *Presence) reviewAll(st *tracker.Store) {
	pr.members.WithdrawDeletions()
	for s := range st.Held {
		pr.repairQueue.Review(s)
	}
	for v := range pr.fills.Volumes() {
		pr.volumes.ReviewHolding(v, st)
	}
	pr.pages.ReviewRack(st)
}

// leaveOutUntilItCalls keeps a store that is being taken back out of the orders, if the site has done without it. It can
// lack only what it may have been sent, so a new disk in its place then counts as no loss.
func (pr *Presence) leaveOutUntilItCalls(st *tracker.Store) {
	inDoubt := slices.ContainsFunc(pr.fills.List, func(f *timeline.Fill) bool { return f.Concerns(st) })
	if pr.allClear.dispensable(st) && !inDoubt && !st.LeftOut() && !st.MayBringLostRuns() && pr.commits.Current() {
		st.LeftOutFrom = pr.fills.NewestNumber() + 1
	}
}

// RejoinLists gives a store writes again if it was left out, and has now called with a disk that works.
func (pr *Presence) RejoinLists(st *tracker.Store) {
	if st.LeftOut() && !st.Faulty {
		pr.members.PutOnLists(st)
		pr.orders.StoresChanged()
	}
}
