package ledger

// A page of the catalog is two records. Its summary, which Open reads, is one row with
// the name and bytes of its last ID, and then a series with a row for each store:
//
//	index, rack, count, sum of fingerprints
//
// Its entries are a cold series with a row for each archive:
//
//	name, bytes, run, block, and the indexes of its two stores

import (
	"slices"

	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/format/uvarint"
)

func archiveID(name, bytes uint64) segment.ID {
	return segment.ID{Kind: segment.Archive, Name: name, Bytes: int64(bytes)}
}

// closePages stores the open pages that have changed, and drops all their entries.
func (l *Ledger) closePages() {
	for _, p := range l.catalog.open {
		if p.changed {
			l.dirty[numberedKey(catalogPrefix, uint64(p.number))] = l.encodeSummary(p)
			l.cold.put(numberedKey(entriesPrefix, uint64(p.number)), encodeEntries(p.entries))
		}
		p.entries, p.isOpen, p.changed = nil, false, false
	}
	l.catalog.open = nil
}

func (l *Ledger) encodeSummary(p *page) []byte {
	var last, shares series
	dst := last.append(nil, p.last.Name, uint64(p.last.Bytes))
	for _, st := range l.stores {
		if held, ok := p.shares[st]; ok {
			dst = shares.append(dst, uint64(st.Node.Index), uint64(held.rack), uint64(held.count), held.sum)
		}
	}
	return dst
}

func (l *Ledger) loadSummary(key string, value []byte) error {
	record, err := unseal(key, value)
	if err != nil {
		return err
	}
	c, in := &l.catalog, &uvarint.Reader{Rest: record}
	var last, shares series
	row := last.read(in)
	if in.Bad || len(row) != 2 {
		return errBadRows
	}
	p := &page{number: len(c.pages), last: archiveID(row[0], row[1]), shares: map[*store]share{}}
	if key != numberedKey(catalogPrefix, uint64(p.number)) || c.pageOf(p.last) != nil {
		return errOutOfPlace
	}
	copies := 0
	for len(in.Rest) > 0 {
		if row = shares.read(in); in.Bad || len(row) != 4 {
			return errBadRows
		}
		st, err := l.storedStore(int(row[0]))
		if err != nil {
			return err
		}
		p.shares[st] = share{rack: int32(row[1]), count: int32(row[2]), sum: row[3]}
		st.filed, copies = st.filed+int(row[2]), copies+int(row[2])
		c.reviewShare(p, st)
	}
	p.archives, c.pages = copies/2, append(c.pages, p)
	return nil
}

func encodeEntries(entries []entry) (dst []byte) {
	var s series
	for _, e := range entries {
		dst = s.append(dst, e.id.Name, uint64(e.id.Bytes), e.block[0], e.block[1], uint64(e.stores[0].Node.Index), uint64(e.stores[1].Node.Index))
	}
	return dst
}

// readPage returns a page's entries, from memory if it is open.
func (l *Ledger) readPage(p *page) ([]entry, error) {
	if p.isOpen {
		return p.entries, nil
	}
	return getCold(&l.cold, numberedKey(entriesPrefix, uint64(p.number)), func(record []byte) (entries []entry, err error) {
		var s series
		for in := (&uvarint.Reader{Rest: record}); len(in.Rest) > 0; {
			row := s.read(in)
			if in.Bad || len(row) != 6 {
				return nil, errBadRows
			}
			e := entry{id: archiveID(row[0], row[1]), block: keyOf(uint32(row[2]), row[3])}
			for i := range e.stores {
				if e.stores[i], err = l.storedStore(int(row[4+i])); err != nil {
					return nil, err
				}
			}
			if !l.hasBlock(e.block) {
				return nil, errOutOfPlace
			}
			entries = append(entries, e)
		}
		if len(entries) != p.archives || !slices.IsSortedFunc(entries, entry.compare) {
			return nil, errOutOfPlace
		}
		return entries, nil
	})
}
