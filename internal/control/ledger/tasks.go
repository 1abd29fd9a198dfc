package ledger

import (
	"container/heap"
	"slices"
	"time"

	"valmont.example/kestrel/internal/control/commitlog"
	"valmont.example/kestrel/internal/proto/nodeapi"
)

// task is a segment to judge, a loser to compare with its winners, or else a block to archive.
type task struct {
	seg        *seg
	comparison contest
	block      blockKey
	failures   int
	holders    []*lease // oldest first; none while it is queued
	bytes      int64    // the size of its inputs, plus fixedBytes
	menus      []string // the menus that it needs and that some node has refused
	leased     []uint64 // the numbers of all its leases so far, if it judges a kept result
	// These fields belong to gates.go.
	gate         gate
	unforeseen   []string  // the menus with conditions that a node has found in the segment, against the ledger's forecast
	partlyOpenAt time.Time // since when some of its blocks have been open while others wait for payloads
	first        bool      // it has its place in the queue as part of the run that goes first

	// These fields say how often the task has stalled, and where and when it last did.
	stalls    int
	stalledOn string
	stalledAt time.Time
}

// contest is what a task knows of the comparison that it is for (comparisons.go).
type contest interface {
	Describe() *nodeapi.Task
	StartAgain()
}

func segmentFirst(a, b *task) bool {
	if a.seg.hastened != b.seg.hastened {
		return a.seg.hastened
	}
	return byTurn(a, b) < 0
}

// byTurn puts the tasks of the run that goes first ahead of the others, and otherwise the oldest first.
func byTurn(a, b *task) int {
	switch {
	case a.first == b.first:
		return byOrder(a.seg, b.seg)
	case a.first:
		return -1
	}
	return 1
}

func blockFirst(a, b *task) bool { return a.block.compare(b.block) < 0 }

// tasks queues the work of stage two.
type tasks struct {
	*txn
	commits *commitlog.Log
	gates   *gates

	judges, suspects, archives, comparisons queue[*task] // oldest first
	later                                   timers[*task]
	disordered                              bool // judges has a hastened segment out of its place
	paged                                   int  // segments that wait in pages, and so have no task yet

	shut       []*task // the tasks that have left the queues because their gates are shut
	pagedShut  int     // those of paged whose gates are shut
	reviewedIn uint64  // the gates' epoch at the last review
}

// waiting counts the tasks of one kind that are queued, or will be.
func (ts *tasks) waiting(j job) int {
	if j == judgeJob {
		return ts.judges.Len() + max(ts.paged-ts.pagedShut, 0)
	}
	return ts.queueOf(j).Len()
}

// hasten has a parked segment judged ahead of the others, from the next call of reorder on.
func (ts *tasks) hasten(s *seg) {
	if s.hasten() {
		ts.disordered = true
	}
}

func (ts *tasks) reorder() {
	if ts.disordered {
		heap.Init(&ts.judges)
		ts.disordered = false
	}
}

func (ts *tasks) queueOf(j job) *queue[*task] {
	return [jobs]*queue[*task]{archiveJob: &ts.archives, compareJob: &ts.comparisons, judgeJob: &ts.judges, suspectsJob: &ts.suspects}[j]
}

func (ts *tasks) add(t *task) {
	if !ts.gates.admits(t) {
		ts.shut = append(ts.shut, t)
		return
	}
	t.first = t.seg != nil && ts.gates.ofTask(t).first
	ts.queueOf(t.job()).add(t)
}

// reviewGates queues the tasks whose gates have opened, and drops those that are no longer wanted. If a command may have
// shut gates or changed the order, it sorts the queued tasks afresh too.
func (ts *tasks) reviewGates(wanted func(*seg) bool) {
	var again []*task
	if ts.reviewedIn != ts.gates.epoch {
		again = slices.Concat(ts.judges.items, ts.suspects.items)
		ts.reviewedIn, ts.judges.items, ts.suspects.items = ts.gates.epoch, nil, nil
	}
	ts.shut = slices.DeleteFunc(ts.shut, func(t *task) bool {
		if !wanted(t.seg) {
			return true
		}
		opened := ts.gates.admits(t)
		if opened {
			again = append(again, t)
		}
		return opened
	})
	for _, t := range again {
		ts.add(t)
	}
}

func (ts *tasks) considerArchive(f *fill, number uint64) {
	if w := f.open[number]; w != nil && w.hasTask {
		return
	}
	if _, ok := f.archivable(number); ok {
		f.work(number).hasTask = true
		ts.add(&task{block: keyOf(f.Number, number)})
	}
}

// nextQueue returns the queue to serve next, or nil. Archiving and comparing go first, because they complete blocks
// and free room, and are little work.
func (ts *tasks) nextQueue(suspects bool) *queue[*task] {
	for j := range jobs {
		if suspects == (j == suspectsJob) && ts.queueOf(j).Len() > 0 && ts.mayLease(j) {
			return ts.queueOf(j)
		}
	}
	return nil
}

func (ts *tasks) mayLease(j job) bool {
	return ts.commits.Established() && (j == archiveJob || j == compareJob || !ts.gates.allHeld())
}

// HasTasks reports whether Lease may have something other than suspects for some node.
func (ts *tasks) HasTasks() bool { return ts.nextQueue(false) != nil }
