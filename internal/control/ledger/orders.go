package ledger

import (
	"hash/crc64"

	"valmont.example/kestrel/internal/control/commitlog"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/site"
)

// orders derives the nodes' orders from the other parts of the ledger.
type orders struct {
	*txn
	commits *commitlog.Log
	fills   *fills
	members *members
	answers *answers
	history *history
	menus   *menus

	beats     heartbeats
	told      model.Revocations // the latest that a node has reported
	unlisted  map[string]int64  // the users whom only nodes' lists have, with the latest such list, until the ledger is current
	current   *model.Orders
	outdated  bool   // the list of stores has changed since current was made
	changedIn uint64 // the commit in which this leader last changed the orders
	withheld  uint64 // the value of withholdsFrom when the orders were made
}

// Orders returns the current orders for the nodes.
func (od *orders) Orders() *model.Orders {
	od.catchUp()
	return od.current
}

// storesChanged has the orders revised before the next commit. Hundreds of disks come and go together with their rack,
// and a revision takes milliseconds on a large site.
func (od *orders) storesChanged() {
	od.outdated = true
	od.saveHead()
}

func (od *orders) catchUp() {
	if od.outdated {
		od.revise()
	}
}

// OrdersFor returns the orders to send to a node that has seen the given version, or nil if there is nothing to send.
func (od *orders) OrdersFor(seen uint64) *model.Orders {
	if od.current.Version == seen || !od.MayOrder() {
		return nil
	}
	return od.current
}

// MayOrder reports whether the orders may be sent to the nodes. Normally they must be safe first, so that a recovery
// cannot forget what nodes have obeyed. If the mirrors are stalled they are sent anyway, so that the beam can still be
// stopped, but without any menu or mask that is not safe. Orders that start a fill always wait, since there is then no
// beam to stop.
func (od *orders) MayOrder() bool {
	cm := od.commits
	announced, fill := cm.UnsafeIn(0)
	return cm.Stale == "" && (announced == 0 || fill == commitlog.NoRun) && od.withheld == od.firstUnconfirmed().Seq &&
		(cm.Established() && od.changedIn <= cm.Safe().Seq || cm.Stalled(od.now))
}

// reissue gives the orders a new version, because nodes may hold a higher one from a ledger that was lost.
func (od *orders) reissue() {
	od.head.OrdersSum = 0
	od.revise()
}

// supersede makes the orders' version higher than one that a readout holds, since nodes ignore lower versions. A
// recovered ledger can be behind, if control's clock has been set back since the lost ledger gave its last orders.
func (od *orders) supersede(held uint64) {
	if held > od.head.OrdersVersion {
		od.head.OrdersVersion = held
		od.reissue()
	}
}

// revise rebuilds the orders. Their version rises whenever their content changes, as when a new leader has another site
// file. The version also follows the clock, so a ledger restored from a backup does not reuse one.
func (od *orders) revise() {
	od.withheld, od.outdated = od.withholdsFrom(), false
	orders := &model.Orders{
		Protocol:     nodeapi.Protocol,
		Menu:         od.head.Menu,
		Masked:       od.head.Masked,
		AutoMasked:   od.head.AutoMask.Masked,
		Hosts:        od.hosts(),
		Succession:   od.members.succession(),
		ReadoutAddrs: od.readoutAddrs(),
		Moved:        od.members.onSpares(),
		Revocations:  od.head.Revocations,
		Absent:       od.members.indexes(site.Readout, false),
		Retired:      od.members.indexes(site.Farm, false),
	}
	orders.Late, orders.Lost = od.late()
	od.members.orderDrains(orders)
	if od.commits.Current() || !od.commits.New {
		orders.Ledger = od.head.ID
	}
	if f := od.fills.newest(); f != nil {
		orders.Fill = new(f.Fill)
	}
	for _, f := range od.fills.open() {
		orders.Open = append(orders.Open, model.OpenFill{Fill: f.Fill, Schedule: od.scheduleToOrder(f), StopAt: f.BoardsStopAt})
	}
	for _, st := range od.members.stores {
		if st.Standing != model.Absent {
			orders.AllStores = append(orders.AllStores, st.Node)
		}
		if st.Standing == model.Present && !st.Emptied && !st.mayBringLostRuns() && st.refusal == nil && !od.members.unused(st) && !st.leftOut() {
			orders.Stores = append(orders.Stores, st.Node)
		}
	}
	if sum := crc64.Checksum(mustJSON(orders), sumTable); sum != od.head.OrdersSum {
		od.head.OrdersSum, od.changedIn = sum, od.commits.Next()
		od.head.OrdersVersion = nextOrdersVersion(od.head.OrdersVersion, sum, od.now)
		od.saveHead()
	}
	orders.Version, orders.Menus = od.head.OrdersVersion, map[string]model.MenuText{}
	var budget model.MenuBudget
	for _, version := range orders.NamedMenus() {
		text := od.menus.textOf(version)
		if !budget.Admits(text) {
			break
		}
		orders.Menus[version] = model.MenuText{Text: text}
	}
	od.current = orders
}

// readoutAddrs lists the readouts' addresses in this leader's site file, by index.
func (od *orders) readoutAddrs() (addrs []string) {
	for _, m := range od.members.readouts() {
		addrs = append(addrs, m.Node.DataAddr())
	}
	return addrs
}
