package sim

import (
	"slices"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/wire"
)

// This file finds the changes of menu or mask that really came late, since only those may flip back under a successor.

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
}

// watchChange is called when a leader has recorded a change, with the beam time at which that is to begin.
func (c *checker) watchChange(fill *model.OpenFill, kind changeKind, number int, begins time.Duration) {
	change, fillNumber := &orderedChange{kind: kind, number: number, due: fill.Start.Add(begins - mostSkew)}, fill.Number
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
		}
	}
}

// latenessExplains reports whether menus and masks each changed no more often than was ordered, or had a late change.
func (c *checker) latenessExplains(fill ids.Fill, spells []stamp) bool {
	var spare [2]int
	var late [2]bool
	for _, change := range c.changes[fill] {
		spare[change.kind]++
		late[change.kind] = late[change.kind] || change.late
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
