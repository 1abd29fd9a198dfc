package ledger

import (
	"slices"

	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
)

// This file compares the pages with what the stores report, as far as possible without reading them.
//
// Each store is sent the list of its segments in a new page, and keeps that list. In an inventory the store confirms each
// page whose segments it still has. Only if it cannot does the ledger read the page, and ask which segments are missing.
//
// A store may also offer a paged segment, for example a surplus copy. The offer then looks like a loser, because all its
// IDs are claimed. So an offer with claimed IDs in paged blocks is decided only after those pages have been searched for it.

// pageCheck is what one store has said that concerns a page. It holds until the store's next inventory, which says it again.
type pageCheck struct {
	inventory uint64

	toList      bool          // the store is to be sent its list
	unconfirmed bool          // until it answers, it is not known to have the segments on that list
	searches    []*pageSearch // for offers of the store, which wait for the page's content

	missing, damaged []segment.ID // copies that the page lists on the store
	extra            []segment.ID // further copies, which the store has offered
}

// pageSearch looks for an offered segment in all the pages that could list it.
type pageSearch struct {
	id        segment.ID
	pagesLeft int
}

// found reports whether the check has shown that the page is no longer true.
func (c *pageCheck) found() bool { return len(c.missing)+len(c.damaged)+len(c.extra) > 0 }

func (c *pageCheck) needsContent() bool { return c.toList || len(c.searches) > 0 }

// checkBy returns a store's check of the page, and begins one if there is none.
func (p *page) checkBy(st *store) *pageCheck {
	if p.checks == nil {
		p.checks = map[*store]*pageCheck{}
	}
	if p.openCheck(st) == nil {
		p.checks[st] = &pageCheck{inventory: st.inventory}
	}
	return p.checks[st]
}

// openCheck returns a store's check of the page, or nil if there is none that still holds.
func (p *page) openCheck(st *store) *pageCheck {
	c := p.checks[st]
	if c != nil && (c.inventory != st.inventory || !c.found() && !c.needsContent()) {
		delete(p.checks, st)
		return nil
	}
	return c
}

func (p *page) anyCheck(holds func(*store, *pageCheck) bool) bool {
	for st := range p.checks {
		if c := p.openCheck(st); c != nil && holds(st, c) {
			return true
		}
	}
	if len(p.checks) == 0 {
		p.checks = nil // an empty map keeps its memory
	}
	return false
}

// giveOrders adds the orders about pages to the reply to a store.
func (pg *pages) giveOrders(st *store, orders *nodeapi.PageOrders) {
	orders.Ended, st.endedPages = st.endedPages, nil
	orders.Recall = pg.toRecall(st)
	for _, p := range pg.read {
		if c := p.openCheck(st); c != nil && c.toList {
			orders.Lists = append(orders.Lists, p.listFor(st))
		}
	}
	if st.inventoried || st.nextPage > 0 || st.paged == 0 {
		return
	}
	var held []uint64
	for _, p := range pg.list {
		if !p.destroyed && len(p.TakenOut) == 0 && p.Holders.Find(st.Node.Index).Copies > 0 {
			held = append(held, p.File.Name)
		}
	}
	orders.Held = nodeapi.PackPageNames(held)
}

// takeUnconfirmed takes the pages that a store's inventory could not confirm, and returns how many copies those pages
// list on the store.
func (pg *pages) takeUnconfirmed(st *store, names []uint64) (copies int) {
	for _, p := range pg.list {
		// The store's list may name segments that have left the page, so it was not asked to confirm it.
		if len(p.TakenOut) > 0 && !p.destroyed && p.Holders.Find(st.Node.Index).Copies > 0 {
			names = append(slices.Clip(names), p.File.Name)
		}
	}
	for _, name := range names {
		if p := pg.byName[name]; p != nil {
			c := p.checkBy(st)
			c.toList, c.unconfirmed = true, true
			copies += int(p.Holders.Find(st.Node.Index).Copies)
		}
	}
	return copies
}

// takeReport takes what a store says about pages, and returns those of its damaged segments that are paged.
func (pg *pages) takeReport(st *store, report nodeapi.PageReport) (damaged []segment.ID) {
	for _, answer := range report.Missing {
		if p := pg.byName[answer.Page]; p != nil && p.openCheck(st) != nil {
			c := p.openCheck(st)
			c.toList, c.unconfirmed, c.missing = false, false, answer.Segments
		}
	}
	pg.takeRecords(st, report)
	for _, list := range report.Damaged {
		if p := pg.byName[list.Page]; p != nil && !p.destroyed {
			p.checkBy(st).damaged, p.urgent = list.Segments, true
			damaged = append(damaged, list.Segments...)
		}
	}
	return damaged
}

// mayLackLists reports whether a store may have paged segments without knowing their pages.
func (pg *pages) mayLackLists(st *store) bool {
	return st.paged > 0 && (!st.inventoried || slices.ContainsFunc(pg.list, func(p *page) bool {
		c := p.openCheck(st)
		return c != nil && c.toList && !p.destroyed
	}))
}

// pagesThatMayList returns the pages that could have the record of a segment with these parts.
func (fs *fills) pagesThatMayList(parts []model.Part) (found []*page) {
	for _, part := range parts {
		f := fs.get(part.Fill)
		if f == nil || !f.paged.Has(part.Block) || !slices.ContainsFunc(part.IDs, f.claimed.Overlaps) {
			continue
		}
		for _, p := range f.pagesOf(part.Block) {
			if !slices.Contains(found, p) {
				found = append(found, p)
			}
		}
	}
	return found
}

// searchPagesFor reports whether an offer is set aside until the pages have been searched for its segment. If none has
// it, the store is asked to offer it again.
//
// An offer that can win IDs is never set aside, because provisional verdicts and the all-clear must know of it. It has
// its pages loaded instead (awaitsPages).
func (cl *claims) searchPagesFor(st *store, o nodeapi.Offer) bool {
	if st.inNoPage[o.Segment] {
		delete(st.inNoPage, o.Segment)
		return false
	}
	anyClaimed := slices.ContainsFunc(o.Parts, func(part model.Part) bool {
		f := cl.fills.get(part.Fill)
		return f != nil && len(f.pages) > 0 && slices.ContainsFunc(part.IDs, f.claimed.Overlaps)
	})
	if !anyClaimed || slices.ContainsFunc(o.Parts, func(part model.Part) bool { return cl.fills.get(part.Fill) == nil }) {
		return false
	}
	located := &offer{parts: cl.fills.locate(o.Parts)}
	candidates := slices.DeleteFunc(cl.fills.pagesThatMayList(located.parts), func(p *page) bool { return p.destroyed })
	if len(candidates) == 0 || cl.canWin(located) {
		return false
	}
	search := &pageSearch{id: o.Segment, pagesLeft: len(candidates)}
	for _, p := range candidates {
		c := p.checkBy(st)
		c.searches = append(c.searches, search)
	}
	return true
}

// notePages records in a new offer the pages that must be loaded before it can win anything. A paged segment that won
// more IDs under a second record would be deleted as soon as those IDs were judged.
func (cl *claims) notePages(s *seg) {
	candidates := cl.fills.pagesThatMayList(s.offer.parts)
	if len(candidates) > 0 && cl.canWin(s.offer) {
		for _, p := range candidates {
			s.offer.pages = append(s.offer.pages, p)
		}
	}
}

// listing is what an offer knows of a page that may list its segment.
type listing interface {
	Summon() bool
	IsDestroyed() bool
}

// Summon has a page loaded soon if its segments still wait in it, and reports whether they do.
func (p *page) Summon() bool {
	waits := p.awaitsJudging()
	p.urgent = p.urgent || waits
	return waits
}

// IsDestroyed reports whether no copy of the page's file can be read.
func (p *page) IsDestroyed() bool { return p.destroyed }

// awaitsPages reports whether an offered segment may still turn out to be paged, and has those pages loaded.
func (o *offer) awaitsPages() (waits bool) {
	for _, p := range o.pages {
		waits = p.Summon() || waits
	}
	return waits
}

// mayBeInDestroyedPage reports whether nobody can tell any more if the segment is paged. It must then not be deleted
// merely because the IDs that it wins now have been judged.
func (o *offer) mayBeInDestroyedPage() bool {
	return slices.ContainsFunc(o.pages, listing.IsDestroyed)
}

// search looks for the offers that wait for a page, whose content is in memory.
func (p *page) search() {
	for st := range p.checks {
		c := p.openCheck(st)
		if c == nil {
			continue
		}
		for _, search := range c.searches {
			if p.content.byID[search.id] == nil {
				if search.pagesLeft--; search.pagesLeft == 0 {
					st.offerAgainUnpaged(search.id)
				}
			} else if !slices.Contains(p.content.byStore[st.Node.Index], search.id) || slices.Contains(c.missing, search.id) {
				c.extra = append(c.extra, search.id)
			}
		}
		c.searches = nil
	}
}

func (st *store) offerAgainUnpaged(id segment.ID) {
	if st.inNoPage == nil {
		st.inNoPage = map[segment.ID]bool{}
	}
	st.inNoPage[id] = true
	st.askAbout(id)
}

// reviewRack marks the pages that list a store under another rack than its present one.
func (pg *pages) reviewRack(st *store) {
	for _, p := range pg.list {
		if holder := p.Holders.Find(st.Node.Index); holder.Copies > 0 && int(holder.Rack) != st.Node.Rack {
			p.movedHolder = true
		}
	}
}

// concern reports whether a store may hold a file that the pages have yet to account for.
func (pg *pages) concern(st *store) bool {
	offersAgain := len(st.inNoPage) > 0 && len(st.unknown) > 0
	return offersAgain || slices.ContainsFunc(pg.list, func(p *page) bool { return !p.destroyed && p.openCheck(st) != nil })
}

// describe adds the paged segments to a status. Each was on two racks when its page was written. So it is still there
// unless one of its stores no longer counts, or has not confirmed the page.
func (pg *pages) describe(s *model.Storage) {
	s.Segments += pg.count
	if len(pg.list) == 0 {
		return
	}
	endangered := 0
	racks := pg.members.racks(func(st *store) bool {
		if st.keepsCopies() {
			return false
		}
		endangered += st.paged
		return st.paged > 0
	})
	if racks > 1 { // only the pages can tell whether some segment has lost both its copies
		s.Unchecked += min(endangered, pg.count)
	}
	for _, p := range pg.list {
		switch {
		case p.destroyed:
			s.Gone += p.Segments
		case p.movedHolder || p.failure != nil || p.anyCheck(func(st *store, c *pageCheck) bool { return c.unconfirmed && st.live }):
			s.Unchecked += p.Segments
		case p.anyCheck(func(_ *store, c *pageCheck) bool { return len(c.missing)+len(c.damaged) > 0 }):
			s.Unchecked += p.Segments
			endangered++
		case p.anyCheck(func(st *store, _ *pageCheck) bool { return st.live }):
			s.Chores++
		}
	}
	s.UnderReplicated += min(endangered, pg.count)
}
