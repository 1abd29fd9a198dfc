package ledger

// The catalog says where the archives are that need nothing, so that those take no
// memory. Every archive is either a seg or an entry in one cold page, never both.
// It is filed when it has exactly two sound copies, and taken out as soon as anything
// may be wrong with it. Repair thus only ever deals with segs.

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"sort"

	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/api"
)

// defaultPageArchives makes a page about 55 KB.
const defaultPageArchives = 4096

type catalog struct {
	pageArchives int
	pages        []*page
	open         []*page     // those whose entries are in memory, until the next Changes
	due          []*page     // those to be checked, longest waiting first
	ready        queue[*seg] // archives that were safe when last reviewed, by ID
	mending      int         // archives that have a usable copy, and need another
}

func newCatalog(pageArchives int) catalog {
	return catalog{pageArchives: pageArchives, ready: queue[*seg]{before: func(a, b *seg) bool { return a.id.Compare(b.id) < 0 }}}
}

// page has the filed archives whose IDs are above those of the page before, up to last.
type page struct {
	number int
	last   segment.ID
	shares map[*store]share

	archives    int
	unreachable int // of those, on silent stores only, when last checked
	doubts      []doubt
	isDue       bool
	unreadable  bool

	entries         []entry // by ID
	isOpen, changed bool
}

// share is enough of what one store holds in a page to check its inventory against.
type share struct {
	sum         uint64 // of fingerprints
	count, rack int32
}

type entry struct {
	id     segment.ID
	block  blockKey
	stores [2]*store
}

func (e entry) compare(o entry) int { return e.id.Compare(o.id) }

func fingerprint(id segment.ID) uint64 {
	var text [16]byte
	binary.LittleEndian.PutUint64(text[:], id.Name)
	binary.LittleEndian.PutUint64(text[8:], uint64(id.Bytes))
	hash := sha256.Sum256(text[:])
	return binary.LittleEndian.Uint64(hash[:])
}

// count adds an entry to the page's sums, or with a sign of -1 takes it off.
func (p *page) count(e entry, sign int) {
	p.archives, p.changed = p.archives+sign, true
	for _, st := range e.stores {
		old := p.shares[st]
		p.shares[st] = share{old.sum + uint64(sign)*fingerprint(e.id), old.count + int32(sign), int32(st.Node.Rack)}
		if st.filed += sign; p.shares[st].count == 0 {
			delete(p.shares, st)
		}
	}
}

// from returns the pages from the first whose last is not below id.
func (c *catalog) from(id segment.ID) []*page {
	return c.pages[sort.Search(len(c.pages), func(i int) bool { return c.pages[i].last.Compare(id) >= 0 }):]
}

// pageOf returns the page that would have a segment, or nil.
func (c *catalog) pageOf(id segment.ID) *page {
	if id.Kind != segment.Archive {
		return nil
	}
	if pages := c.from(id); len(pages) > 0 {
		return pages[0]
	}
	return nil
}

func findEntry(entries []entry, id segment.ID) (int, bool) {
	return slices.BinarySearchFunc(entries, entry{id: id}, entry.compare)
}

// busy reports whether no more pages may be opened before the next Changes.
func (c *catalog) busy() bool { return len(c.open) >= maxOpenPages }

// openPage brings a page's entries into memory and up to date, if that can be done now.
func (l *Ledger) openPage(p *page) bool {
	if !p.isOpen {
		if p.unreadable || l.catalog.busy() {
			return false
		}
		entries, err := l.readPage(p)
		if err != nil {
			p.unreadable = true
			l.record("ledger", "record damaged", err.Error())
			return false
		}
		p.entries, p.isOpen, l.catalog.open = entries, true, append(l.catalog.open, p)
	}
	if p.isDue {
		l.checkPage(p)
	}
	return true
}

// noteSafe queues an archive for filing.
func (c *catalog) noteSafe(s *seg) {
	if !s.toFile && s.fileable() {
		s.toFile = true
		c.ready.add(s)
	}
}

func (s *seg) fileable() bool {
	return s.id.Kind == segment.Archive && s.danger == safe && !s.Gone && s.copier == nil
}

// fileArchives files the oldest archives, into one page, once a page's worth is ready.
// It waits for inventories, since one that is under way may be older than a copy.
func (l *Ledger) fileArchives() {
	c := &l.catalog
	if c.ready.Len() < c.pageArchives || c.busy() || !l.allInventoried() {
		return
	}
	p := c.pageOf(c.ready.items[0].id)
	isNew := p == nil
	if isNew {
		p = &page{number: len(c.pages), shares: map[*store]share{}, isOpen: true}
	}
	usable := l.openPage(p)
	for taken := 0; taken < c.pageArchives && c.ready.Len() > 0 && (isNew || c.ready.items[0].id.Compare(p.last) <= 0); taken++ {
		s := c.ready.take()
		if s.toFile = false; usable && s.fileable() {
			l.fileArchive(p, s)
		}
	}
	slices.SortFunc(p.entries, entry.compare)
	if isNew && len(p.entries) > 0 {
		p.last = p.entries[len(p.entries)-1].id
		c.pages, c.open = append(c.pages, p), append(c.open, p)
	}
}

func (l *Ledger) fileArchive(p *page, s *seg) {
	e := entry{s.id, s.Blocks[0], [2]*store{s.copies[0].store, s.copies[1].store}}
	p.entries = append(p.entries, e)
	p.count(e, 1)
	for _, st := range e.stores {
		delete(st.held, s)
	}
	delete(l.segments, s.id)
	l.dirty[segmentKey(s.id)] = nil
}

// takeOut makes segs of those entries of an open page that are wanted, and counts the unreachable among the rest.
func (l *Ledger) takeOut(p *page, wanted func(entry) bool) {
	p.unreachable = 0
	p.entries = slices.DeleteFunc(p.entries, func(e entry) bool {
		if !wanted(e) {
			if !e.stores[0].live && !e.stores[1].live {
				p.unreachable++
			}
			return false
		}
		p.count(e, -1)
		s := &seg{id: e.id, segRecord: segRecord{Order: e.id.Name, Blocks: []blockKey{e.block}}}
		for _, st := range e.stores {
			if st.Standing == api.Absent {
				continue
			}
			if c, _ := s.attach(st); e.id.Compare(st.listedTo) > 0 {
				c.seen = 0 // the store's inventory has yet to show it
			}
		}
		l.admit(s)
		l.saveSegment(s)
		return true
	})
}

// unfile makes a seg of a segment if it is filed. It reports false if it cannot tell now.
func (l *Ledger) unfile(id segment.ID) bool {
	p := l.catalog.pageOf(id)
	if p == nil {
		return true
	}
	if !l.openPage(p) {
		return false
	}
	l.takeOut(p, func(e entry) bool { return e.id == id })
	return true
}

// archiveFinder says where archives are, and reads each page once for that.
type archiveFinder struct {
	*Ledger
	pages map[*page][]entry
}

// find returns an archive's seg, or if it is filed a stand-in that is only to be looked at.
func (f archiveFinder) find(id segment.ID) (_ *seg, err error) {
	if s := f.segments[id]; s != nil {
		return s, nil
	}
	p := f.catalog.pageOf(id)
	if p != nil && f.pages[p] == nil {
		if f.pages[p], err = f.readPage(p); err != nil {
			return nil, err
		}
	}
	at, ok := findEntry(f.pages[p], id)
	if !ok {
		return nil, api.ErrConflict.With("the ledger has no record of %v", id)
	}
	s := &seg{id: id}
	for _, st := range f.pages[p][at].stores {
		if st.Standing != api.Absent {
			s.copies = append(s.copies, replica{store: st})
		}
	}
	return s, nil
}
