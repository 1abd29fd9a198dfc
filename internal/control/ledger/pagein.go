package ledger

import (
	"cmp"
	"iter"
	"slices"
	"time"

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
	maxQueued = 32 * defaultPageSegments
	// confirmPatience is how long loading waits for live stores to confirm a page.
	confirmPatience = 2 * time.Second
)

// noteDestroyed follows the pages whose files have been written off, or have returned since. A segment whose record
// cannot be recalled stays on its stores, but its blocks close without it.
func (pa *paging) noteDestroyed() {
	for _, p := range pa.pages.list {
		file := pa.pages.fileOf(p)
		if pa.followRecall(p, file.Gone); file.Gone == p.destroyed || pa.awaitsRecall(p) {
			continue
		}
		p.destroyed, p.urgent = file.Gone, !file.Gone
		if p.destroyed {
			pa.pages.countSegments(p, -1)
		} else {
			pa.pages.countSegments(p, 1)
		}
		for _, st := range pa.members.stores {
			if st.begun && (p.Holders.Find(st.Node.Index).Copies > 0 || p.openCheck(st) != nil) {
				pa.members.askInventory(st)
			}
		}
		for number := range p.blocks {
			pa.fills.get(number).reviewPages()
		}
		for _, k := range file.Blocks {
			pa.tasks.considerArchive(pa.fills.get(k.fill()), k.block())
		}
	}
}

// noteOverdue counts in each page the holders whose copies are to be replaced now.
func (pa *paging) noteOverdue() {
	for _, st := range pa.members.stores {
		overdue := !st.keepsCopies() && !st.mayBeBackSoon(pa.now, pa.pages.count)
		if overdue == pa.overdue[st] {
			continue
		}
		change := -1
		if pa.overdue[st] = overdue; overdue {
			change = 1
		}
		for _, p := range pa.pages.list {
			if p.Holders.Find(st.Node.Index).Copies > 0 {
				p.overdueHolders += change
			}
		}
	}
}

// readFirst has the first few readable pages for which wanted holds brought into memory, and returns them.
func (pa *paging) readFirst(order iter.Seq2[int, *page], wanted func(*page) bool) (first []*page) {
	for _, p := range order {
		if len(first) == pagesAtOnce {
			break
		}
		if wanted(p) && pa.pages.canRead(p) {
			pa.pages.contentOf(p)
			first = append(first, p)
		}
	}
	return first
}

// readForChecks reads the pages that stores have questions about.
func (pa *paging) readForChecks() {
	pa.readFirst(slices.Backward(pa.pages.list), func(p *page) bool {
		return p.anyCheck(func(st *store, c *pageCheck) bool { return c.toList && st.live || len(c.searches) > 0 }) &&
			(!p.needsRepair() || pa.repairHasRoom())
	})
	for _, p := range pa.pages.read {
		p.search()
	}
}

func (p *page) needsRepair() bool {
	return p.overdueHolders > 0 || p.movedHolder || p.anyCheck(func(_ *store, c *pageCheck) bool { return c.found() })
}

func (pa *paging) repairHasRoom() bool {
	waiting := -pa.repairQueue.count[postponed] // those wait for a drained store, and not for repair
	for _, count := range pa.repairQueue.count[leaving:unreachable] {
		waiting += count
	}
	return waiting < repairPages*pa.size && len(pa.queue.spare) < repairPages*max(pa.size, defaultPageSegments)
}

// loadDue loads the pages that are needed now, and reports whether there were any. Repair begins with the newest
// pages, because stage two will soon have finished with the oldest.
func (pa *paging) loadDue() (loaded bool) {
	list := pa.pages.list
	due := pa.readFirst(slices.All(list), func(p *page) bool { return p.urgent })
	if 2*pa.queue.inHand < pa.size && pa.queued() < maxQueued {
		// The pages after the first are read ahead, since stage two can finish a small page faster than the next is fetched.
		next := pa.readFirst(slices.All(pa.queue.ready), pa.mayLoad)
		// Segments that were set aside are older than those in hand, and would overtake them.
		if len(next) > 0 && (!next[0].SetAside || pa.queue.inHand == 0) {
			due = append(due, next[0])
		}
	}
	if pa.repairHasRoom() {
		due = append(due, pa.readFirst(slices.Backward(list), (*page).needsRepair)...)
	}
	for _, p := range due {
		if p.content != nil && len(pa.dirty) < filingPause/2 && pa.mayLoad(p) && pa.confirmed(p) {
			pa.load(p)
			loaded = true
		}
	}
	return loaded
}

// mayLoad reports false if a segment in the page is known to have a second record. That happens only if the segment has
// won other IDs while the page counted as destroyed. The page then waits until those IDs have been judged.
func (pa *paging) mayLoad(p *page) bool {
	return p.content == nil || !slices.ContainsFunc(p.content.segments, func(paged pagedSeg) bool { return pa.hasSecondRecord(paged.id) })
}

func (pa *paging) hasSecondRecord(paged segment.ID) bool {
	other := pa.segments.byID[paged]
	return other != nil && other.offer == nil
}

// unsure reports whether a store has yet to say which of a page's segments it has.
func (p *page) unsure(st *store) bool {
	c := p.openCheck(st)
	return st.live && (!st.inventoried || c != nil && c.unconfirmed)
}

// confirmed reports whether the live holders have all answered for a page, or have been waited for long enough.
func (pa *paging) confirmed(p *page) bool {
	p.readyAt = cmp.Or(p.readyAt, pa.now)
	return !slices.ContainsFunc(pa.pages.holdersOf(p), p.unsure) || pa.now.Sub(p.readyAt) > confirmPatience
}

// load gives ordinary records to the segments of a page whose content is in memory, and deletes the page.
func (pa *paging) load(p *page) {
	p.search()
	for i := range p.content.segments {
		pa.restore(p, &p.content.segments[i])
	}
	for _, st := range pa.members.stores {
		if c := p.openCheck(st); c != nil {
			for _, id := range c.extra {
				if s := pa.segments.known(st, id); s != nil && s.replicaOn(st) == nil {
					pa.segments.setCopy(s, st, false)
				}
			}
		}
	}
	for _, st := range pa.pages.holdersOf(p) {
		if !st.begun {
			continue
		}
		if st.endedPages = append(st.endedPages, p.File.Name); p.unsure(st) {
			pa.members.askInventory(st) // the one so far does not show whether the store has these segments
		}
	}
	pa.pages.remove(p)
}

// restore gives one paged segment its record, with the copies that its stores are not known to lack.
func (pa *paging) restore(p *page, paged *pagedSeg) {
	record := paged.segRecord
	// If a block has closed without the segment, it is entered as destroyed. blocks.revive then opens that block again.
	record.Gone = pa.fills.anyClosed(record.Blocks)
	s := newSeg(paged.id, record)
	if other := pa.segments.byID[s.id]; other != nil { // it is on offer
		pa.segments.forget(other) // its stores repeat their offers, and so add their copies to the new record
	}
	if kept := pa.deletions.kept[s.id]; kept != nil { // it was offered while the page counted as destroyed
		delete(pa.deletions.kept, s.id)
		for _, st := range kept.holders {
			st.askAbout(s.id)
		}
	}
	for _, held := range paged.copies {
		st := pa.members.storeAt(held.index())
		check := p.openCheck(st)
		if st.Standing != model.Absent && !st.isToDelete(s.id) && (check == nil || !slices.Contains(check.missing, s.id)) {
			s.setCopy(st, check != nil && slices.Contains(check.damaged, s.id))
		}
	}
	pa.segments.admit(s)
	pa.segments.save(s)
}
