package bulletin

import (
	"hash/crc64"
	"slices"

	"valmont.example/kestrel/internal/control/commitlog"
	"valmont.example/kestrel/internal/control/ledger/persist"
	"valmont.example/kestrel/internal/control/ledger/roster"
	"valmont.example/kestrel/internal/control/ledger/timeline"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/site"
)

// Orders derives the nodes' orders from the other parts of the ledger.
type Orders struct {
	*persist.Txn
	Commits *commitlog.Log
	fills   *timeline.Fills
	members *roster.Members
	answers *Answers
	history *History
	Menus   *Menus

	Beats     heartbeats
	told      model.Revocations // the latest that a node has reported
	unlisted  map[string]int64  // the users whom only nodes' lists have, with the latest such list, until the ledger is current
	current   *model.Orders
	outdated  bool   // the list of stores has changed since current was made
	changedIn uint64 // the commit in which this leader last changed the orders
	withheld  uint64 // the value of withholdsFrom when the orders were made
}

func NewOrders(
	tx *persist.Txn, commits *commitlog.Log, fills *timeline.Fills, members *roster.Members, answers *Answers, history *History,
	menus *Menus,
) *Orders {
	return &Orders{Txn: tx, Commits: commits, fills: fills, members: members, answers: answers, history: history, Menus: menus}
}

// Orders returns the current orders for the nodes.
func (od *Orders) Orders() *model.Orders {
	od.CatchUp()
	return od.current
}

// StoresChanged has the orders revised before the next commit. Hundreds of disks come and go together with their rack,
// and a revision takes milliseconds on a large site.
func (od *Orders) StoresChanged() {
	od.outdated = true
	od.SaveHead()
}

func (od *Orders) CatchUp() {
	if od.outdated {
		od.Revise()
	}
}

// OrdersFor returns the orders to send to a node that has seen the given version, or nil if there is nothing to send.
func (od *Orders) OrdersFor(seen uint64) *model.Orders {
	if od.current.Version == seen || !od.MayOrder() {
		return nil
	}
	return od.current
}

// MayOrder reports whether the orders may be sent to the nodes. Normally they must be safe first, so that a recovery
// cannot forget what nodes have obeyed. If the mirrors are stalled they are sent anyway, so that the beam can still be
// stopped, but without any menu or mask that is not safe. Orders that start a fill always wait, since there is then no
// beam to stop.
func (od *Orders) MayOrder() bool {
	cm := od.Commits
	announced, fill := cm.UnsafeIn(0)
	return cm.Stale == "" && (announced == 0 || fill == commitlog.NoRun) && od.withheld == od.firstUnconfirmed().Seq &&
		(cm.Established() && od.changedIn <= cm.Safe().Seq || cm.Stalled(od.Now))
}

// Reissue gives the orders a new version, because nodes may hold a higher one from a ledger that was lost.
func (od *Orders) Reissue() {
	od.Head.OrdersSum = 0
	od.Revise()
}

// supersede makes the orders' version higher than one that a readout holds, since nodes ignore lower versions. A
// recovered ledger can be behind, if control's clock has been set back since the lost ledger gave its last orders.
func (od *Orders) supersede(held uint64) {
	if held > od.Head.OrdersVersion {
		od.Head.OrdersVersion = held
		od.Reissue()
	}
}

// Revise rebuilds the orders. Their version rises whenever their content changes, as when a new leader has another site
// file. The version also follows the clock, so a ledger restored from a backup does not reuse one.
func (od *Orders) Revise() {
	od.withheld, od.outdated = od.withholdsFrom(), false
	orders := &model.Orders{
		Protocol:     nodeapi.Protocol,
		Menu:         od.Head.Menu,
		Masked:       od.Head.Masked,
		AutoMasked:   od.Head.AutoMask.Masked,
		Hosts:        od.hosts(),
		Succession:   od.members.Succession(),
		ReadoutAddrs: od.readoutAddrs(),
		Moved:        od.members.OnSpares(),
		Revocations:  od.Head.Revocations,
		Absent:       od.members.Indexes(site.Readout, false),
		Retired:      od.members.Indexes(site.Farm, false),
	}
	orders.Late, orders.Lost = od.late()
	od.members.OrderDrains(orders)
	if od.Commits.Current() || !od.Commits.New {
		orders.Ledger = od.Head.ID
	}
	if f := od.fills.Newest(); f != nil {
		orders.Fill = new(f.Fill)
	}
	for _, f := range od.fills.Open() {
		orders.Open = append(orders.Open, model.OpenFill{Fill: f.Fill, Schedule: od.scheduleToOrder(f), StopAt: f.BoardsStopAt})
	}
	for _, m := range od.members.Readouts() {
		if left := m.Place.Left; left.Fill != 0 && (!orders.Finished(left.Fill) || len(orders.LateBacklogs(left.Fill)) > 0) {
			orders.LeftBacklogs = append(orders.LeftBacklogs, left)
		}
	}
	for _, st := range od.members.Stores {
		if st.Standing != model.Absent {
			orders.AllStores = append(orders.AllStores, st.Node)
		}
		if st.Standing == model.Present && !st.Emptied && !st.MayBringLostRuns() && st.Refusal == nil && !od.members.Unused(st) && !st.LeftOut() {
			orders.Stores = append(orders.Stores, st.Node)
		}
	}
	if sum := crc64.Checksum(persist.MustJSON(orders), persist.SumTable); sum != od.Head.OrdersSum {
		od.Head.OrdersSum, od.changedIn = sum, od.Commits.Next()
		od.Head.OrdersVersion = nextOrdersVersion(od.Head.OrdersVersion, sum, od.Now)
		od.SaveHead()
	}
	orders.Version, orders.Menus = od.Head.OrdersVersion, map[string]model.MenuText{}
	var budget model.MenuBudget
	for _, version := range orders.NamedMenus() {
		text := od.Menus.textOf(version)
		if !budget.Admits(text) {
			break
		}
		orders.Menus[version] = model.MenuText{Text: text}
	}
	od.current = orders
}

// readoutAddrs lists the readouts' addresses in this leader's site file, by index.
func (od *Orders) readoutAddrs() (addrs []string) {
	for _, m := range od.members.Readouts() {
		addrs = append(addrs, m.Node.DataAddr())
	}
	return addrs
}

// MayBeHeld reports whether a readout that has a say has yet to tell that it has done with an ended fill.
func (od *Orders) MayBeHeld(f *timeline.Fill) bool {
	return od.mayHold(od.members.Suppliers(od.Head.Masked), f)
}

// DoneWith reports whether every readout has told that, so that none can release any more of the fill.
func (od *Orders) DoneWith(f *timeline.Fill) bool {
	return !od.mayHold(slices.Concat(od.members.Indexes(site.Readout, true), od.members.Indexes(site.Readout, false)), f)
}

func (od *Orders) mayHold(readouts []int, f *timeline.Fill) bool {
	return od.onlyFormerHoldersHave(f) || slices.ContainsFunc(readouts, func(i int) bool {
		return od.Beats.FillsEnded[i] < f.Number || slices.Contains(od.Beats.leftovers[i], f.Number) && od.Beats.awaited[i] != f.Number
	})
}

// ReviseForStop is revise for a stop, which goes out before it is mirrored. If a recovery then forgets the stop, the
// dispatcher still reports the fill's end.
func (od *Orders) ReviseForStop() {
	od.ReviewWithheld()
	mustBeSafe := od.changedIn
	od.Revise()
	od.changedIn = mustBeSafe
}

// MayBeRefed reports whether a readout that has a say may still hold an ended fill, if only for its feeders.
func (od *Orders) MayBeRefed(f *timeline.Fill) bool {
	return slices.ContainsFunc(od.members.Suppliers(od.Head.Masked), func(i int) bool {
		return od.Beats.FillsEnded[i] < f.Number || slices.Contains(od.Beats.leftovers[i], f.Number)
	})
}
