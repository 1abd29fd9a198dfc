package ledger

import (
	"slices"

	"valmont.example/kestrel/internal/control/ledger/persist"
	"valmont.example/kestrel/internal/control/ledger/timeline"
	"valmont.example/kestrel/internal/control/ledger/tracker"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/segment"
)

// checkPages checks that the summaries of the pages agree with the other tables, and with the contents that are in memory.
func (c *invariantCheck) checkPages() {
	pg := c.ledger.pages
	count, copies, blocks := 0, map[*tracker.Store]int{}, map[ids.Fill]ids.Set{}
	for _, p := range pg.List {
		if pg.FileOf(p) == nil {
			c.violated("%v has a summary, but no record", p.File)
			continue
		}
		for number, own := range p.Blocks {
			blocks[number] = persist.Union(blocks[number], own)
		}
		if p.Destroyed {
			continue
		}
		count += p.Segments
		for i, st := range pg.HoldersOf(p) {
			copies[st] += int(p.Holders[i].Copies)
		}
		if !p.Urgent && c.ledger.fills.AnyClosed(pg.FileOf(p).Blocks) {
			c.violated("a block has closed without the segments in %v", p.File)
		}
		if p.Content != nil {
			c.checkPageContent(p)
		}
	}
	if count != pg.Count {
		c.violated("the pages have %d segments, but %d are counted", count, pg.Count)
	}
	for _, st := range c.ledger.members.Stores {
		if st.Paged != copies[st] {
			c.violated("the pages list %d copies on %s, but %d are counted", copies[st], st.Node.Name(), st.Paged)
		}
	}
	for _, f := range c.ledger.fills.List {
		if !slices.Equal(f.Paged, blocks[f.Number]) {
			c.violated("blocks %v of fill %d have paged segments, but %v wait for some", blocks[f.Number], f.Number, f.Paged)
		}
	}
	for id := range c.ledger.segments.ByID {
		if id.Kind == segment.Page && pg.ByName[id.Name] == nil {
			c.violated("%v has a record, but no summary", id)
		}
	}
}

// checkPageContent checks that each segment in a page has no other record, is not to be deleted, and holds up its blocks.
func (c *invariantCheck) checkPageContent(p *timeline.Page) {
	pg := c.ledger.pages
	for _, s := range p.Content.Segments {
		if other := c.ledger.segments.ByID[s.ID]; other != nil && other.Offer == nil && !other.Contested {
			c.violated("%v is in %v, and also has a record of its own", s.ID, p.File)
		}
		if slices.ContainsFunc(pg.Read, func(other *timeline.Page) bool { return other != p && other.Content.ByID[s.ID] != nil }) {
			c.violated("%v is in %v, and in another page", s.ID, p.File)
		}
		if slices.ContainsFunc(s.Blocks, func(k persist.BlockKey) bool { return !p.Blocks[k.Fill()].Has(k.Block()) }) {
			c.violated("%v has verdicts in a block that does not wait for %v", s.ID, p.File)
		}
	}
	for i, st := range pg.HoldersOf(p) {
		own := p.Content.ByStore[st.Node.Index]
		if len(own) != int(p.Holders[i].Copies) {
			c.violated("%v lists %d copies on %s, but its summary has %d", p.File, len(own), st.Node.Name(), p.Holders[i].Copies)
		}
		if slices.ContainsFunc(own, st.IsToDelete) {
			c.violated("%s is to delete a segment that is in %v", st.Node.Name(), p.File)
		}
	}
}
