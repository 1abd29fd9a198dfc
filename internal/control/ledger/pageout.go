package ledger

import (
	"bytes"
	"cmp"
	"container/heap"
	"maps"
	"slices"
	"time"

	"valmont.example/kestrel/internal/control/commitlog"
	"valmont.example/kestrel/internal/control/pagefile"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/nodeapi"
)

// This file chooses the waiting segments whose records leave the memory, and writes their pages.

const (
	// troubledAfter is the number of failures after which a task no longer counts as work that stage two has in hand.
	troubledAfter = 3
	// surveyPausePerTask keeps the surveys of a very long queue, as after an upgrade, to a fraction of the leader's time.
	surveyPausePerTask = 2 * time.Microsecond
)

// paging moves the records of waiting segments into pages, and back.
type paging struct {
	*txn
	commits     *commitlog.Log
	fills       *fills
	members     *members
	tasks       *tasks
	repairQueue *repairQueue
	segments    *segments
	pages       *pages
	deletions   *deletions

	size       int // the segments in a page
	draft      *pageDraft
	queue      queueSurvey
	surveyedAt time.Time
	printedAt  time.Time
	overdue    map[*store]bool // the stores whose paged copies are to be replaced now
}

// pageDraft is a page on its way to the stores.
type pageDraft struct {
	nodeapi.Manifest
	tasks    []*task
	entries  []pagefile.Entry
	turn     uint64
	setAside bool
	began    time.Time
	unsent   []*store
	targets  int
	file     segment.ID        // as the first store has offered it
	written  map[*store]uint64 // the inventory during or after which each store has offered it
}

// queueSurvey divides the queued tasks on buffer segments into groups.
type queueSurvey struct {
	// inHand counts the tasks that stage two can do before it needs the first page.
	inHand int
	// spare is the tasks that can go into a page. It leaves out the oldest, which stage two is about to need. It also
	// leaves out the newest, since their losers are still being offered and are deleted sooner if the winner is in memory.
	spare []*task
	// troubled is the tasks that can go into a page, and that the farm keeps failing or refusing.
	troubled []*task
	// shut is the tasks that can go into a page, and of whose blocks none may be judged yet. Like spare, it leaves out the
	// oldest and the newest.
	shut []*task
	// ready lists the pages that have work for stage two, in the order in which it needs them.
	ready []*page
}

// step does one tick's share of writing, checking and loading pages.
func (pa *paging) step() {
	if len(pa.pages.list) == 0 && pa.draft == nil && pa.queued() <= 2*pa.size {
		return
	}
	pa.pages.dropContents()
	pa.noteDestroyed()
	pa.restoreRecalled()
	pa.noteOverdue()
	pa.readForChecks()
	pa.givePrints()
	if pa.draft != nil {
		pa.finishDraft()
	}
	if len(pa.dirty) >= filingPause || pa.now.Sub(pa.surveyedAt).Abs() < surveyPausePerTask*time.Duration(pa.queued()) {
		return
	}
	pa.survey()
	if !pa.loadDue() && pa.draft == nil && pa.commits.Established() {
		pa.beginDraft()
	}
	pa.queue = queueSurvey{}
}

func (pa *paging) queued() int {
	return pa.tasks.judges.Len() + pa.tasks.later.Len() + len(pa.tasks.shut)
}

// pageable reports whether a task is queued, and its segment needs nothing but stage two.
func (t *task) pageable() bool {
	s := t.seg
	return len(t.holders) == 0 && s.parked() && !s.Gone && s.danger == safe && s.copier == nil && len(s.copies) > 0 &&
		s.Salvage == nil && s.Kept == nil && len(s.Deferred) == 0 && len(s.Crashes) == 0 && !s.Contested &&
		!slices.ContainsFunc(s.copies, func(c replica) bool { return !c.lasting() || !c.store.inventoried })
}

func (t *task) troubled() bool { return t.failures >= troubledAfter || len(t.menus) > 0 }

func byArrival(a, b *task) int { return byOrder(a.seg, b.seg) }

// goesFirst reports whether a page had work of the run that goes first, when sortPages last looked.
func (p *page) goesFirst() bool { return p.gate.first && !p.SetAside }

// sortPages divides the pages into those with some open block, and the others.
func (pa *paging) sortPages() (ready, shut []*page) {
	var first []*page
	pa.tasks.pagedShut = 0
	for _, p := range pa.pages.list {
		switch p.gate = pa.tasks.gates.look(&p.gate, pa.pages.fileOf(p).Blocks, nil); {
		case p.destroyed:
		case !p.gate.open:
			shut, pa.tasks.pagedShut = append(shut, p), pa.tasks.pagedShut+p.Segments
		case p.goesFirst():
			first = append(first, p)
		default:
			ready = append(ready, p)
		}
	}
	return append(first, ready...), shut
}

// precedes returns a function that reports whether a task's turn comes before that of the first readable page in a list.
func (pa *paging) precedes(list []*page) func(*task) bool {
	at := slices.IndexFunc(list, pa.pages.canRead)
	return func(t *task) bool {
		if at >= 0 && t.first != list[at].goesFirst() {
			return t.first
		}
		return at < 0 || t.seg.Order < list[at].Turn
	}
}

// middleOf leaves out the tasks that should stay in memory: the first, up to that many, and the last. It returns nothing
// unless the rest would fill a page.
func (pa *paging) middleOf(tasks []*task, first int) []*task {
	from, to := min(first, pa.size+pa.size/2), len(tasks)-pa.size/2
	if to-from < pa.size {
		return nil
	}
	slices.SortFunc(tasks, byTurn)
	return tasks[from:to]
}

// surveyShut returns the tasks for queueSurvey.shut.
func (pa *paging) surveyShut(pages []*page) []*task {
	var shut []*task
	oldest, isEarly := 0, pa.precedes(pages)
	for _, t := range pa.tasks.shut {
		if t.pageable() && !pa.tasks.gates.ofTask(t).open {
			if shut, t.first = append(shut, t), false; isEarly(t) {
				oldest++
			}
		}
	}
	return pa.middleOf(shut, oldest)
}

func (pa *paging) survey() {
	ready, shutPages := pa.sortPages()
	q, isEarly := queueSurvey{ready: ready, shut: pa.surveyShut(shutPages)}, pa.precedes(ready)
	oldest := 0 // the spare tasks that come before the first page
	look := func(t *task) {
		switch {
		case t.job() != judgeJob || !t.seg.awaitsJudging() || t.seg.silent():
		case t.troubled() && t.pageable():
			q.troubled = append(q.troubled, t)
		case !t.troubled():
			early := isEarly(t)
			if early {
				q.inHand++
			}
			if t.pageable() {
				if q.spare = append(q.spare, t); early {
					oldest++
				}
			}
		}
	}
	for _, t := range pa.tasks.judges.items {
		look(t)
	}
	for _, waiting := range pa.tasks.later.items {
		look(waiting.item)
	}
	q.spare = pa.middleOf(q.spare, oldest)
	pa.queue, pa.surveyedAt = q, pa.now
}

// beginDraft begins a page, if there are enough tasks for one. A page of troubled tasks goes to the end of the queue, so
// that they neither fill the memory nor keep stage two from the pages behind them.
func (pa *paging) beginDraft() {
	d := &pageDraft{began: pa.now, written: map[*store]uint64{}}
	switch q := pa.queue; {
	case pa.members.racks((*store).takesIndex) < 2:
		return
	case len(q.troubled) >= 2*pa.size:
		slices.SortFunc(q.troubled, byArrival)
		d.tasks, d.turn, d.setAside = slices.Clone(q.troubled[pa.size:2*pa.size]), pa.next(), true
	case len(q.spare) >= pa.size:
		d.tasks, d.turn = slices.Clone(q.spare[:pa.size]), q.spare[0].seg.Order
	case len(q.shut) >= pa.size:
		d.tasks, d.turn = slices.Clone(q.shut[:pa.size]), q.shut[0].seg.Order
	default:
		return
	}
	for _, t := range d.tasks {
		d.entries = append(d.entries, pagefile.Entry{ID: t.seg.id, Record: t.seg.appendRecord(nil)})
	}
	d.Name, d.Text = pa.next(), pagefile.Encode(d.entries)
	d.unsent = pa.members.indexTargets(d.Name, nil)
	d.targets, pa.draft = len(d.unsent), d
}

// orderDraft tells a store to write the new page, if it is one of the stores chosen for that.
func (pa *paging) orderDraft(st *store, orders *nodeapi.PageOrders) {
	if d := pa.draft; d != nil && slices.Contains(d.unsent, st) {
		orders.Write = &d.Manifest
		d.unsent = slices.DeleteFunc(d.unsent, func(other *store) bool { return other == st })
	}
}

// takeDraftCopy records that a store has written the new page, and reports whether id is that page.
func (pa *paging) takeDraftCopy(st *store, id segment.ID) bool {
	d := pa.draft
	if d == nil || id.Kind != segment.Page || id.Name != d.Name {
		return false
	}
	if d.file = cmp.Or(d.file, id); d.file == id {
		d.written[st] = st.inventory
	}
	return true
}

// finishDraft replaces the records of the draft's segments by its page, once that is on two racks. It gives the draft up
// if any of the segments has changed meanwhile.
func (pa *paging) finishDraft() {
	d, waited := pa.draft, pa.now.Sub(pa.draft.began)
	file := newSeg(d.file, segRecord{Order: d.Name})
	for _, st := range pa.members.stores {
		if seen, offered := d.written[st]; offered {
			file.sightCopy(st, seen)
		}
	}
	if file.draftSafe() != proven || len(file.copies) < d.targets && waited < manifestPatience {
		if waited > SilentAfter {
			pa.draft = nil
		}
		return
	}
	pa.draft = nil
	p, blocks := &page{Summary: pagefile.Summary{File: file.id, Segments: len(d.tasks), Turn: d.turn, SetAside: d.setAside}}, map[blockKey]bool{}
	var record []byte
	for i, t := range d.tasks {
		if record = t.seg.appendRecord(record[:0]); !t.pageable() || !bytes.Equal(record, d.entries[i].Record) {
			return
		}
		for _, c := range t.seg.copies {
			p.Holders.Add(c.store.Node.Index, c.store.Node.Rack)
		}
		for _, k := range t.seg.Blocks {
			blocks[k] = true
		}
	}
	file.becomePage(slices.SortedFunc(maps.Keys(blocks), blockKey.compare))
	pa.segments.adopt(file)
	pa.pages.add(p)
	pa.dirty[numberedKey(pagePrefix, d.Name)] = &p.Summary
	pa.dropRecords(d.tasks, file.Blocks)
	pa.pages.takeContent(p, d.Text)
	pa.print(p)
	for _, st := range pa.pages.holdersOf(p) {
		p.checkBy(st).toList = true
	}
}

// dropRecords takes segments that are now in a page out of the task queue, their blocks and the table of segments.
func (pa *paging) dropRecords(paged []*task, blocks []blockKey) {
	isPaged := make(map[*seg]bool, len(paged))
	for _, t := range paged {
		isPaged[t.seg] = true
	}
	judges, later := &pa.tasks.judges, &pa.tasks.later.queue
	judges.items = slices.DeleteFunc(judges.items, func(t *task) bool { return isPaged[t.seg] })
	later.items = slices.DeleteFunc(later.items, func(t timer[*task]) bool { return isPaged[t.item.seg] })
	heap.Init(judges)
	heap.Init(later)
	for _, k := range blocks {
		f := pa.fills.get(k.fill())
		w := f.open[k.block()]
		if w == nil {
			continue
		}
		w.segments, w.parked = slices.DeleteFunc(w.segments, func(s *seg) bool { return isPaged[s] }), nil
		if len(w.segments) == 0 && !w.hasTask {
			delete(f.open, k.block())
		}
	}
	for _, t := range paged {
		pa.segments.forget(t.seg)
	}
}
