package dispatch

import (
	"slices"
	"time"

	"valmont.example/kestrel/internal/dispatch/planner"
	"valmont.example/kestrel/internal/proto/wire"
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

// recallFromSlowReadouts cancels the attempts that wait for all of a slow machine's fragments, if the present step spares
// that machine and its queue would outlast the memory.
func (d *Dispatcher) recallFromSlowReadouts(now time.Duration, orders []Order) []Order {
	if !x("R") {
		return orders
	}
	for _, slow := range d.planner.Spared() {
		var owing []*attempt
		var events float64
		oldest := now
		for _, a := range d.order {
			if !a.ended && !a.cancelled && a.seen.Stage == wire.Fetching && slow.Owes(&a.plan) {
				owing, events, oldest = append(owing, a), events+float64(a.slice.Len()), min(oldest, a.collided)
			}
		}
		if d.planner.OwesTooMuch(slow, events, now-oldest) {
			for _, a := range owing {
				orders = append(orders, d.cancel(a))
				a.plan = planner.Slice{Events: a.plan.Events}
			}
		}
	}
	return orders
}
