package filer

import (
	"fmt"
	"maps"
	"slices"

	"valmont.example/kestrel/internal/control/ledger/catalog"
	"valmont.example/kestrel/internal/control/ledger/persist"
	"valmont.example/kestrel/internal/control/ledger/timeline"
	"valmont.example/kestrel/internal/control/ledger/tracker"
	"valmont.example/kestrel/internal/control/pagefile"
	"valmont.example/kestrel/internal/format/segment"
)

// A segment's file does not say which of its IDs it has won. Only its record does. So a store's list for a page has the
// records too, and each record lies on the same disks as its segment. When a page's file is written off, the ledger
// *recalls* the lists, and gives ordinary records to the segments in them. A page never changes, so a list of any age is exact.
//
// The page ends once all its segments have been taken out. Until then it stays on record as destroyed, for the others.

// followRecall begins a page's recall when its file is written off, and ends it if the file returns.
func (pa *Paging) followRecall(p *timeline.Page, gone bool) {
	if !gone {
		p.Recall = nil
	} else if p.Recall == nil {
		p.Recall = &timeline.PageRecall{Began: pa.Now, Answered: map[*tracker.Store]uint64{}, Found: map[segment.ID]*timeline.PagedSeg{}}
		if p.Content != nil { // the stores may not have been sent their lists yet
			maps.Copy(p.Recall.Found, p.Content.ByID)
		}
	}
}

// awaitsRecall reports whether a page's blocks are to stay open for the answers of its live holders. The wait is
// limited, and a late answer opens the blocks again.
func (pa *Paging) awaitsRecall(p *timeline.Page) bool {
	r := p.Recall
	return r != nil && len(r.Found) < p.Segments && pa.Now.Sub(r.Began) < tracker.SilentAfter &&
		slices.ContainsFunc(pa.pages.HoldersOf(p), func(st *tracker.Store) bool { return st.Live && r.Answered[st] != st.Inventory })
}

// restoreRecalled gives ordinary records to the segments that have been recalled.
func (pa *Paging) restoreRecalled() {
	if len(pa.segments.Gone) == 0 {
		return
	}
	for _, p := range slices.Clone(pa.pages.List) {
		if !p.Destroyed {
			continue
		}
		if pa.guessRecords(p); len(p.Recall.Found) == 0 || len(pa.Dirty) >= timeline.FilingPause/2 {
			continue
		}
		due := slices.DeleteFunc(slices.SortedFunc(maps.Keys(p.Recall.Found), segment.ID.Compare), pa.HasSecondRecord)
		if len(due) == p.Segments || len(due) > 0 {
			pa.takeOut(p, due)
		}
	}
}

// takeOut gives some recalled segments of a destroyed page their records, and ends the page if it has no others.
func (pa *Paging) takeOut(p *timeline.Page, due []segment.ID) {
	pa.pages.History.Record("ledger", "data returned", fmt.Sprintf("the stores had the records of %d of the %d segments in %v", len(due), p.Segments, p.File))
	for _, id := range due {
		paged := p.Recall.Found[id]
		delete(p.Recall.Found, id)
		listed := paged.Copies
		if paged.Order == 0 { // it was guessed, so its copies need not be those that the page lists
			paged.Order, listed = pa.Next(), nil
		}
		if p.Prints != nil && len(paged.Lost) == 0 {
			p.Prints.Remove(pagefile.Winner{Name: id.Name, WonSum: paged.WonSum})
		}
		pa.restore(p, paged)
		for _, held := range listed {
			p.Holders.Remove(held.Index())
		}
		p.Segments, p.TakenOut = p.Segments-1, append(p.TakenOut, id.Name)
	}
	slices.Sort(p.TakenOut)
	p.Content, pa.pages.Read = nil, slices.DeleteFunc(pa.pages.Read, func(other *timeline.Page) bool { return other == p })
	for _, st := range pa.pages.HoldersOf(p) {
		if st.Begun {
			pa.members.AskInventory(st) // the records name the copies that there were when the page was written
		}
	}
	if p.Segments > 0 {
		pa.Dirty[persist.NumberedKey(catalog.PagePrefix, p.File.Name)] = &p.Summary
		return
	}
	pa.endDestroyed(p)
}

// endDestroyed forgets a destroyed page that no block needs any more.
func (pa *Paging) endDestroyed(p *timeline.Page) {
	pa.pages.Volumes.Fetches = slices.DeleteFunc(pa.pages.Volumes.Fetches, func(f *timeline.Fetch) bool { return f == p.Fetch })
	pa.pages.Remove(p)
	pa.pages.Recalled = append(pa.pages.Recalled, catalog.RecalledPage{Name: p.File.Name, Commit: pa.commits.Next()})
}
