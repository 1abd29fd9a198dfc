package ledger

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"valmont.example/kestrel/internal/control/pagefile"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/nodeapi"
)

// A segment's file does not say which of its IDs it has won. Only its record does. So a store's list for a page has the
// records too, and each record lies on the same disks as its segment. When a page's file is written off, the ledger
// *recalls* the lists, and gives ordinary records to the segments in them. A page never changes, so a list of any age is exact.
//
// The page ends once all its segments have been taken out. Until then it stays on record as destroyed, for the others.

// pageRecall is what the stores have given back of a page whose file is written off.
type pageRecall struct {
	began    time.Time
	guessed  time.Time                // see pageguess.go
	roll     *pagefile.Prints         // nil until it has been fetched; see pagerolls.go
	answered map[*store]uint64        // the inventory in which each store has answered
	found    map[segment.ID]*pagedSeg // the records that have yet to be taken out
}

// recalledPage is a page whose lists the stores must keep until a commit is safe.
type recalledPage struct{ name, commit uint64 }

// listFor returns a store's list for a page whose content is in memory.
func (p *page) listFor(st *store) nodeapi.PageList {
	list := nodeapi.PageList{Page: p.File.Name, Segments: p.content.byStore[st.Node.Index]}
	for _, id := range list.Segments {
		paged := p.content.byID[id]
		list.Records = append(list.Records, paged.append(nil, paged.copies))
	}
	return list
}

// followRecall begins a page's recall when its file is written off, and ends it if the file returns.
func (pa *paging) followRecall(p *page, gone bool) {
	if !gone {
		p.recall = nil
	} else if p.recall == nil {
		p.recall = &pageRecall{began: pa.now, answered: map[*store]uint64{}, found: map[segment.ID]*pagedSeg{}}
		if p.content != nil { // the stores may not have been sent their lists yet
			maps.Copy(p.recall.found, p.content.byID)
		}
	}
}

// awaitsRecall reports whether a page's blocks are to stay open for the answers of its live holders. A store that runs
// an older program never answers. A late answer opens the blocks again.
func (pa *paging) awaitsRecall(p *page) bool {
	r := p.recall
	return r != nil && len(r.found) < p.Segments && pa.now.Sub(r.began) < SilentAfter &&
		slices.ContainsFunc(pa.pages.holdersOf(p), func(st *store) bool { return st.live && r.answered[st] != st.inventory })
}

// toRecall returns nodeapi.PageOrders.Recall for a store.
func (pg *pages) toRecall(st *store) (names []uint64) {
	for s := range pg.segments.gone {
		p := pg.byName[s.id.Name]
		if s.id.Kind == segment.Page && p != nil && (!st.inventoried || p.recall == nil || p.recall.answered[st] != st.inventory) {
			names = append(names, s.id.Name)
		}
	}
	pg.recalled = slices.DeleteFunc(pg.recalled, func(r recalledPage) bool { return r.commit <= pg.commits.Safe().Seq })
	for _, r := range pg.recalled {
		if !st.inventoried {
			names = append(names, r.name)
		}
	}
	slices.Sort(names)
	return names
}

// takeRecords takes the records that a store gives back, and notes the lists for which it has none.
func (pg *pages) takeRecords(st *store, report nodeapi.PageReport) {
	for _, name := range report.WithoutRecords {
		if p := pg.byName[name]; p != nil && !p.destroyed && p.Holders.Find(st.Node.Index).Copies > 0 {
			p.checkBy(st).toList = true
		}
	}
	for _, list := range report.Recalled {
		p := pg.byName[list.Page]
		if p == nil || p.recall == nil || len(list.Records) != len(list.Segments) {
			continue
		}
		p.recall.answered[st] = st.inventory
		p.recallRecords(list.Segments, list.Records)
	}
}

// recallRecords adds the records of some segments to a page's recall.
func (p *page) recallRecords(segments []segment.ID, records [][]byte) {
	for i, id := range segments {
		paged := &pagedSeg{id: id}
		copies, err := paged.decode(records[i], nil)
		if paged.copies = copies; err == nil && p.mayHave(paged) {
			p.recall.found[id] = paged
		}
	}
}

// mayHave reports whether a record agrees with the page's summary, and has not been taken out.
func (p *page) mayHave(paged *pagedSeg) bool {
	_, takenOut := slices.BinarySearch(p.TakenOut, paged.id.Name)
	return !takenOut && len(paged.Blocks) > 0 &&
		!slices.ContainsFunc(paged.Blocks, func(k blockKey) bool { return !p.blocks[k.fill()].Has(k.block()) }) &&
		!slices.ContainsFunc(paged.copies, func(c storedCopy) bool { return p.Holders.Find(c.index()).Copies == 0 })
}

// restoreRecalled gives ordinary records to the segments that have been recalled.
func (pa *paging) restoreRecalled() {
	if len(pa.segments.gone) == 0 {
		return
	}
	for _, p := range slices.Clone(pa.pages.list) {
		if !p.destroyed {
			continue
		}
		if pa.guessRecords(p); len(p.recall.found) == 0 || len(pa.dirty) >= filingPause/2 {
			continue
		}
		due := slices.DeleteFunc(slices.SortedFunc(maps.Keys(p.recall.found), segment.ID.Compare), pa.hasSecondRecord)
		if len(due) == p.Segments || len(due) > 0 {
			pa.takeOut(p, due)
		}
	}
}

// takeOut gives some recalled segments of a destroyed page their records, and ends the page if it has no others.
func (pa *paging) takeOut(p *page, due []segment.ID) {
	pa.pages.history.record("ledger", "data returned", fmt.Sprintf("the stores had the records of %d of the %d segments in %v", len(due), p.Segments, p.File))
	for _, id := range due {
		paged := p.recall.found[id]
		delete(p.recall.found, id)
		listed := paged.copies
		if paged.Order == 0 { // it was guessed, so its copies need not be those that the page lists
			paged.Order, listed = pa.next(), nil
		}
		if p.Prints != nil && len(paged.Lost) == 0 {
			p.Prints.Remove(pagefile.Winner{Name: id.Name, WonSum: paged.WonSum})
		}
		pa.restore(p, paged)
		for _, held := range listed {
			p.Holders.Remove(held.index())
		}
		p.Segments, p.TakenOut = p.Segments-1, append(p.TakenOut, id.Name)
	}
	slices.Sort(p.TakenOut)
	p.content, pa.pages.read = nil, slices.DeleteFunc(pa.pages.read, func(other *page) bool { return other == p })
	for _, st := range pa.pages.holdersOf(p) {
		if st.begun {
			pa.members.askInventory(st) // the records name the copies that there were when the page was written
		}
	}
	if p.Segments > 0 {
		pa.dirty[numberedKey(pagePrefix, p.File.Name)] = &p.Summary
		return
	}
	pa.endDestroyed(p)
}

// endDestroyed forgets a destroyed page that no block needs any more.
func (pa *paging) endDestroyed(p *page) {
	pa.pages.volumes.fetches = slices.DeleteFunc(pa.pages.volumes.fetches, func(f *fetch) bool { return f == p.fetch })
	pa.pages.remove(p)
	pa.pages.recalled = append(pa.pages.recalled, recalledPage{p.File.Name, pa.commits.Next()})
}
