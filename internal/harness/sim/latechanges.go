package sim

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/wire"
)

// This file finds the changes of menu or mask that may flip back. Those came late, and no readout told a successor their place.

// toldWithin is how soon a readout must repeat a change's place to a dispatcher. One that is slower may count as silent.
const toldWithin = readoutBuffer / 4

type changeKind int

const (
	menuChange changeKind = iota
	maskChange
)

type orderedChange struct {
	kind   changeKind
	number int // among the fill's changes of its kind, from 1
	due    time.Time
	// late means that a readout lacked it when it was due, or a dispatcher did then or later.
	late bool
	// placedBy is the tenure of the first dispatcher that has said where it begins, or that it is held back.
	placedBy uint64
	// place is the furthest that any dispatcher has said. A readout that repeats less has not saved that.
	place uint64
	// others has the dispatchers that have called since, by tenure.
	others map[uint64]*successor
}

// successor is what a dispatcher has learnt of a change that another has placed.
type successor struct {
	since   time.Duration // its first call about that
	told    bool          // a readout has repeated a place to it in time
	ownWord bool          // it has given a place itself, so the readouts may be repeating that
}

// in returns the change's position among some places, or 0.
func (o *orderedChange) in(p wire.Places) uint64 {
	all := slices.Concat(p.Begun, p.Held)
	if at := slices.IndexFunc(all, wire.Missed{Menu: o.kind == menuChange, Change: o.number}.SameChange); at >= 0 {
		return all[at].Until
	}
	return 0
}

// mayFlip reports whether the change came late, and some dispatcher was not told where another had placed it.
func (o *orderedChange) mayFlip() bool {
	return o.late && slices.ContainsFunc(slices.Collect(maps.Values(o.others)), func(s *successor) bool { return !s.told })
}

// watchChange is called when a leader has recorded a change, with the beam time at which that is to begin.
func (c *checker) watchChange(fill *model.OpenFill, kind changeKind, number int, begins time.Duration) {
	change, fillNumber := &orderedChange{kind: kind, number: number, due: fill.Start.Add(begins - mostSkew), others: map[uint64]*successor{}}, fill.Number
	c.changes[fillNumber] = append(c.changes[fillNumber], change)
	lacks := func(m *machine) bool {
		return m.running == nil || !slices.ContainsFunc(m.running.readout.state.Load().Orders.Open, func(f model.OpenFill) bool {
			return f.Number == fillNumber && change.among(f.MenuChanges(), len(f.Masks))
		})
	}
	c.w.after(max(change.due.Sub(epoch.Add(c.w.now)), 0), func() { change.late = change.late || slices.ContainsFunc(c.w.readouts, lacks) })
}

// among reports whether a node has the change, given how many of each kind it has.
func (o *orderedChange) among(menus, masks int) bool {
	return o.kind == menuChange && o.number <= menus || o.kind == maskChange && o.number <= masks
}

// called takes each call that a dispatcher makes to a readout.
func (c *checker) called(call *wire.Call) {
	for i := range call.Fills {
		about := &call.Fills[i]
		for _, change := range c.changes[about.Number] {
			change.late = change.late || !change.among(about.KnownMenus, about.KnownMasks) && epoch.Add(c.w.now).After(change.due)
			says := change.in(about.Places) > 0
			change.place = max(change.place, change.in(about.Places))
			if says && change.placedBy == 0 {
				change.placedBy = about.Tenure
			} else if change.placedBy != 0 && change.placedBy != about.Tenure {
				s := cmp.Or(change.others[about.Tenure], &successor{since: c.w.now})
				change.others[about.Tenure], s.ownWord = s, s.ownWord || says
			}
		}
	}
}

// answered takes each answer that a dispatcher gets to a call.
func (c *checker) answered(call *wire.Call, status *wire.Status) {
	for i := range status.Fills {
		own := &status.Fills[i]
		at := slices.IndexFunc(call.Fills, func(about wire.FillCall) bool { return about.FillID == own.FillID })
		for _, change := range c.changes[own.Number] {
			if s := change.others[call.Fills[at].Tenure]; s != nil && !s.ownWord && c.w.now-s.since < toldWithin && change.in(own.Places) >= change.place {
				s.told = true
			}
		}
	}
}

// latenessExplains reports whether menus and masks each changed no more often than was ordered, or had a change that may flip.
func (c *checker) latenessExplains(fill ids.Fill, spells []stamp) bool {
	var spare [2]int
	var late [2]bool
	for _, change := range c.changes[fill] {
		spare[change.kind]++
		late[change.kind] = late[change.kind] || change.mayFlip()
	}
	for i := 1; i < len(spells); i++ {
		if spells[i].menu != spells[i-1].menu {
			spare[menuChange]--
		}
		if spells[i].masked != spells[i-1].masked {
			spare[maskChange]--
		}
	}
	return (spare[menuChange] >= 0 || late[menuChange]) && (spare[maskChange] >= 0 || late[maskChange])
}
