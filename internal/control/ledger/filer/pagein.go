package filer

import (
	"cmp"
	"iter"
	"slices"
	"time"

	"valmont.example/kestrel/internal/control/ledger/catalog"
	"valmont.example/kestrel/internal/control/ledger/timeline"
	"valmont.example/kestrel/internal/control/ledger/tracker"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/model"
)

// This file decides which pages are read and loaded. Stage two gets the next page shortly before it runs out of work.
// Repair gets pages one after another, and only as fast as it makes their copies, so the loss of a rack does not bring
// the whole backlog into memory.

const (
	// pagesAtOnce is how many pages are read at a time for each purpose.
	pagesAtOnce = 6
	// repairPages is how many pages' worth of segments may wait for a copy, or to be paged again, before repair gets no
	// further page.
	repairPages = 4
	// maxQueued is the length of the task queue at which stage two gets no further page, although it can do none of the
	// queued tasks.
	maxQueued = 32 * catalog.DefaultPageSegments
	// confirmPatience is how long loading waits for live stores to confirm a page.
	confirmPatience = 2 * time.Second
)

// noteDestroyed follows the pages whose files have been written off, or have returned since. A segment whose record
// cannot be recalled stays on its stores, but its blocks close without it.
func (pa *Paging) noteDestroyed() {
	for _, p := range pa.pages.List {
		file := pa.pages.FileOf(p)
		if pa.followRecall(p, file.Gone); file.Gone == p.Destroyed || pa.awaitsRecall(p) {
			continue
		}
		p.Destroyed, p.Urgent = file.Gone, !file.Gone
		if p.Destroyed {
			pa.pages.CountSegments(p, -1)
		} else {
			pa.pages.CountSegments(p, 1)
		}
		for _, st := range pa.members.Stores {
			if st.Begun && (p.Holders.Find(st.Node.Index).Copies > 0 || p.OpenCheck(st) != nil) {
				pa.members.AskInventory(st)
			}
		}
		for number := range p.Blocks {
			pa.fills.Get(number).ReviewPages()
		}
		for _, k := range file.Blocks {
			pa.tasks.ConsiderArchive(pa.fills.Get(k.Fill()), k.Block())
		}
	}
}

// noteOverdue counts in each page the holders whose copies are to be replaced now.
func (pa *Paging) noteOverdue() {
	for _, st := range pa.members.Stores {
		overdue := !st.KeepsCopies() && !st.MayBeBackSoon(pa.Now, pa.pages.Count)
		if overdue == pa.overdue[st] {
			continue
		}
		change := -1
		if pa.overdue[st] = overdue; overdue {
			change = 1
		}
		for _, p := range pa.pages.List {
			if p.Holders.Find(st.Node.Index).Copies > 0 {
				p.OverdueHolders += change
			}
		}
	}
}

// readFirst has the first few readable pages for which wanted holds brought into memory, and returns them.
func (pa *Paging) readFirst(order iter.Seq2[int, *timeline.Page], wanted func(*timeline.Page) bool) (first []*timeline.Page) {
	for _, p := range order {
		if len(first) == pagesAtOnce {
			break
		}
		if wanted(p) && pa.pages.CanRead(p) {
			pa.pages.ContentOf(p)
			first = append(first, p)
		}
	}
	return first
}

// readForChecks reads the pages that stores have questions about.
func (pa *Paging) readForChecks() {
	pa.readFirst(slices.Backward(pa.pages.List), func(p *timeline.Page) bool {
		return p.AnyCheck(func(st *tracker.Store, c *timeline.PageCheck) bool { return c.ToList && st.Live || len(c.Searches) > 0 }) &&
			(!p.NeedsRepair() || pa.repairHasRoom())
	})
	for _, p := range pa.pages.Read {
		p.Search()
	}
}

func (pa *Paging) repairHasRoom() bool {
	waiting := -pa.repairQueue.Count[tracker.Postponed] // those wait for a drained store, and not for repair
	for _, count := range pa.repairQueue.Count[tracker.Leaving:tracker.Unreachable] {
		waiting += count
	}
	return waiting < repairPages*pa.size && len(pa.queue.spare) < repairPages*max(pa.size, catalog.DefaultPageSegments)
}

// loadDue loads the pages that are needed now, and reports whether there were any. Repair begins with the newest
// pages, because stage two will soon have finished with the oldest.
func (pa *Paging) loadDue() (loaded bool) {
	list := pa.pages.List
	due := pa.readFirst(slices.All(list), func(p *timeline.Page) bool { return p.Urgent })
	if 2*pa.queue.inHand < pa.size && pa.queued() < maxQueued {
		// The pages after the first are read ahead, since stage two can finish a small page faster than the next is fetched.
		next := pa.readFirst(slices.All(pa.queue.ready), pa.mayLoad)
		// Segments that were set aside are older than those in hand, and would overtake them.
		if len(next) > 0 && (!next[0].SetAside || pa.queue.inHand == 0) {
			due = append(due, next[0])
		}
	}
	if pa.repairHasRoom() {
		due = append(due, pa.readFirst(slices.Backward(list), (*timeline.Page).NeedsRepair)...)
	}
	for _, p := range due {
		if p.Content != nil && len(pa.Dirty) < timeline.FilingPause/2 && pa.mayLoad(p) && pa.confirmed(p) {
			pa.load(p)
			loaded = true
		}
	}
	return loaded
}

// mayLoad reports false if a segment in the page is known to have a second record. That happens only if the segment has
// won other IDs while the page counted as destroyed. The page then waits until those IDs have been judged.
func (pa *Paging) mayLoad(p *timeline.Page) bool {
	return p.Content == nil || !slices.ContainsFunc(p.Content.Segments, func(paged timeline.PagedSeg) bool { return pa.HasSecondRecord(paged.ID) })
}

func (pa *Paging) HasSecondRecord(paged segment.ID) bool {
	other := pa.segments.ByID[paged]
	return other != nil && other.Offer == nil
}

// confirmed reports whether the live holders have all answered for a page, or have been waited for long enough.
func (pa *Paging) confirmed(p *timeline.Page) bool {
	p.ReadyAt = cmp.Or(p.ReadyAt, pa.Now)
	return !slices.ContainsFunc(pa.pages.HoldersOf(p), p.Unsure) || pa.Now.Sub(p.ReadyAt) > confirmPatience
}

// load gives ordinary records to the segments of a page whose content is in memory, and deletes the page.
func (pa *Paging) load(p *timeline.Page) {
	p.Search()
	for i := range p.Content.Segments {
		pa.restore(p, &p.Content.Segments[i])
	}
	for _, st := range pa.members.Stores {
		if c := p.OpenCheck(st); c != nil {
			for _, id := range c.Extra {
				if s := pa.segments.Known(st, id); s != nil && s.CopyOn(st) == nil {
					pa.segments.SetCopy(s, st, false)
				}
			}
		}
	}
	for _, st := range pa.pages.HoldersOf(p) {
		if !st.Begun {
			continue
		}
		if st.EndedPages = append(st.EndedPages, p.File.Name); p.Unsure(st) {
			pa.members.AskInventory(st) // the one so far does not show whether the store has these segments
		}
	}
	pa.pages.Remove(p)
}

// restore gives one paged segment its record, with the copies that its stores are not known to lack.
func (pa *Paging) restore(p *timeline.Page, paged *timeline.PagedSeg) {
	record := paged.Record
	// If a block has closed without the segment, it is entered as destroyed. blocks.Revive then opens that block again.
	record.Gone = pa.fills.AnyClosed(record.Blocks)
	s := tracker.NewSegment(paged.ID, record)
	if other := pa.segments.ByID[s.ID]; other != nil { // it is on offer
		pa.segments.Forget(other) // its stores repeat their offers, and so add their copies to the new record
	}
	if kept := pa.deletions.Kept[s.ID]; kept != nil { // it was offered while the page counted as destroyed
		delete(pa.deletions.Kept, s.ID)
		for _, st := range kept.Holders {
			st.AskAbout(s.ID)
		}
	}
	for _, held := range paged.Copies {
		st := pa.members.StoreAt(held.Index())
		check := p.OpenCheck(st)
		if st.Standing != model.Absent && !st.IsToDelete(s.ID) && (check == nil || !slices.Contains(check.Missing, s.ID)) {
			s.SetCopy(st, check != nil && slices.Contains(check.Damaged, s.ID))
		}
	}
	pa.segments.Admit(s)
	pa.segments.Save(s)
}
