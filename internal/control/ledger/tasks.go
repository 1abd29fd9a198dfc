package ledger

import (
	"time"

	"valmont.example/kestrel/internal/format/segment"
)

// task is a segment to judge, or else a block to archive.
type task struct {
	seg      *seg
	block    blockKey
	failures int
	menus    []string // that it needs and some node has refused
	// How often it has stopped advancing, and where and when last.
	stalls    int
	stalledOn string
	stalledAt time.Time
}

func segmentFirst(a, b *task) bool { return a.seg.Order < b.seg.Order }

func blockFirst(a, b *task) bool { return a.block.compare(b.block) < 0 }

// tasks queues the work of stage two.
type tasks struct {
	*txn
	commits *commits
	answers *answers
	history *history

	judges, suspects, archives queue[*task] // oldest first
	later                      timers[*task]
}

func (ts *tasks) add(t *task) {
	switch {
	case t.seg == nil:
		ts.archives.add(t)
	case t.seg.id.Kind == segment.Buffer:
		ts.judges.add(t)
	default:
		ts.suspects.add(t)
	}
}

func (ts *tasks) considerArchive(r *run, number uint64) {
	if w := r.open[number]; w != nil && w.hasTask {
		return
	}
	if _, ok := r.archivable(number); ok {
		r.work(number).hasTask = true
		ts.add(&task{block: keyOf(r.Number, number)})
	}
}

// nextQueue is the queue to serve, or nil. Archiving goes first: it is what
// completes blocks, and there is little of it.
func (ts *tasks) nextQueue(suspects bool) *queue[*task] {
	switch {
	case !ts.commits.established():
	case suspects && ts.suspects.Len() > 0 && !ts.head.Held:
		return &ts.suspects
	case suspects:
	case ts.archives.Len() > 0:
		return &ts.archives
	case ts.judges.Len() > 0 && !ts.head.Held:
		return &ts.judges
	}
	return nil
}

// HasTasks reports whether Lease may have something other than suspects for some node.
func (ts *tasks) HasTasks() bool { return ts.nextQueue(false) != nil }

// HoldStageTwo stops or resumes the leasing of judge tasks.
func (ts *tasks) HoldStageTwo(who string, held bool, now time.Time) {
	ts.now = now
	if ts.answers.beginChange() != nil || held == ts.head.Held {
		return
	}
	ts.head.Held = held
	ts.saveHead()
	if held {
		ts.history.record(who, "stage2 hold", "")
	} else {
		ts.history.record(who, "stage2 resume", "")
	}
}
