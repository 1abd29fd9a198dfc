package ledger

import (
	"math"
	"slices"

	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/api"
)

const (
	// checksPerTick bounds the pages that one tick checks.
	checksPerTick = 4
	// mendingPages is how many pages' worth of archives may wait for a copy before
	// checks pause. It keeps the loss of a rack from filling the leader's memory.
	mendingPages = 4
)

// endOfIDs is above every segment's ID.
var endOfIDs = segment.ID{Kind: math.MaxUint8}

// doubt is a piece of a store's inventory that does not add up to its share of a page.
//
// A page is checked before anything enters or leaves it, so a doubt always meets the
// entries as they were when the store listed its own.
type doubt struct {
	store       *store
	inventory   uint64
	after, upTo segment.ID   // the piece has all the store's segments between these
	listed      []segment.ID // those that the page should have
}

func (d doubt) misses(e entry) bool {
	return slices.Contains(e.stores[:], d.store) && e.id.Compare(d.after) > 0 && e.id.Compare(d.upTo) <= 0 && !d.lists(e.id)
}

func (d doubt) lists(id segment.ID) bool {
	_, found := slices.BinarySearchFunc(d.listed, id, segment.ID.Compare)
	return found
}

// looksFiled reports whether a segment that a store has is either filed or garbage,
// which only a page can tell.
func (l *Ledger) looksFiled(st *store, id segment.ID) bool {
	pages := l.catalog.pages
	return id.Kind == segment.Archive && len(pages) > 0 && id.Compare(pages[len(pages)-1].last) <= 0 &&
		l.segments[id] == nil && l.leaseIsDead(id.Name) && !st.isDoomed(id)
}

// compareInventory holds the next piece of a store's inventory against its shares,
// without reading any page. listed is those of its segments that look filed.
func (l *Ledger) compareInventory(st *store, piece *api.InventoryPage, listed []segment.ID) {
	after := st.listedTo
	switch {
	case piece.Last:
		st.listedTo = endOfIDs
	case len(piece.Segments) > 0:
		st.listedTo = piece.Segments[len(piece.Segments)-1]
	}
	if st.listedTo.Kind < segment.Archive {
		return
	}
	for _, p := range l.catalog.from(after) {
		var sum uint64
		count := 0
		for ; count < len(listed) && listed[count].Compare(p.last) <= 0; count++ {
			sum += fingerprint(listed[count])
		}
		if held := p.shares[st]; (int(held.count) != count || held.sum != sum) && !p.unreadable {
			p.doubts = slices.DeleteFunc(p.doubts, doubt.outdated)
			p.doubts = append(p.doubts, doubt{st, st.inventory, after, st.listedTo, slices.Clone(listed[:count])})
			l.catalog.queueCheck(p)
		}
		if listed = listed[count:]; p.last.Compare(st.listedTo) >= 0 {
			return
		}
	}
}

// outdated reports whether a newer inventory will answer instead.
func (d doubt) outdated() bool { return d.inventory != d.store.inventory }

func (c *catalog) queueCheck(p *page) {
	if !p.isDue {
		p.isDue, c.due = true, append(c.due, p)
	}
}

// reviewShare queues a page if a store's state puts its share at risk, or may end a wait.
func (c *catalog) reviewShare(p *page, st *store) {
	if held, ok := p.shares[st]; ok && (!st.takesWrites() || int(held.rack) != st.Node.Rack || p.unreachable > 0) {
		c.queueCheck(p)
	}
}

func (l *Ledger) checkPages() {
	c := &l.catalog
	for checked := 0; checked < checksPerTick && len(c.due) > 0 && c.mending < mendingPages*c.pageArchives && !c.busy(); {
		p := c.due[0]
		if c.due = c.due[1:]; p.isDue {
			l.openPage(p)
			checked++
		}
	}
}

// checkPage takes out of an open page every archive that is in doubt or in danger.
// One whose stores are both silent stays, since nothing can be done for it.
func (l *Ledger) checkPage(p *page) {
	doubts := slices.DeleteFunc(p.doubts, doubt.outdated)
	p.doubts, p.isDue = nil, false
	type copyOf struct {
		id    segment.ID
		store *store
	}
	var missing, extra []copyOf
	for _, d := range doubts {
		for _, id := range d.listed {
			if at, ok := findEntry(p.entries, id); !ok || !slices.Contains(p.entries[at].stores[:], d.store) {
				extra = append(extra, copyOf{id, d.store})
			}
		}
	}
	l.takeOut(p, func(e entry) bool {
		before := len(missing)
		for _, d := range doubts {
			if d.misses(e) {
				missing = append(missing, copyOf{e.id, d.store})
			}
		}
		a, b := e.stores[0], e.stores[1]
		switch {
		case len(missing) > before || a.Standing == api.Absent || b.Standing == api.Absent || a.Node.Rack == b.Node.Rack:
			return true
		case !a.live && !b.live:
			return false
		}
		return !a.takesWrites() || !b.takesWrites()
	})
	for _, c := range missing {
		l.forgetCopy(l.segments[c.id], c.store)
	}
	for _, c := range extra {
		if s := l.known(c.store, c.id); s != nil {
			l.setCopy(s, c.store, false)
		}
	}
	for st, held := range p.shares {
		if rack := int32(st.Node.Rack); held.rack != rack {
			p.shares[st], p.changed = share{held.sum, held.count, rack}, true
		}
	}
}

// countFiled adds the catalog to a status.
func (l *Ledger) countFiled(s *api.Storage) {
	unreachable, atRisk := 0, 0
	for _, p := range l.catalog.pages {
		s.Segments += p.archives
		if unreachable += p.unreachable; p.isDue || p.unreadable {
			s.Unchecked += max(p.archives, 1)
		}
	}
	for _, st := range l.stores {
		if !st.takesWrites() {
			atRisk += st.filed
		}
	}
	s.Unreachable += unreachable
	s.UnderReplicated += max(atRisk-unreachable, unreachable) // each of those is at risk on two stores
}
