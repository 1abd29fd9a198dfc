package ledger

import (
	"slices"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/segment"
)

// checkPages checks that the summaries of the pages agree with the other tables, and with the contents that are in memory.
func (c *invariantCheck) checkPages() {
	pg := c.ledger.pages
	count, copies, blocks := 0, map[*store]int{}, map[ids.Fill]ids.Set{}
	for _, p := range pg.list {
		if pg.fileOf(p) == nil {
			c.violated("%v has a summary, but no record", p.File)
			continue
		}
		for number, own := range p.blocks {
			blocks[number] = union(blocks[number], own)
		}
		if p.destroyed {
			continue
		}
		count += p.Segments
		for i, st := range pg.holdersOf(p) {
			copies[st] += int(p.Holders[i].Copies)
		}
		if !p.urgent && c.ledger.fills.anyClosed(pg.fileOf(p).Blocks) {
			c.violated("a block has closed without the segments in %v", p.File)
		}
		if p.content != nil {
			c.checkPageContent(p)
		}
	}
	if count != pg.count {
		c.violated("the pages have %d segments, but %d are counted", count, pg.count)
	}
	for _, st := range c.ledger.members.stores {
		if st.paged != copies[st] {
			c.violated("the pages list %d copies on %s, but %d are counted", copies[st], st.Node.Name(), st.paged)
		}
	}
	for _, f := range c.ledger.fills.list {
		if !slices.Equal(f.paged, blocks[f.Number]) {
			c.violated("blocks %v of fill %d have paged segments, but %v wait for some", blocks[f.Number], f.Number, f.paged)
		}
	}
	for id := range c.ledger.segments.byID {
		if id.Kind == segment.Page && pg.byName[id.Name] == nil {
			c.violated("%v has a record, but no summary", id)
		}
	}
}

// checkPageContent checks that each segment in a page has no other record, is not to be deleted, and holds up its blocks.
func (c *invariantCheck) checkPageContent(p *page) {
	pg := c.ledger.pages
	for _, s := range p.content.segments {
		if other := c.ledger.segments.byID[s.id]; other != nil && other.offer == nil && !other.Contested {
			c.violated("%v is in %v, and also has a record of its own", s.id, p.File)
		}
		if slices.ContainsFunc(pg.read, func(other *page) bool { return other != p && other.content.byID[s.id] != nil }) {
			c.violated("%v is in %v, and in another page", s.id, p.File)
		}
		if slices.ContainsFunc(s.Blocks, func(k blockKey) bool { return !p.blocks[k.fill()].Has(k.block()) }) {
			c.violated("%v has verdicts in a block that does not wait for %v", s.id, p.File)
		}
	}
	for i, st := range pg.holdersOf(p) {
		own := p.content.byStore[st.Node.Index]
		if len(own) != int(p.Holders[i].Copies) {
			c.violated("%v lists %d copies on %s, but its summary has %d", p.File, len(own), st.Node.Name(), p.Holders[i].Copies)
		}
		if slices.ContainsFunc(own, st.isToDelete) {
			c.violated("%s is to delete a segment that is in %v", st.Node.Name(), p.File)
		}
	}
}
