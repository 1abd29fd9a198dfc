package roster

import (
	"slices"

	"valmont.example/kestrel/internal/control/ledger/tracker"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/site"
)

// Named returns the members with some names.
func (ms *Members) Named(names []string) (found []*tracker.NodeEntry, _ error) {
	for _, name := range names {
		m := ms.ByName[name]
		if m == nil {
			return nil, rpc.ErrNotFound.With("there is no node %q; names look like store-2, and `kestrel status` lists them", name)
		}
		found = append(found, m)
	}
	return found, nil
}

func (ms *Members) ListDrained() {
	ms.Drained = nil
	for _, m := range ms.ByName {
		if m.Drain.InForce() {
			ms.Drained = append(ms.Drained, m)
		}
	}
	slices.SortFunc(ms.Drained, func(a, b *tracker.NodeEntry) int { return byRoleAndIndex(a.Node, b.Node) })
}

// GetsWork reports whether a farm node is to be given slices and leases, and may host the dispatcher.
func (ms *Members) GetsWork(m *tracker.NodeEntry) bool {
	return m.Standing == model.Present && (!m.Drain.InForce() || ms.FarmRecalled)
}

// OrderDrains adds the drained nodes to the nodes' orders.
func (ms *Members) OrderDrains(orders *model.Orders) {
	for _, m := range ms.Drained {
		switch {
		case m.Standing != model.Present:
		case m.Store != nil:
			orders.DrainedStores = append(orders.DrainedStores, m.Node.Index)
		case m.Node.Role == site.Farm && !ms.GetsWork(m):
			orders.Retired = append(orders.Retired, m.Node.Index)
		}
	}
	slices.Sort(orders.Retired)
}
