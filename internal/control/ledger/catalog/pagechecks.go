package catalog

import (
	"slices"

	"valmont.example/kestrel/internal/control/ledger/timeline"
	"valmont.example/kestrel/internal/control/ledger/tracker"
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

// GiveOrders adds the orders about pages to the reply to a store.
func (pg *Pages) GiveOrders(st *tracker.Store, orders *nodeapi.PageOrders) {
	orders.Ended, st.EndedPages = st.EndedPages, nil
	orders.Recall = pg.toRecall(st)
	for _, p := range pg.Read {
		if c := p.OpenCheck(st); c != nil && c.ToList {
			orders.Lists = append(orders.Lists, p.ListFor(st))
		}
	}
	if st.Inventoried || st.NextPage > 0 || st.Paged == 0 {
		return
	}
	var held []uint64
	for _, p := range pg.List {
		if !p.Destroyed && len(p.TakenOut) == 0 && p.Holders.Find(st.Node.Index).Copies > 0 {
			held = append(held, p.File.Name)
		}
	}
	orders.Held = nodeapi.PackPageNames(held)
}

// TakeUnconfirmed takes the pages that a store's inventory could not confirm, and returns how many copies those pages
// list on the store.
func (pg *Pages) TakeUnconfirmed(st *tracker.Store, names []uint64) (copies int) {
	for _, p := range pg.List {
		// The store's list may name segments that have left the page, so it was not asked to confirm it.
		if len(p.TakenOut) > 0 && !p.Destroyed && p.Holders.Find(st.Node.Index).Copies > 0 {
			names = append(slices.Clip(names), p.File.Name)
		}
	}
	for _, name := range names {
		if p := pg.ByName[name]; p != nil {
			c := p.CheckBy(st)
			c.ToList, c.Unconfirmed = true, true
			copies += int(p.Holders.Find(st.Node.Index).Copies)
		}
	}
	return copies
}

// TakeReport takes what a store says about pages, and returns those of its damaged segments that are paged.
func (pg *Pages) TakeReport(st *tracker.Store, report nodeapi.PageReport) (damaged []segment.ID) {
	for _, answer := range report.Missing {
		if p := pg.ByName[answer.Page]; p != nil && p.OpenCheck(st) != nil {
			c := p.OpenCheck(st)
			c.ToList, c.Unconfirmed, c.Missing = false, false, answer.Segments
		}
	}
	pg.takeRecords(st, report)
	for _, list := range report.Damaged {
		if p := pg.ByName[list.Page]; p != nil && !p.Destroyed {
			p.CheckBy(st).Damaged, p.Urgent = list.Segments, true
			damaged = append(damaged, list.Segments...)
		}
	}
	return damaged
}

// MayLackLists reports whether a store may have paged segments without knowing their pages.
func (pg *Pages) MayLackLists(st *tracker.Store) bool {
	return st.Paged > 0 && (!st.Inventoried || slices.ContainsFunc(pg.List, func(p *timeline.Page) bool {
		c := p.OpenCheck(st)
		return c != nil && c.ToList && !p.Destroyed
	}))
}

// ReviewRack marks the pages that list a store under another rack than its present one.
func (pg *Pages) ReviewRack(st *tracker.Store) {
	for _, p := range pg.List {
		if holder := p.Holders.Find(st.Node.Index); holder.Copies > 0 && int(holder.Rack) != st.Node.Rack {
			p.MovedHolder = true
		}
	}
}

// Concern reports whether a store may hold a file that the pages have yet to account for.
func (pg *Pages) Concern(st *tracker.Store) bool {
	offersAgain := len(st.InNoPage) > 0 && len(st.Unknown) > 0
	return offersAgain || slices.ContainsFunc(pg.List, func(p *timeline.Page) bool { return !p.Destroyed && p.OpenCheck(st) != nil })
}

// Describe adds the paged segments to a status. Each was on two racks when its page was written. So it is still there
// unless one of its stores no longer counts, or has not confirmed the page.
func (pg *Pages) Describe(s *model.Storage) {
	s.Segments += pg.Count
	if len(pg.List) == 0 {
		return
	}
	endangered := 0
	racks := pg.members.Racks(func(st *tracker.Store) bool {
		if st.KeepsCopies() {
			return false
		}
		endangered += st.Paged
		return st.Paged > 0
	})
	if racks > 1 { // only the pages can tell whether some segment has lost both its copies
		s.Unchecked += min(endangered, pg.Count)
	}
	for _, p := range pg.List {
		switch {
		case p.Destroyed:
			s.Gone += p.Segments
		case p.MovedHolder || p.Failure != nil || p.AnyCheck(func(st *tracker.Store, c *timeline.PageCheck) bool { return c.Unconfirmed && st.Live }):
			s.Unchecked += p.Segments
		case p.AnyCheck(func(_ *tracker.Store, c *timeline.PageCheck) bool { return len(c.Missing)+len(c.Damaged) > 0 }):
			s.Unchecked += p.Segments
			endangered++
		case p.AnyCheck(func(st *tracker.Store, _ *timeline.PageCheck) bool { return st.Live }):
			s.Chores++
		}
	}
	s.UnderReplicated += min(endangered, pg.Count)
}
