package dispatch

// Builders keep their attempts when a dispatcher goes, and hand them over to its successor (journal/the-handover.md).

import (
	"cmp"
	"math"
	"time"

	"valmont.example/kestrel/internal/dispatch/planner"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/wire"
)

// Adopt takes over an open attempt. Its IDs are not given out again, unless it fails like any other attempt might.
func (d *Dispatcher) Adopt(now time.Duration, b *Builder, k wire.Kept) {
	a := d.register(now, b, k)
	d.beam.date(k.Range.First, now-k.Age)
	d.planner.Inherit(now, k, false)
	unmarked := a.slice.Clip(ids.Range{First: d.beam.head(), End: math.MaxUint64})
	free := d.fresh.Within(a.slice).Len() + d.again.Within(a.slice).Len() + d.keptAhead.Missing(unmarked).Minus(d.released).Len()
	if free == 0 || free < d.released.Missing(a.slice).Len() { // another attempt has some of it, so this one is a copy
		return
	}
	a.takenBack = false
	d.planner.Count(&a.plan, 1)
	d.dequeue(a.slice)
	d.keptAhead.Add(unmarked)
}

// Disown cancels an open attempt that this dispatcher would not have given. If it becomes durable all the same, its IDs
// are still built again, so that the better result can win.
func (d *Dispatcher) Disown(now time.Duration, b *Builder, k wire.Kept, orders []Order) []Order {
	a := d.register(now, b, k)
	a.disowned = true
	return append(orders, d.cancel(a))
}

// AdoptDurable takes a builder's recent result. Until the builder has one for this dispatcher, that shows its pace.
func (d *Dispatcher) AdoptDurable(now time.Duration, b *Builder, k wire.Kept) {
	d.beam.date(k.Range.First, now-k.Age)
	d.copies.newest = max(d.copies.newest, now-k.Age)
	d.planner.Inherit(now, k, true)
	d.Release(now, ids.Set{k.Range})
	if usual := d.planner.Inherited(); usual > 0 && d.planner.Typical() == 0 {
		pace := float64(k.Took) / float64(max(usual, d.timing.Patience/4))
		b.pace = (cmp.Or(b.pace, pace) + pace) / 2
		d.builders.setWeight(b, max(1, int(b.pace+0.5)), now+unsureRest)
	}
}

// RecallKept cancels the adopted attempts that are no longer wanted.
func (d *Dispatcher) RecallKept(unwanted func(*wire.Kept) bool, orders []Order) []Order {
	for _, a := range d.order {
		if a.kept != nil && !a.ended && !a.cancelled && unwanted(a.kept) {
			orders = append(orders, d.cancel(a))
		}
	}
	return orders
}

// register records a kept attempt as one on which no ID depends. From then on its events are not reported as lost.
func (d *Dispatcher) register(now time.Duration, b *Builder, k wire.Kept) *attempt {
	a := &attempt{builder: b, kept: &k, slice: k.Range, plan: planner.Kept(k.Range.Len()), takenBack: true, collided: now - k.Age, given: now - k.Took, advanced: now}
	d.open(now, a, k.Assign)
	if b.kept == nil {
		b.kept = map[uint64]*attempt{}
	}
	b.kept[k.Attempt] = a
	d.builders.reorder(b)
	return a
}

// attemptOf returns the open attempt that a builder calls by a number, or nil.
func (d *Dispatcher) attemptOf(b *Builder, number uint64) *attempt {
	if a := d.attempts[number]; a != nil && a.builder == b {
		return a
	}
	return b.kept[number]
}

// waitsPastTheMarks reports whether an attempt stands still at IDs that this dispatcher does not know. An earlier one may
// have had them from readouts that have since been lost, and then no result would ever end the attempt.
func (d *Dispatcher) waitsPastTheMarks(now time.Duration, a *attempt) bool {
	return a.slice.End > d.beam.head() && now-a.advanced > d.timing.Patience
}
