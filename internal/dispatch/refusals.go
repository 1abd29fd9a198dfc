package dispatch

import (
	"slices"

	"valmont.example/kestrel/internal/format/ids"
)

// This file keeps slices from the builders that cannot run their menus. A slice never gets another menu for that
// reason: if no builder can run its own, it waits like any other for which the farm is down.

// menuRanges is the IDs that each menu is for. It is kept up only while some builder refuses a menu.
type menuRanges struct {
	of     map[string]ids.Set
	until  uint64 // the IDs from here on have not been looked at
	latest string // the menu of the last that were
}

// Refuse takes a builder's word on the menus that it cannot run.
func (d *Dispatcher) Refuse(b *Builder, menus []string) {
	b.refused, b.behindBeam = menus, b.behindBeam && len(menus) > 0
}

// queuesFor is the part of the queues that a builder can build.
func (d *Dispatcher) queuesFor(b *Builder) (again, fresh ids.Set) {
	again, fresh = d.again, d.fresh
	if len(b.refused) == 0 {
		return again, fresh
	}
	m := &d.menuRanges
	for _, r := range d.released.Missing(d.beam.all().Clip(ids.Range{First: m.until, End: d.beam.head()})) {
		for r.First < r.End {
			block, inBlock, _ := d.beam.blockOf(r.First)
			m.latest, m.until = d.config.Stamp(block, r.First).Menu, min(r.End, inBlock.End)
			of := m.of[m.latest]
			of.Add(ids.Range{First: r.First, End: m.until})
			m.of[m.latest], r.First = of, m.until
		}
	}
	for _, menu := range b.refused {
		again, fresh = again.Minus(m.of[menu]), fresh.Minus(m.of[menu])
	}
	b.behindBeam = slices.Contains(b.refused, m.latest)
	return again, fresh
}

// setAside has a builder passed over until restore, since all that is left may be for others.
func (f *farm) setAside(b *Builder) {
	b.suspensions++
	f.aside = append(f.aside, b)
	f.reorder(b)
}

func (f *farm) restore() {
	for _, b := range f.aside {
		b.suspensions--
		f.reorder(b)
	}
	f.aside = f.aside[:0]
}
