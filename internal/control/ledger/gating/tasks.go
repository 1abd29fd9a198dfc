package gating

import (
	"container/heap"
	"slices"
	"time"

	"valmont.example/kestrel/internal/control/commitlog"
	"valmont.example/kestrel/internal/control/ledger/persist"
	"valmont.example/kestrel/internal/control/ledger/queues"
	"valmont.example/kestrel/internal/control/ledger/timeline"
	"valmont.example/kestrel/internal/control/ledger/tracker"
	"valmont.example/kestrel/internal/proto/nodeapi"
)

// Task is a segment to judge, a loser to compare with its winners, or else a block to archive.
type Task struct {
	Seg        *tracker.Segment
	Comparison contest
	Block      persist.BlockKey
	Failures   int
	Holders    []*Lease // oldest first; none while it is queued
	Bytes      int64    // the size of its inputs, plus FixedBytes
	Menus      []string // the menus that it needs and that some node has refused
	Leased     []uint64 // the numbers of all its leases so far, if it judges a kept result
	// These fields belong to gates.go.
	gate         timeline.Gate
	Unforeseen   []string  // the menus with conditions that a node has found in the segment, against the ledger's forecast
	partlyOpenAt time.Time // since when some of its blocks have been open while others wait for payloads
	First        bool      // it has its place in the queue as part of the run that goes first

	// These fields say how often the task has stalled, and where and when it last did.
	Stalls    int
	StalledOn string
	StalledAt time.Time
}

// contest is what a task knows of the comparison that it is for (custody/comparisons.go).
type contest interface {
	Describe() *nodeapi.Task
	StartAgain()
}

func segmentFirst(a, b *Task) bool {
	if a.Seg.Hastened != b.Seg.Hastened {
		return a.Seg.Hastened
	}
	return ByTurn(a, b) < 0
}

// ByTurn puts the tasks of the run that goes first ahead of the others, and otherwise the oldest first.
func ByTurn(a, b *Task) int {
	switch {
	case a.First == b.First:
		return tracker.ByOrder(a.Seg, b.Seg)
	case a.First:
		return -1
	}
	return 1
}

func blockFirst(a, b *Task) bool { return a.Block.Compare(b.Block) < 0 }

// Tasks queues the work of stage two.
type Tasks struct {
	*persist.Txn
	commits *commitlog.Log
	Gates   *Gates

	Judges, Suspects, archives, comparisons queues.Queue[*Task] // oldest first
	Later                                   queues.Timers[*Task]
	disordered                              bool // judges has a hastened segment out of its place
	Paged                                   int  // segments that wait in pages, and so have no task yet

	Shut       []*Task // the tasks that have left the queues because their gates are shut
	PagedShut  int     // those of paged whose gates are shut
	reviewedIn uint64  // the gates' epoch at the last review
}

func NewTasks(tx *persist.Txn, commits *commitlog.Log, gates *Gates) *Tasks {
	return &Tasks{
		Txn: tx, commits: commits, Gates: gates,
		Judges: queues.Queue[*Task]{Before: segmentFirst}, Suspects: queues.Queue[*Task]{Before: segmentFirst}, archives: queues.Queue[*Task]{Before: blockFirst},
		comparisons: queues.Queue[*Task]{Before: blockFirst}, Later: queues.NewTimers[*Task](),
	}
}

// Waiting counts the tasks of one kind that are queued, or will be.
func (ts *Tasks) Waiting(j Job) int {
	if j == JudgeJob {
		return ts.Judges.Len() + max(ts.Paged-ts.PagedShut, 0)
	}
	return ts.QueueOf(j).Len()
}

// Hasten has a parked segment judged ahead of the others, from the next call of reorder on.
func (ts *Tasks) Hasten(s *tracker.Segment) {
	if s.Hasten() {
		ts.disordered = true
	}
}

func (ts *Tasks) Reorder() {
	if ts.disordered {
		heap.Init(&ts.Judges)
		ts.disordered = false
	}
}

func (ts *Tasks) QueueOf(j Job) *queues.Queue[*Task] {
	return [Jobs]*queues.Queue[*Task]{archiveJob: &ts.archives, compareJob: &ts.comparisons, JudgeJob: &ts.Judges, SuspectsJob: &ts.Suspects}[j]
}

func (ts *Tasks) Add(t *Task) {
	if !ts.Gates.Admits(t) {
		ts.Shut = append(ts.Shut, t)
		return
	}
	t.First = t.Seg != nil && ts.Gates.OfTask(t).First
	ts.QueueOf(t.Job()).Add(t)
}

// ReviewGates queues the tasks whose gates have opened, and drops those that are no longer wanted. If a command may have
// shut gates or changed the order, it sorts the queued tasks afresh too.
func (ts *Tasks) ReviewGates(wanted func(*tracker.Segment) bool) {
	var again []*Task
	if ts.reviewedIn != ts.Gates.epoch {
		again = slices.Concat(ts.Judges.Items, ts.Suspects.Items)
		ts.reviewedIn, ts.Judges.Items, ts.Suspects.Items = ts.Gates.epoch, nil, nil
	}
	ts.Shut = slices.DeleteFunc(ts.Shut, func(t *Task) bool {
		if !wanted(t.Seg) {
			return true
		}
		opened := ts.Gates.Admits(t)
		if opened {
			again = append(again, t)
		}
		return opened
	})
	for _, t := range again {
		ts.Add(t)
	}
}

func (ts *Tasks) ConsiderArchive(f *timeline.Fill, number uint64) {
	if w := f.Open[number]; w != nil && w.HasTask {
		return
	}
	if _, ok := f.Archivable(number); ok {
		f.Work(number).HasTask = true
		ts.Add(&Task{Block: persist.KeyOf(f.Number, number)})
	}
}

// NextQueue returns the queue to serve next, or nil. Archiving and comparing go first, because they complete blocks
// and free room, and are little work.
func (ts *Tasks) NextQueue(suspects bool) *queues.Queue[*Task] {
	for j := range Jobs {
		if suspects == (j == SuspectsJob) && ts.QueueOf(j).Len() > 0 && ts.MayLease(j) {
			return ts.QueueOf(j)
		}
	}
	return nil
}

func (ts *Tasks) MayLease(j Job) bool {
	return ts.commits.Established() && (j == archiveJob || j == compareJob || !ts.Gates.allHeld())
}

// HasTasks reports whether Lease may have something other than suspects for some node.
func (ts *Tasks) HasTasks() bool { return ts.NextQueue(false) != nil }

const (
	// troubledAfter is the number of failures after which a task no longer counts as work that stage two has in hand.
	troubledAfter = 3
	// SurveyPausePerTask keeps the surveys of a very long queue, as after an upgrade, to a fraction of the leader's time.
	SurveyPausePerTask = 2 * time.Microsecond
)

// Pageable reports whether a task is queued, and its segment needs nothing but stage two.
func (t *Task) Pageable() bool {
	s := t.Seg
	return len(t.Holders) == 0 && s.Parked() && !s.Gone && s.Danger == tracker.Safe && s.Copier == nil && len(s.Copies) > 0 &&
		s.Salvage == nil && s.Kept == nil && len(s.Deferred) == 0 && len(s.Crashes) == 0 && !s.Contested &&
		!slices.ContainsFunc(s.Copies, func(c tracker.Copy) bool { return !c.Lasting() || !c.Store.Inventoried })
}

func (t *Task) Troubled() bool { return t.Failures >= troubledAfter || len(t.Menus) > 0 }
