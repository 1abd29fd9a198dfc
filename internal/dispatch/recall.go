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
	return d.recall(outdated, orders)
}

// recallFromSparedMachines does the same to the attempts that wait for all the fragments of a slow machine which the present step spares.
func (d *Dispatcher) recallFromSparedMachines(now time.Duration, orders []Order) []Order {
	for _, slow := range d.planner.SparedMachines() {
		var waiting []*attempt
		events, oldest := 0.0, now
		for _, a := range d.order {
			if !a.ended && !a.cancelled && a.seen.Stage == wire.Fetching && slow.Owes(&a.plan) {
				waiting, events, oldest = append(waiting, a), events+float64(a.slice.Len()), min(oldest, a.collided)
			}
		}
		if d.planner.OwesTooMuch(slow, events, now-oldest) {
			orders = d.recall(waiting, orders)
		}
	}
	return orders
}

func (d *Dispatcher) recall(attempts []*attempt, orders []Order) []Order {
	for _, a := range attempts {
		orders = append(orders, d.cancel(a))
		a.plan = planner.Slice{Events: a.plan.Events} // so that its end counts as no result
	}
	return orders
}
