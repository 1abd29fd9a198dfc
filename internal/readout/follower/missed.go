package follower

// Once a readout has saved the orders with a change, its journal no longer shows that the change came late. So it saves with
// them what it would tell a new dispatcher. No answer waits for that write, and a change that comes in time causes none.

import (
	"math"
	"slices"

	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/wire"
)

// newTenure stands for a dispatcher that has never asked.
const newTenure = math.MaxUint64

// find returns a list's entry for the same change as m.
func find(list []wire.Missed, m wire.Missed) (_ wire.Missed, found bool) {
	if at := slices.IndexFunc(list, m.SameChange); at >= 0 {
		return list[at], true
	}
	return wire.Missed{}, false
}

// without returns a copy of a list that has no entry for the same change as m.
func without(list []wire.Missed, m wire.Missed) []wire.Missed {
	return slices.DeleteFunc(slices.Clone(list), m.SameChange)
}

// keepMissed brings a fill's Missed up to date, once a dispatcher has asked this process about the fill.
func (f *Follower) keepMissed(open *model.OpenFill) {
	told, fill := f.told[wire.FillIDOf(&open.Fill)], f.state.fill(open.Number)
	if told == nil || fill == nil {
		return
	}
	asked := *told // only a real dispatcher's question may leave a trace
	if missed := asked.missedByOthers(open, newTenure, fill.Places.Begun); !slices.Equal(fill.Missed, missed) {
		f.edit(open.Number, func(fill *Fill) { fill.Missed = missed })
	}
}

// keepPlaces records a dispatcher's word on the late changes. The furthest word counts, since its dispatcher has gone past the
// others' places without the change. So a dispatcher that was cut off learns from its own announcement that it comes too late.
func (f *Follower) keepPlaces(about *wire.FillCall) {
	p := f.state.fill(about.Number).Places
	keep := func(next wire.Places) {
		p = next
		f.edit(about.Number, func(fill *Fill) { fill.Places = next })
	}
	for _, m := range about.Begun {
		held, _ := find(p.Held, m)
		m.Until = max(m.Until, held.Until) // slices may have the change, so a successor must not guess at a later place
		if begun, has := find(p.Begun, m); !has || m.Until > begun.Until {
			keep(wire.Places{Begun: append(without(p.Begun, m), m), Held: without(p.Held, m)})
		}
	}
	for _, m := range about.Held {
		begun, _ := find(p.Begun, m)
		if held, _ := find(p.Held, m); m.Until > max(begun.Until, held.Until) {
			keep(wire.Places{Begun: without(p.Begun, m), Held: append(without(p.Held, m), m)})
		}
	}
}

// covers reports whether there are places, and a process that had only the saved ones would know enough of them. It would
// work out for itself how far a change was held back.
func covers(saved, places wire.Places) bool {
	return len(places.Begun)+len(places.Held) > 0 &&
		!slices.ContainsFunc(places.Begun, func(m wire.Missed) bool { return !slices.Contains(saved.Begun, m) }) &&
		!slices.ContainsFunc(places.Held, func(m wire.Missed) bool { return !slices.ContainsFunc(saved.Held, m.SameChange) })
}
