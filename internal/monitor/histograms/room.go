package histograms

// This file keeps the histograms within their room, on disk and in memory.

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"valmont.example/kestrel/internal/format/histogram"
	"valmont.example/kestrel/internal/format/ids"
)

const (
	// KeptBytes bounds the records of all runs. The oldest are deleted first. Half may be one run's, and half the references'.
	KeptBytes = 256 << 20
	// mostForms bounds the histograms of one run, with their earlier forms.
	mostForms = 32 * histogram.MaxHistograms
	// menusInWholeRun is how many menus' worth of histograms a run has room for at site version 3.
	menusInWholeRun = 4
	// mostLoaded is how many runs stay in memory when they have nothing to save.
	mostLoaded = 16
	// loadedNumbers bounds the [numbersIn] of the pages that stay in memory when they have nothing to save, and of one answer.
	loadedNumbers = 8 * histogram.MaxCells
)

// trimWhole drops the forms that a run has had longest ago, if a record of site version 3 has no room for them.
func (r *run) trimWhole() (dropped int) {
	cells := 0
	for i, id := range r.newestFirst() {
		p := r.pages[r.forms[id].Page]
		if cells += p.histograms[id].sum.Size(); i >= menusInWholeRun*histogram.MaxHistograms || cells > menusInWholeRun*histogram.MaxCells {
			delete(p.histograms, id)
			delete(r.forms, id)
			dropped++
		}
	}
	return dropped
}

// trimPages drops the pages whose forms a run has had longest ago, if it has too many forms or bytes. It spares those that
// are being filled.
func (r *run) trimPages(room int, c *Changes) (dropped int) {
	bytes, byPage := 0, map[int][]histogram.ID{}
	for _, p := range r.pages {
		bytes += p.length
	}
	if bytes <= room && len(r.forms) <= mostForms {
		return 0
	}
	var order []int
	for _, id := range r.newestFirst() {
		at := r.forms[id].Page
		if byPage[at] = append(byPage[at], id); len(byPage[at]) == 1 {
			order = append(order, at)
		}
	}
	for _, at := range slices.Backward(order) {
		if (bytes > room || len(r.forms) > mostForms) && r.pages[at].stored {
			bytes, dropped, c.Deletes = bytes-r.pages[at].length, dropped+len(byPage[at]), append(c.Deletes, pageKey(r.number, at))
			delete(r.pages, at)
			for _, id := range byPage[at] {
				delete(r.forms, id)
			}
		}
	}
	return dropped
}

// noteReferences follows counts of a run, whether or not the histograms that name the references have any yet.
func (b *Book) noteReferences(d *declaration, by ids.Run) {
	for _, reference := range d.references {
		if _, kept := b.sizes[reference]; kept && by > b.references[reference] {
			b.references[reference], b.referencesChanged = by, true
		}
	}
}

// spared lists the runs that are being filled, and the references. If those take over half the room, only the ones that
// were named last are spared, since a site may name each run as the reference of the next.
func (b *Book) spared() map[ids.Run]bool {
	spared, bytes := map[ids.Run]bool{}, 0
	for number, r := range b.runs {
		spared[number] = !r.settled()
	}
	lastNamedFirst := func(x, y ids.Run) int {
		return cmp.Or(cmp.Compare(b.references[y], b.references[x]), cmp.Compare(y, x))
	}
	for _, number := range slices.SortedFunc(maps.Keys(b.references), lastNamedFirst) {
		spared[number] = spared[number] || bytes < b.keptBytes/2
		bytes += b.sizes[number]
	}
	return spared
}

// deleteOldest keeps the records within their bound.
func (b *Book) deleteOldest(c *Changes) {
	total, spared := 0, b.spared()
	for _, bytes := range b.sizes {
		total += bytes
	}
	for _, number := range slices.Sorted(maps.Keys(b.sizes)) {
		if total <= b.keptBytes || spared[number] {
			continue
		}
		r, err := b.load(number)
		if err != nil {
			return // the term is ending
		}
		c.Deletes, total = append(c.Deletes, runKey(number)), total-b.sizes[number]
		for at, p := range r.pages {
			if p.length > 0 {
				c.Deletes = append(c.Deletes, pageKey(number, at))
			}
		}
		b.referencesChanged = b.referencesChanged || b.references[number] != 0
		delete(b.references, number)
		delete(b.sizes, number)
		delete(b.runs, number)
	}
}

// unload frees the memory of the runs and pages that were used longest ago.
func (b *Book) unload(now time.Time) {
	var pages []*page
	for i, r := range slices.SortedFunc(maps.Values(b.runs), func(x, y *run) int { return cmp.Compare(y.used, x.used) }) {
		if r.forgetOld(now); i >= mostLoaded && r.settled() && len(r.recent) == 0 {
			delete(b.runs, r.number)
			continue
		}
		for _, p := range r.pages {
			if p.histograms != nil && p.stored && p.saving.committed() {
				pages = append(pages, p)
			}
		}
	}
	slices.SortFunc(pages, func(x, y *page) int { return cmp.Compare(y.used, x.used) })
	numbers := 0
	for _, p := range pages {
		if numbers += p.numbers; numbers > loadedNumbers {
			p.histograms, p.numbers = nil, 0
		}
	}
}
