package timeline

import (
	"slices"

	"valmont.example/kestrel/internal/control/ledger/tracker"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/model"
)

// PageCheck is what one store has said that concerns a page. It holds until the store's next inventory, which says it again.
type PageCheck struct {
	inventory uint64

	ToList      bool          // the store is to be sent its list
	Unconfirmed bool          // until it answers, it is not known to have the segments on that list
	Searches    []*PageSearch // for offers of the store, which wait for the page's content

	Missing, Damaged []segment.ID // copies that the page lists on the store
	Extra            []segment.ID // further copies, which the store has offered
}

// PageSearch looks for an offered segment in all the pages that could list it.
type PageSearch struct {
	ID        segment.ID
	PagesLeft int
}

// found reports whether the check has shown that the page is no longer true.
func (c *PageCheck) found() bool { return len(c.Missing)+len(c.Damaged)+len(c.Extra) > 0 }

func (c *PageCheck) needsContent() bool { return c.ToList || len(c.Searches) > 0 }

// CheckBy returns a store's check of the page, and begins one if there is none.
func (p *Page) CheckBy(st *tracker.Store) *PageCheck {
	if p.Checks == nil {
		p.Checks = map[*tracker.Store]*PageCheck{}
	}
	if p.OpenCheck(st) == nil {
		p.Checks[st] = &PageCheck{inventory: st.Inventory}
	}
	return p.Checks[st]
}

// OpenCheck returns a store's check of the page, or nil if there is none that still holds.
func (p *Page) OpenCheck(st *tracker.Store) *PageCheck {
	c := p.Checks[st]
	if c != nil && (c.inventory != st.Inventory || !c.found() && !c.needsContent()) {
		delete(p.Checks, st)
		return nil
	}
	return c
}

func (p *Page) AnyCheck(holds func(*tracker.Store, *PageCheck) bool) bool {
	for st := range p.Checks {
		if c := p.OpenCheck(st); c != nil && holds(st, c) {
			return true
		}
	}
	if len(p.Checks) == 0 {
		p.Checks = nil // an empty map keeps its memory
	}
	return false
}

// PagesThatMayList returns the pages that could have the record of a segment with these parts.
func (fs *Fills) PagesThatMayList(parts []model.Part) (found []*Page) {
	for _, part := range parts {
		f := fs.Get(part.Fill)
		if f == nil || !f.Paged.Has(part.Block) || !slices.ContainsFunc(part.IDs, f.Claimed.Overlaps) {
			continue
		}
		for _, p := range f.PagesOf(part.Block) {
			if !slices.Contains(found, p) {
				found = append(found, p)
			}
		}
	}
	return found
}

// Summon has a page loaded soon if its segments still wait in it, and reports whether they do.
func (p *Page) Summon() bool {
	waits := p.AwaitsJudging()
	p.Urgent = p.Urgent || waits
	return waits
}

// IsDestroyed reports whether no copy of the page's file can be read.
func (p *Page) IsDestroyed() bool { return p.Destroyed }

// Search looks for the offers that wait for a page, whose content is in memory.
func (p *Page) Search() {
	for st := range p.Checks {
		c := p.OpenCheck(st)
		if c == nil {
			continue
		}
		for _, search := range c.Searches {
			if p.Content.ByID[search.ID] == nil {
				if search.PagesLeft--; search.PagesLeft == 0 {
					st.OfferAgainUnpaged(search.ID)
				}
			} else if !slices.Contains(p.Content.ByStore[st.Node.Index], search.ID) || slices.Contains(c.Missing, search.ID) {
				c.Extra = append(c.Extra, search.ID)
			}
		}
		c.Searches = nil
	}
}
