package dispatch

import (
	"slices"

	"valmont.example/kestrel/internal/dispatch/planner"
)

// recallOutdated cancels the attempts of an earlier step of the ladder, if they would outlast the readouts' memory. Their
// builders take back the grants that they have sent, and their slices are given out again at the present step.
func (d *Dispatcher) recallOutdated(orders []Order) []Order {
	if !d.planner.MayRecall() {
		return orders
	}
	outdated := slices.DeleteFunc(slices.Clone(d.order), func(a *attempt) bool { return a.ended || a.cancelled || !d.planner.Outdated(&a.plan) })
	var events uint64
	for _, a := range outdated {
		events += a.slice.Len()
	}
	if !d.planner.Outlast(float64(events)) {
		return orders
	}
	for _, a := range outdated {
		orders = append(orders, d.cancel(a))
		a.plan = planner.Slice{Events: a.plan.Events} // so that its end counts as no result
	}
	return orders
}
