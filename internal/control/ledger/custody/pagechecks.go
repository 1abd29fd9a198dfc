package custody

import (
	"slices"

	"valmont.example/kestrel/internal/control/ledger/timeline"
	"valmont.example/kestrel/internal/control/ledger/tracker"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
)

// SearchPagesFor reports whether an offer is set aside until the pages have been searched for its segment. If none has
// it, the store is asked to offer it again.
//
// An offer that can win IDs is never set aside, because provisional verdicts and the all-clear must know of it. It has
// its pages loaded instead (AwaitsPages).
func (cl *Claims) SearchPagesFor(st *tracker.Store, o nodeapi.Offer) bool {
	if st.InNoPage[o.Segment] {
		delete(st.InNoPage, o.Segment)
		return false
	}
	anyClaimed := slices.ContainsFunc(o.Parts, func(part model.Part) bool {
		f := cl.fills.Get(part.Fill)
		return f != nil && len(f.Pages) > 0 && slices.ContainsFunc(part.IDs, f.Claimed.Overlaps)
	})
	if !anyClaimed || slices.ContainsFunc(o.Parts, func(part model.Part) bool { return cl.fills.Get(part.Fill) == nil }) {
		return false
	}
	located := &tracker.Offer{Parts: cl.fills.Locate(o.Parts)}
	candidates := slices.DeleteFunc(cl.fills.PagesThatMayList(located.Parts), func(p *timeline.Page) bool { return p.Destroyed })
	if len(candidates) == 0 || cl.CanWin(located) {
		return false
	}
	search := &timeline.PageSearch{ID: o.Segment, PagesLeft: len(candidates)}
	for _, p := range candidates {
		c := p.CheckBy(st)
		c.Searches = append(c.Searches, search)
	}
	return true
}

// notePages records in a new offer the pages that must be loaded before it can win anything. A paged segment that won
// more IDs under a second record would be deleted as soon as those IDs were judged.
func (cl *Claims) notePages(s *tracker.Segment) {
	candidates := cl.fills.PagesThatMayList(s.Offer.Parts)
	if len(candidates) > 0 && cl.CanWin(s.Offer) {
		for _, p := range candidates {
			s.Offer.Pages = append(s.Offer.Pages, p)
		}
	}
}
