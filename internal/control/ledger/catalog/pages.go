package catalog

import (
	"fmt"
	"slices"
	"sort"
	"time"

	"valmont.example/kestrel/internal/control/commitlog"
	"valmont.example/kestrel/internal/control/ledger/bulletin"
	"valmont.example/kestrel/internal/control/ledger/gating"
	"valmont.example/kestrel/internal/control/ledger/persist"
	"valmont.example/kestrel/internal/control/ledger/roster"
	"valmont.example/kestrel/internal/control/ledger/timeline"
	"valmont.example/kestrel/internal/control/ledger/tracker"
	"valmont.example/kestrel/internal/control/pagefile"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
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
// This file has the table of pages. filer/pageout.go writes pages, filer/pagein.go loads them, and pagechecks.go compares them with
// what the stores report. filer/pagerecall.go gets the records of a destroyed page back from the stores.

const (
	PagePrefix = "page/"
	// DefaultPageSegments makes a page of about 200 KB, which holds about a minute of the largest site's beam.
	DefaultPageSegments = 8192
	// contentLife is how long a page's content stays in memory after its last use.
	contentLife = 2 * time.Second
	// maxReadSegments bounds the segments in the contents that are in memory.
	maxReadSegments = 24 * DefaultPageSegments
)

func decodePage(text []byte, takenOut []uint64) (*timeline.PageContent, error) {
	entries, err := pagefile.Decode(text)
	if err != nil {
		return nil, err
	}
	entries = slices.DeleteFunc(entries, func(e pagefile.Entry) bool {
		_, void := slices.BinarySearch(takenOut, e.ID.Name)
		return void
	})
	c := &timeline.PageContent{Segments: make([]timeline.PagedSeg, len(entries)), ByID: make(map[segment.ID]*timeline.PagedSeg, len(entries)), ByStore: map[int][]segment.ID{}}
	for i, entry := range entries {
		s := &c.Segments[i]
		if s.Copies, err = s.Decode(entry.Record, nil); err != nil {
			return nil, err
		}
		s.ID, c.ByID[entry.ID] = entry.ID, s
		for _, held := range s.Copies {
			c.ByStore[held.Index()] = append(c.ByStore[held.Index()], s.ID)
		}
	}
	return c, nil
}

// Pages is the table of pages. It also reads their contents from the stores.
type Pages struct {
	*persist.Txn
	commits  *commitlog.Log
	fills    *timeline.Fills
	members  *roster.Members
	History  *bulletin.History
	tasks    *gating.Tasks
	segments *Segments
	Volumes  *Volumes

	List   []*timeline.Page // in the order of their turns
	ByName map[uint64]*timeline.Page
	Read   []*timeline.Page // those whose content is in memory
	Count  int              // the segments in pages that are not destroyed
	// Recalled is the destroyed pages that have left the table, by commits that may not be safe yet.
	Recalled []RecalledPage
}

func NewPages(
	tx *persist.Txn, commits *commitlog.Log, fills *timeline.Fills, members *roster.Members, history *bulletin.History, tasks *gating.Tasks,
	segments *Segments, volumes *Volumes,
) *Pages {
	return &Pages{Txn: tx, commits: commits, fills: fills, members: members, History: history, tasks: tasks, segments: segments, Volumes: volumes, ByName: map[uint64]*timeline.Page{}}
}

func (pg *Pages) Load(_ string, summary *pagefile.Summary) error {
	pg.List = append(pg.List, &timeline.Page{Summary: *summary})
	return nil
}

// Resume enters the pages that Load has read, once the records of their files have been read too.
func (pg *Pages) Resume() error {
	stored := pg.List
	pg.List = nil
	for _, p := range stored {
		key := persist.NumberedKey(PagePrefix, p.File.Name)
		if pg.FileOf(p) == nil {
			return fmt.Errorf("ledger record %s: %w", key, timeline.ErrOutOfPlace)
		}
		for _, holder := range p.Holders {
			st, err := pg.members.StoredStore(int(holder.Store))
			if err != nil {
				return fmt.Errorf("ledger record %s: %w", key, err)
			}
			p.MovedHolder = p.MovedHolder || st.Node.Rack != int(holder.Rack)
		}
		pg.Add(p)
	}
	return nil
}

func (pg *Pages) FileOf(p *timeline.Page) *tracker.Segment { return pg.segments.ByID[p.File] }

// HoldersOf lists the stores that have copies of a page's segments.
func (pg *Pages) HoldersOf(p *timeline.Page) []*tracker.Store {
	stores := make([]*tracker.Store, len(p.Holders))
	for i, holder := range p.Holders {
		stores[i] = pg.members.StoreAt(int(holder.Store))
	}
	return stores
}

// Add enters a page whose file has a record.
func (pg *Pages) Add(p *timeline.Page) {
	p.Blocks, p.Destroyed = map[ids.Fill]ids.Set{}, pg.FileOf(p).Gone
	for _, k := range pg.FileOf(p).Blocks {
		blocks := p.Blocks[k.Fill()]
		blocks.Add(ids.One(k.Block()))
		p.Blocks[k.Fill()] = blocks
	}
	for number := range p.Blocks {
		f := pg.fills.Get(number)
		f.Pages = append(f.Pages, p)
		f.IncludePage(p)
	}
	at := sort.Search(len(pg.List), func(i int) bool { return pg.List[i].Turn > p.Turn })
	pg.List, pg.ByName[p.File.Name] = slices.Insert(pg.List, at, p), p
	if !p.Destroyed {
		pg.CountSegments(p, 1)
		p.Urgent = pg.fills.AnyClosed(pg.FileOf(p).Blocks) || len(p.TakenOut) > 0 // either happened while the page counted as destroyed
	}
}

// Remove takes a page out of the table, and has its file deleted once the present commit is safe.
func (pg *Pages) Remove(p *timeline.Page) {
	isIt := func(other *timeline.Page) bool { return other == p }
	for number := range p.Blocks {
		f := pg.fills.Get(number)
		f.Pages = slices.DeleteFunc(f.Pages, isIt)
		f.ReviewPages()
	}
	pg.List, pg.Read = slices.DeleteFunc(pg.List, isIt), slices.DeleteFunc(pg.Read, isIt)
	delete(pg.ByName, p.File.Name)
	if !p.Destroyed {
		pg.CountSegments(p, -1)
	}
	pg.segments.Discard(pg.FileOf(p), tracker.InTheLedger)
	pg.Dirty[persist.NumberedKey(PagePrefix, p.File.Name)] = nil
	if p.RollIn != 0 {
		pg.Cold[persist.NumberedKey(RollPrefix, p.File.Name)] = nil
	}
	p.Loaded, p.Content, p.Checks = true, nil, nil
}

func (pg *Pages) CountSegments(p *timeline.Page, sign int) {
	pg.Count += sign * p.Segments
	pg.tasks.Paged = pg.Count
	for i, st := range pg.HoldersOf(p) {
		st.Paged += sign * int(p.Holders[i].Copies)
	}
}

// CanRead reports whether a page's content is in memory, or on a store that answers.
func (pg *Pages) CanRead(p *timeline.Page) bool {
	return !p.Destroyed && (p.Content != nil || p.Failure == nil && slices.ContainsFunc(pg.FileOf(p).Copies, tracker.Copy.Usable))
}

// ContentOf returns a page's content, or nil while it is being fetched.
func (pg *Pages) ContentOf(p *timeline.Page) *timeline.PageContent {
	if p.UsedAt = pg.Now; p.Content == nil && p.Fetch == nil {
		p.Fetch = &timeline.Fetch{ID: p.File, Take: func(text []byte) { pg.TakeContent(p, text) }}
		pg.Volumes.Fetches = append(pg.Volumes.Fetches, p.Fetch)
	}
	return p.Content
}

func (pg *Pages) TakeContent(p *timeline.Page, text []byte) {
	content, err := decodePage(text, p.TakenOut)
	if err == nil && p.AwaitsJudging() && pg.dropForeign(p, content) {
		content, err = decodePage(text, p.TakenOut)
	}
	if p.Fetch = nil; err == nil && len(content.Segments) != p.Segments {
		err = timeline.ErrOutOfPlace
	}
	if err != nil {
		p.Failure = fmt.Errorf("%v cannot be read: %w", p.File, err)
		pg.History.Record("ledger", "record damaged", p.Failure.Error())
		return
	}
	if len(p.TakenOut) > 0 && p.AwaitsJudging() { // Holders still counts the copies of guessed and foreign records
		pg.CountSegments(p, -1)
		for i, h := range p.Holders {
			p.Holders[i].Copies = int32(len(content.ByStore[int(h.Store)]))
		}
		pg.CountSegments(p, 1)
	}
	p.Content, p.UsedAt, pg.Read = content, pg.Now, append(pg.Read, p)
}

// DropContents frees the contents that have not been used lately, and the least recently used if there are too many.
func (pg *Pages) DropContents() {
	slices.SortStableFunc(pg.Read, func(a, b *timeline.Page) int { return b.UsedAt.Compare(a.UsedAt) })
	kept := 0
	pg.Read = slices.DeleteFunc(pg.Read, func(p *timeline.Page) bool {
		if kept += p.Segments; kept > maxReadSegments || pg.Now.Sub(p.UsedAt) > contentLife {
			p.Content = nil
		}
		return p.Content == nil
	})
}

// SourcesIn returns the paged segments that have verdicts in a block, for a reader. It loads no page.
func (pg *Pages) SourcesIn(f *timeline.Fill, block uint64) (sources []model.Source, err error) {
	for _, p := range f.PagesOf(block) {
		switch {
		case p.Destroyed:
		case p.Failure != nil:
			return nil, rpc.ErrConflict.With("%v", p.Failure)
		case !pg.CanRead(p):
			return nil, rpc.ErrNotReady.With("the parked events of %s are listed in %v, and no store that has it answers: %v",
				f.NameOfBlock(block), p.File, pg.FileOf(p).Source().Stores)
		case pg.ContentOf(p) == nil:
			err = ErrAgain
		default:
			for i := range p.Content.Segments {
				if paged := &p.Content.Segments[i]; slices.Contains(paged.Blocks, persist.KeyOf(f.Number, block)) {
					sources = append(sources, pg.sourceOf(paged))
				}
			}
		}
	}
	return sources, err
}

func (pg *Pages) sourceOf(paged *timeline.PagedSeg) model.Source {
	s := tracker.NewSegment(paged.ID, paged.Record)
	for _, held := range paged.Copies {
		if st := pg.members.StoreAt(held.Index()); st.Standing != model.Absent {
			s.SightCopy(st, 0)
		}
	}
	return s.Source()
}

// dropForeign takes the segments of other fills out of a page that was taken back. The ledger has its own records of those.
func (pg *Pages) dropForeign(p *timeline.Page, content *timeline.PageContent) (dropped bool) {
	for _, paged := range content.Segments {
		if !slices.ContainsFunc(paged.Blocks, func(k persist.BlockKey) bool { return p.Blocks[k.Fill()] == nil }) {
			continue
		}
		pg.CountSegments(p, -1)
		p.Segments, p.TakenOut, dropped = p.Segments-1, append(p.TakenOut, paged.ID.Name), true
		pg.CountSegments(p, 1)
	}
	slices.Sort(p.TakenOut)
	return dropped
}

// RecalledPage is a page whose lists the stores must keep until a commit is safe.
type RecalledPage struct{ Name, Commit uint64 }

// toRecall returns nodeapi.PageOrders.Recall for a store.
func (pg *Pages) toRecall(st *tracker.Store) (names []uint64) {
	for s := range pg.segments.Gone {
		p := pg.ByName[s.ID.Name]
		if s.ID.Kind == segment.Page && p != nil && (!st.Inventoried || p.Recall == nil || p.Recall.Answered[st] != st.Inventory) {
			names = append(names, s.ID.Name)
		}
	}
	pg.Recalled = slices.DeleteFunc(pg.Recalled, func(r RecalledPage) bool { return r.Commit <= pg.commits.Safe().Seq })
	for _, r := range pg.Recalled {
		if !st.Inventoried {
			names = append(names, r.Name)
		}
	}
	slices.Sort(names)
	return names
}

// takeRecords takes the records that a store gives back, and notes the lists for which it has none.
func (pg *Pages) takeRecords(st *tracker.Store, report nodeapi.PageReport) {
	for _, name := range report.WithoutRecords {
		if p := pg.ByName[name]; p != nil && !p.Destroyed && p.Holders.Find(st.Node.Index).Copies > 0 {
			p.CheckBy(st).ToList = true
		}
	}
	for _, list := range report.Recalled {
		p := pg.ByName[list.Page]
		if p == nil || p.Recall == nil || len(list.Records) != len(list.Segments) {
			continue
		}
		p.Recall.Answered[st] = st.Inventory
		p.RecallRecords(list.Segments, list.Records)
	}
}

const RollPrefix = persist.ColdPrefix + "roll/"
