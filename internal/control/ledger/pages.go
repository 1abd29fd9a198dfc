package ledger

import (
	"fmt"
	"slices"
	"sort"
	"time"

	"valmont.example/kestrel/internal/control/commitlog"
	"valmont.example/kestrel/internal/control/pagefile"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/rpc"
)

// Days of backlog are tens of millions of segments, which is too many to keep in memory or in control's database. So only
// the oldest and the newest waiting segments have ordinary records. The records of the others are in *pages*: files on the
// stores, each with a few thousand records (package pagefile). A segment whose record is in a page is *paged*.
//
// A page never changes. If one of its segments needs anything, such as stage two or a new copy, the whole page is *loaded*:
// its segments get ordinary records again and the page is deleted, in one commit. So each waiting segment is always in
// exactly one place, and tasks, repair and deletion work only on ordinary records.
//
// This file has the table of pages. pageout.go writes pages, pagein.go loads them, and pagechecks.go compares them with
// what the stores report. pagerecall.go gets the records of a destroyed page back from the stores.

const (
	pagePrefix = "page/"
	// defaultPageSegments makes a page of about 200 KB, which holds about a minute of the largest site's beam.
	defaultPageSegments = 8192
	// contentLife is how long a page's content stays in memory after its last use.
	contentLife = 2 * time.Second
	// maxReadSegments bounds the segments in the contents that are in memory.
	maxReadSegments = 24 * defaultPageSegments
)

// page is what the ledger knows of a page without reading it. The page's file also has an ordinary segment's record,
// whose Blocks are all the blocks in which the paged segments have verdicts.
type page struct {
	pagefile.Summary
	blocks map[ids.Fill]ids.Set // those Blocks, by fill

	content *pageContent // if it is in memory
	usedAt  time.Time
	fetch   *fetch      // set while the content is on its way
	failure error       // why the content cannot be understood
	recall  *pageRecall // set while its file is written off

	gate           gate
	checks         map[*store]*pageCheck
	overdueHolders int       // holders whose copies are to be replaced now
	movedHolder    bool      // a holder is in another rack than when the page was written
	urgent         bool      // something waits for it to be loaded
	readyAt        time.Time // when it could first have been loaded, but for stores that had yet to confirm it
	destroyed      bool      // no copy of its file can be read
	loaded         bool      // it is no longer in the table
}

// pageContent is a page that has been read.
type pageContent struct {
	segments []pagedSeg
	byID     map[segment.ID]*pagedSeg
	byStore  map[int][]segment.ID
}

type pagedSeg struct {
	id segment.ID
	segRecord
	copies []storedCopy
}

func decodePage(text []byte, takenOut []uint64) (*pageContent, error) {
	entries, err := pagefile.Decode(text)
	if err != nil {
		return nil, err
	}
	entries = slices.DeleteFunc(entries, func(e pagefile.Entry) bool {
		_, void := slices.BinarySearch(takenOut, e.ID.Name)
		return void
	})
	c := &pageContent{segments: make([]pagedSeg, len(entries)), byID: make(map[segment.ID]*pagedSeg, len(entries)), byStore: map[int][]segment.ID{}}
	for i, entry := range entries {
		s := &c.segments[i]
		if s.copies, err = s.decode(entry.Record, nil); err != nil {
			return nil, err
		}
		s.id, c.byID[entry.ID] = entry.ID, s
		for _, held := range s.copies {
			c.byStore[held.index()] = append(c.byStore[held.index()], s.id)
		}
	}
	return c, nil
}

// fillPages is a fill's part of the table of pages.
type fillPages struct {
	pages []*page // those with verdicts in the fill
	paged ids.Set // the blocks in which they have verdicts
	// awaitingPages is those of the blocks that have a page which is not destroyed, and so cannot close yet.
	awaitingPages ids.Set
}

// reviewPages works out afresh which of the fill's blocks have pages.
func (f *fill) reviewPages() {
	f.paged, f.awaitingPages = nil, nil
	for _, p := range f.pages {
		f.includePage(p)
	}
}

func (f *fill) includePage(p *page) {
	if f.paged.AddSet(p.blocks[f.Number]); !p.destroyed {
		f.awaitingPages.AddSet(p.blocks[f.Number])
	}
}

// pagesOf lists the pages that have verdicts in a block.
func (f *fill) pagesOf(block uint64) (found []*page) {
	if !f.paged.Has(block) {
		return nil
	}
	for _, p := range f.pages {
		if p.blocks[f.Number].Has(block) {
			found = append(found, p)
		}
	}
	return found
}

// awaitsJudging reports whether stage two can still get to the page's segments.
func (p *page) awaitsJudging() bool { return !p.destroyed && !p.loaded }

// pages is the table of pages. It also reads their contents from the stores.
type pages struct {
	*txn
	commits  *commitlog.Log
	fills    *fills
	members  *members
	history  *history
	tasks    *tasks
	segments *segments
	volumes  *volumes

	list   []*page // in the order of their turns
	byName map[uint64]*page
	read   []*page // those whose content is in memory
	count  int     // the segments in pages that are not destroyed
	// recalled is the destroyed pages that have left the table, by commits that may not be safe yet.
	recalled []recalledPage
}

func (pg *pages) load(_ string, summary *pagefile.Summary) error {
	pg.list = append(pg.list, &page{Summary: *summary})
	return nil
}

// resume enters the pages that load has read, once the records of their files have been read too.
func (pg *pages) resume() error {
	stored := pg.list
	pg.list = nil
	for _, p := range stored {
		key := numberedKey(pagePrefix, p.File.Name)
		if pg.fileOf(p) == nil {
			return fmt.Errorf("ledger record %s: %w", key, errOutOfPlace)
		}
		for _, holder := range p.Holders {
			st, err := pg.members.storedStore(int(holder.Store))
			if err != nil {
				return fmt.Errorf("ledger record %s: %w", key, err)
			}
			p.movedHolder = p.movedHolder || st.Node.Rack != int(holder.Rack)
		}
		pg.add(p)
	}
	return nil
}

func (pg *pages) fileOf(p *page) *seg { return pg.segments.byID[p.File] }

// holdersOf lists the stores that have copies of a page's segments.
func (pg *pages) holdersOf(p *page) []*store {
	stores := make([]*store, len(p.Holders))
	for i, holder := range p.Holders {
		stores[i] = pg.members.storeAt(int(holder.Store))
	}
	return stores
}

// add enters a page whose file has a record.
func (pg *pages) add(p *page) {
	p.blocks, p.destroyed = map[ids.Fill]ids.Set{}, pg.fileOf(p).Gone
	for _, k := range pg.fileOf(p).Blocks {
		blocks := p.blocks[k.fill()]
		blocks.Add(ids.One(k.block()))
		p.blocks[k.fill()] = blocks
	}
	for number := range p.blocks {
		f := pg.fills.get(number)
		f.pages = append(f.pages, p)
		f.includePage(p)
	}
	at := sort.Search(len(pg.list), func(i int) bool { return pg.list[i].Turn > p.Turn })
	pg.list, pg.byName[p.File.Name] = slices.Insert(pg.list, at, p), p
	if !p.destroyed {
		pg.countSegments(p, 1)
		p.urgent = pg.fills.anyClosed(pg.fileOf(p).Blocks) || len(p.TakenOut) > 0 // either happened while the page counted as destroyed
	}
}

func (fs *fills) anyClosed(blocks []blockKey) bool {
	return slices.ContainsFunc(blocks, func(k blockKey) bool { return !fs.get(k.fill()).takes(k.block()) })
}

// remove takes a page out of the table, and has its file deleted once the present commit is safe.
func (pg *pages) remove(p *page) {
	isIt := func(other *page) bool { return other == p }
	for number := range p.blocks {
		f := pg.fills.get(number)
		f.pages = slices.DeleteFunc(f.pages, isIt)
		f.reviewPages()
	}
	pg.list, pg.read = slices.DeleteFunc(pg.list, isIt), slices.DeleteFunc(pg.read, isIt)
	delete(pg.byName, p.File.Name)
	if !p.destroyed {
		pg.countSegments(p, -1)
	}
	pg.segments.discard(pg.fileOf(p), inTheLedger)
	pg.dirty[numberedKey(pagePrefix, p.File.Name)] = nil
	if p.RollIn != 0 {
		pg.cold[numberedKey(rollPrefix, p.File.Name)] = nil
	}
	p.loaded, p.content, p.checks = true, nil, nil
}

func (pg *pages) countSegments(p *page, sign int) {
	pg.count += sign * p.Segments
	pg.tasks.paged = pg.count
	for i, st := range pg.holdersOf(p) {
		st.paged += sign * int(p.Holders[i].Copies)
	}
}

// canRead reports whether a page's content is in memory, or on a store that answers.
func (pg *pages) canRead(p *page) bool {
	return !p.destroyed && (p.content != nil || p.failure == nil && slices.ContainsFunc(pg.fileOf(p).copies, replica.usable))
}

// contentOf returns a page's content, or nil while it is being fetched.
func (pg *pages) contentOf(p *page) *pageContent {
	if p.usedAt = pg.now; p.content == nil && p.fetch == nil {
		p.fetch = &fetch{id: p.File, take: func(text []byte) { pg.takeContent(p, text) }}
		pg.volumes.fetches = append(pg.volumes.fetches, p.fetch)
	}
	return p.content
}

func (pg *pages) takeContent(p *page, text []byte) {
	content, err := decodePage(text, p.TakenOut)
	if err == nil && p.awaitsJudging() && pg.dropForeign(p, content) {
		content, err = decodePage(text, p.TakenOut)
	}
	if p.fetch = nil; err == nil && len(content.segments) != p.Segments {
		err = errOutOfPlace
	}
	if err != nil {
		p.failure = fmt.Errorf("%v cannot be read: %w", p.File, err)
		pg.history.record("ledger", "record damaged", p.failure.Error())
		return
	}
	if len(p.TakenOut) > 0 && p.awaitsJudging() { // Holders still counts the copies of guessed and foreign records
		pg.countSegments(p, -1)
		for i, h := range p.Holders {
			p.Holders[i].Copies = int32(len(content.byStore[int(h.Store)]))
		}
		pg.countSegments(p, 1)
	}
	p.content, p.usedAt, pg.read = content, pg.now, append(pg.read, p)
}

// dropContents frees the contents that have not been used lately, and the least recently used if there are too many.
func (pg *pages) dropContents() {
	slices.SortStableFunc(pg.read, func(a, b *page) int { return b.usedAt.Compare(a.usedAt) })
	kept := 0
	pg.read = slices.DeleteFunc(pg.read, func(p *page) bool {
		if kept += p.Segments; kept > maxReadSegments || pg.now.Sub(p.usedAt) > contentLife {
			p.content = nil
		}
		return p.content == nil
	})
}

// sourcesIn returns the paged segments that have verdicts in a block, for a reader. It loads no page.
func (pg *pages) sourcesIn(f *fill, block uint64) (sources []model.Source, err error) {
	for _, p := range f.pagesOf(block) {
		switch {
		case p.destroyed:
		case p.failure != nil:
			return nil, rpc.ErrConflict.With("%v", p.failure)
		case !pg.canRead(p):
			return nil, rpc.ErrNotReady.With("the parked events of %s are listed in %v, and no store that has it answers: %v",
				f.nameOfBlock(block), p.File, pg.fileOf(p).source().Stores)
		case pg.contentOf(p) == nil:
			err = ErrAgain
		default:
			for i := range p.content.segments {
				if paged := &p.content.segments[i]; slices.Contains(paged.Blocks, keyOf(f.Number, block)) {
					sources = append(sources, pg.sourceOf(paged))
				}
			}
		}
	}
	return sources, err
}

func (pg *pages) sourceOf(paged *pagedSeg) model.Source {
	s := newSeg(paged.id, paged.segRecord)
	for _, held := range paged.copies {
		if st := pg.members.storeAt(held.index()); st.Standing != model.Absent {
			s.sightCopy(st, 0)
		}
	}
	return s.source()
}
