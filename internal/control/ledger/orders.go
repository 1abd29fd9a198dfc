package ledger

import (
	"hash/crc64"

	"valmont.example/kestrel/internal/proto/api"
	"valmont.example/kestrel/internal/site"
)

// orders derives what the nodes are to follow from the other parts.
type orders struct {
	*txn
	commits *commits
	runs    *runs
	members *members
	answers *answers
	history *history
	menus   *menus

	current   *api.Orders
	changedIn uint64 // the commit in which this leader last changed them
}

// Orders is what the nodes are to follow now.
func (od *orders) Orders() *api.Orders { return od.current }

// OrdersFor is what to send a node that has seen a version, or nil.
func (od *orders) OrdersFor(seen uint64) *api.Orders {
	if od.current.Version == seen || !od.MayOrder() {
		return nil
	}
	return od.current
}

// MayOrder reports whether Orders may be given to the nodes: once they are safe, so that no recovery can
// forget what nodes have obeyed. If the mirrors have stalled they are given anyway, so that the beam can
// still be stopped, unless they have an announcement.
func (od *orders) MayOrder() bool {
	cm := od.commits
	announced, _ := cm.unsafe(0)
	return cm.Stale == "" && announced == 0 && (cm.established() && od.changedIn <= cm.safe().Seq || cm.stalled(od.now))
}

// reissue gives the orders a new version. Nodes may have had later ones from a ledger that is lost.
func (od *orders) reissue() {
	od.head.OrdersSum = 0
	od.revise()
}

// revise rebuilds the orders. Their version goes by their content, so it also rises when a new leader
// has another site file. It follows the clock, so that a ledger that was restored does not use a version twice.
func (od *orders) revise() {
	orders := &api.Orders{
		Menu:       od.head.Menu,
		Masked:     od.head.Masked,
		Succession: od.members.succession(),
		Moved:      od.head.Moved,
		Revoked:    od.head.Revoked,
		Absent:     od.members.indexes(site.Readout, false),
		Retired:    od.members.indexes(site.Farm, false),
	}
	if r := od.runs.newest(); r != nil {
		orders.Run = new(r.Run)
	}
	for _, r := range od.runs.open() {
		orders.Open = append(orders.Open, api.OpenRun{Run: r.Run, Schedule: r.schedule(), BlocksAtStop: r.BlocksAtStop})
	}
	for _, st := range od.members.stores {
		if st.Standing != api.Absent {
			orders.AllStores = append(orders.AllStores, st.Node)
		}
		if st.Standing == api.Present {
			orders.Stores = append(orders.Stores, st.Node)
		}
	}
	if sum := crc64.Checksum(mustJSON(orders), sumTable); sum != od.head.OrdersSum {
		od.head.OrdersSum, od.changedIn = sum, od.commits.nextCommit()
		od.head.OrdersVersion = max(od.head.OrdersVersion+1, uint64(max(od.now.UnixMicro(), 0)))
		od.saveHead()
	}
	orders.Version, orders.Menus = od.head.OrdersVersion, map[string]api.MenuText{}
	od.attachMenu(orders, orders.Menu)
	for _, r := range orders.Open {
		for _, change := range r.Menus {
			od.attachMenu(orders, change.Menu)
		}
	}
	od.current = orders
}

func (od *orders) attachMenu(orders *api.Orders, version string) {
	if menu := od.menus.get(version); len(menu.Streams) > 0 {
		orders.Menus[version] = api.MenuText{Text: menu.Text, Levels: menu.Levels}
	} else if version != "" {
		orders.Menus[version] = api.MenuText{Text: menu.Text}
	}
}
