package filer

import (
	"bytes"
	"cmp"
	"container/heap"
	"maps"
	"slices"
	"time"

	"valmont.example/kestrel/internal/control/commitlog"
	"valmont.example/kestrel/internal/control/ledger/catalog"
	"valmont.example/kestrel/internal/control/ledger/custody"
	"valmont.example/kestrel/internal/control/ledger/gating"
	"valmont.example/kestrel/internal/control/ledger/persist"
	"valmont.example/kestrel/internal/control/ledger/queues"
	"valmont.example/kestrel/internal/control/ledger/roster"
	"valmont.example/kestrel/internal/control/ledger/timeline"
	"valmont.example/kestrel/internal/control/ledger/tracker"
	"valmont.example/kestrel/internal/control/pagefile"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/nodeapi"
)

// This file chooses the waiting segments whose records leave the memory, and writes their pages.

// Paging moves the records of waiting segments into pages, and back.
type Paging struct {
	*persist.Txn
	commits     *commitlog.Log
	fills       *timeline.Fills
	members     *roster.Members
	tasks       *gating.Tasks
	repairQueue *tracker.RepairQueue
	segments    *catalog.Segments
	pages       *catalog.Pages
	deletions   *custody.Deletions

	size       int // the segments in a page
	draft      *pageDraft
	queue      queueSurvey
	surveyedAt time.Time
	printedAt  time.Time
	overdue    map[*tracker.Store]bool // the stores whose paged copies are to be replaced now
}

func NewPaging(
	tx *persist.Txn, commits *commitlog.Log, fills *timeline.Fills, members *roster.Members, tasks *gating.Tasks, repairQueue *tracker.RepairQueue,
	segments *catalog.Segments, pages *catalog.Pages, deletions *custody.Deletions, pageSegments int,
) *Paging {
	return &Paging{
		Txn: tx, commits: commits, fills: fills, members: members, tasks: tasks, repairQueue: repairQueue, segments: segments,
		pages: pages, deletions: deletions, size: cmp.Or(pageSegments, catalog.DefaultPageSegments), overdue: map[*tracker.Store]bool{},
	}
}

// pageDraft is a page on its way to the stores.
type pageDraft struct {
	nodeapi.Manifest
	tasks    []*gating.Task
	entries  []pagefile.Entry
	turn     uint64
	setAside bool
	began    time.Time
	unsent   []*tracker.Store
	targets  int
	file     segment.ID                // as the first store has offered it
	written  map[*tracker.Store]uint64 // the inventory during or after which each store has offered it
}

// queueSurvey divides the queued tasks on buffer segments into groups.
type queueSurvey struct {
	// inHand counts the tasks that stage two can do before it needs the first page.
	inHand int
	// spare is the tasks that can go into a page. It leaves out the oldest, which stage two is about to need. It also
	// leaves out the newest, since their losers are still being offered and are deleted sooner if the winner is in memory.
	spare []*gating.Task
	// troubled is the tasks that can go into a page, and that the farm keeps failing or refusing.
	troubled []*gating.Task
	// shut is the tasks that can go into a page, and of whose blocks none may be judged yet. Like spare, it leaves out the
	// oldest and the newest.
	shut []*gating.Task
	// ready lists the pages that have work for stage two, in the order in which it needs them.
	ready []*timeline.Page
}

// Step does one tick's share of writing, checking and loading pages.
func (pa *Paging) Step() {
	if len(pa.pages.List) == 0 && pa.draft == nil && pa.queued() <= 2*pa.size {
		return
	}
	pa.pages.DropContents()
	pa.noteDestroyed()
	pa.restoreRecalled()
	pa.noteOverdue()
	pa.readForChecks()
	pa.givePrints()
	if pa.draft != nil {
		pa.finishDraft()
	}
	if len(pa.Dirty) >= timeline.FilingPause || pa.Now.Sub(pa.surveyedAt).Abs() < gating.SurveyPausePerTask*time.Duration(pa.queued()) {
		return
	}
	pa.survey()
	if !pa.loadDue() && pa.draft == nil && pa.commits.Established() {
		pa.beginDraft()
	}
	pa.queue = queueSurvey{}
}

func (pa *Paging) queued() int {
	return pa.tasks.Judges.Len() + pa.tasks.Later.Len() + len(pa.tasks.Shut)
}

func byArrival(a, b *gating.Task) int { return tracker.ByOrder(a.Seg, b.Seg) }

// sortPages divides the pages into those with some open block, and the others.
func (pa *Paging) sortPages() (ready, shut []*timeline.Page) {
	var first []*timeline.Page
	pa.tasks.PagedShut = 0
	for _, p := range pa.pages.List {
		switch p.Gate = pa.tasks.Gates.Look(&p.Gate, pa.pages.FileOf(p).Blocks, nil); {
		case p.Destroyed:
		case !p.Gate.Open:
			shut, pa.tasks.PagedShut = append(shut, p), pa.tasks.PagedShut+p.Segments
		case p.GoesFirst():
			first = append(first, p)
		default:
			ready = append(ready, p)
		}
	}
	return append(first, ready...), shut
}

// precedes returns a function that reports whether a task's turn comes before that of the first readable page in a list.
func (pa *Paging) precedes(list []*timeline.Page) func(*gating.Task) bool {
	at := slices.IndexFunc(list, pa.pages.CanRead)
	return func(t *gating.Task) bool {
		if at >= 0 && t.First != list[at].GoesFirst() {
			return t.First
		}
		return at < 0 || t.Seg.Order < list[at].Turn
	}
}

// middleOf leaves out the tasks that should stay in memory: the first, up to that many, and the last. It returns nothing
// unless the rest would fill a page.
func (pa *Paging) middleOf(tasks []*gating.Task, first int) []*gating.Task {
	from, to := min(first, pa.size+pa.size/2), len(tasks)-pa.size/2
	if to-from < pa.size {
		return nil
	}
	slices.SortFunc(tasks, gating.ByTurn)
	return tasks[from:to]
}

// surveyShut returns the tasks for queueSurvey.shut.
func (pa *Paging) surveyShut(pages []*timeline.Page) []*gating.Task {
	var shut []*gating.Task
	oldest, isEarly := 0, pa.precedes(pages)
	for _, t := range pa.tasks.Shut {
		if t.Pageable() && !pa.tasks.Gates.OfTask(t).Open {
			if shut, t.First = append(shut, t), false; isEarly(t) {
				oldest++
			}
		}
	}
	return pa.middleOf(shut, oldest)
}

func (pa *Paging) survey() {
	ready, shutPages := pa.sortPages()
	q, isEarly := queueSurvey{ready: ready, shut: pa.surveyShut(shutPages)}, pa.precedes(ready)
	oldest := 0 // the spare tasks that come before the first page
	look := func(t *gating.Task) {
		switch {
		case t.Job() != gating.JudgeJob || !t.Seg.AwaitsJudging() || t.Seg.Silent():
		case t.Troubled() && t.Pageable():
			q.troubled = append(q.troubled, t)
		case !t.Troubled():
			early := isEarly(t)
			if early {
				q.inHand++
			}
			if t.Pageable() {
				if q.spare = append(q.spare, t); early {
					oldest++
				}
			}
		}
	}
	for _, t := range pa.tasks.Judges.Items {
		look(t)
	}
	for _, waiting := range pa.tasks.Later.Items {
		look(waiting.Item)
	}
	q.spare = pa.middleOf(q.spare, oldest)
	pa.queue, pa.surveyedAt = q, pa.Now
}

// beginDraft begins a page, if there are enough tasks for one. A page of troubled tasks goes to the end of the queue, so
// that they neither fill the memory nor keep stage two from the pages behind them.
func (pa *Paging) beginDraft() {
	d := &pageDraft{began: pa.Now, written: map[*tracker.Store]uint64{}}
	switch q := pa.queue; {
	case pa.members.Racks((*tracker.Store).TakesIndex) < 2:
		return
	case len(q.troubled) >= 2*pa.size:
		slices.SortFunc(q.troubled, byArrival)
		d.tasks, d.turn, d.setAside = slices.Clone(q.troubled[pa.size:2*pa.size]), pa.Next(), true
	case len(q.spare) >= pa.size:
		d.tasks, d.turn = slices.Clone(q.spare[:pa.size]), q.spare[0].Seg.Order
	case len(q.shut) >= pa.size:
		d.tasks, d.turn = slices.Clone(q.shut[:pa.size]), q.shut[0].Seg.Order
	default:
		return
	}
	for _, t := range d.tasks {
		d.entries = append(d.entries, pagefile.Entry{ID: t.Seg.ID, Record: t.Seg.AppendRecord(nil)})
	}
	d.Name, d.Text = pa.Next(), pagefile.Encode(d.entries)
	d.unsent = pa.members.IndexTargets(d.Name, nil)
	d.targets, pa.draft = len(d.unsent), d
}

// OrderDraft tells a store to write the new page, if it is one of the stores chosen for that.
func (pa *Paging) OrderDraft(st *tracker.Store, orders *nodeapi.PageOrders) {
	if d := pa.draft; d != nil && slices.Contains(d.unsent, st) {
		orders.Write = &d.Manifest
		d.unsent = slices.DeleteFunc(d.unsent, func(other *tracker.Store) bool { return other == st })
	}
}

// TakeDraftCopy records that a store has written the new page, and reports whether id is that page.
func (pa *Paging) TakeDraftCopy(st *tracker.Store, id segment.ID) bool {
	d := pa.draft
	if d == nil || id.Kind != segment.Page || id.Name != d.Name {
		return false
	}
	if d.file = cmp.Or(d.file, id); d.file == id {
		d.written[st] = st.Inventory
	}
	return true
}

// finishDraft replaces the records of the draft's segments by its page, once that is on two racks. It gives the draft up
// if any of the segments has changed meanwhile.
func (pa *Paging) finishDraft() {
	d, waited := pa.draft, pa.Now.Sub(pa.draft.began)
	file := tracker.NewSegment(d.file, tracker.Record{Order: d.Name})
	for _, st := range pa.members.Stores {
		if seen, offered := d.written[st]; offered {
			file.SightCopy(st, seen)
		}
	}
	if file.DraftSafe() != tracker.Proven || len(file.Copies) < d.targets && waited < timeline.ManifestPatience {
		if waited > tracker.SilentAfter {
			pa.draft = nil
		}
		return
	}
	pa.draft = nil
	p, blocks := &timeline.Page{Summary: pagefile.Summary{File: file.ID, Segments: len(d.tasks), Turn: d.turn, SetAside: d.setAside}}, map[persist.BlockKey]bool{}
	var record []byte
	for i, t := range d.tasks {
		if record = t.Seg.AppendRecord(record[:0]); !t.Pageable() || !bytes.Equal(record, d.entries[i].Record) {
			return
		}
		for _, c := range t.Seg.Copies {
			p.Holders.Add(c.Store.Node.Index, c.Store.Node.Rack)
		}
		for _, k := range t.Seg.Blocks {
			blocks[k] = true
		}
	}
	file.BecomePage(slices.SortedFunc(maps.Keys(blocks), persist.BlockKey.Compare))
	pa.segments.Adopt(file)
	pa.pages.Add(p)
	pa.Dirty[persist.NumberedKey(catalog.PagePrefix, d.Name)] = &p.Summary
	pa.dropRecords(d.tasks, file.Blocks)
	pa.pages.TakeContent(p, d.Text)
	pa.print(p)
	for _, st := range pa.pages.HoldersOf(p) {
		p.CheckBy(st).ToList = true
	}
}

// dropRecords takes segments that are now in a page out of the task queue, their blocks and the table of segments.
func (pa *Paging) dropRecords(paged []*gating.Task, blocks []persist.BlockKey) {
	isPaged := make(map[*tracker.Segment]bool, len(paged))
	for _, t := range paged {
		isPaged[t.Seg] = true
	}
	judges, later := &pa.tasks.Judges, &pa.tasks.Later.Queue
	judges.Items = slices.DeleteFunc(judges.Items, func(t *gating.Task) bool { return isPaged[t.Seg] })
	later.Items = slices.DeleteFunc(later.Items, func(t queues.Timer[*gating.Task]) bool { return isPaged[t.Item.Seg] })
	heap.Init(judges)
	heap.Init(later)
	for _, k := range blocks {
		f := pa.fills.Get(k.Fill())
		w := f.Open[k.Block()]
		if w == nil {
			continue
		}
		w.Segments, w.Parked = slices.DeleteFunc(w.Segments, func(s *tracker.Segment) bool { return isPaged[s] }), nil
		if len(w.Segments) == 0 && !w.HasTask {
			delete(f.Open, k.Block())
		}
	}
	for _, t := range paged {
		pa.segments.Forget(t.Seg)
	}
}
