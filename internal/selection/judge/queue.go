package judge

import (
	"errors"
	"slices"
	"sync"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/util/pace"
)

// maxBlamelessDeaths is how many children may die between a job's events before the job fails.
const maxBlamelessDeaths = 8

// leavingGrace is how long an abandoned job waits for its children. It is longer than nearly all events take, and too
// short to matter to a slice.
const leavingGrace = 2 * time.Millisecond

// job is the parent's side of a slot. The queue's lock guards it.
type job struct {
	number  int
	slot    *slot
	batch   *Batch
	only    *worker // unless nil, the one child that may take it, which then does not count as busy judging
	wanted  int     // children
	workers int     // children on it now
	claimed bool    // a child has found every entry claimed
	left    bool    // its caller has returned
	deaths  int
	err     error
	done    chan struct{}
}

// wantsWorker is true for a job with no child even if every entry is claimed,
// since only a child's reply ends a job.
func (j *job) wantsWorker() bool {
	return !j.claimed && (j.workers == 0 || j.workers < j.wanted && j.slot.next.Load() < j.slot.count)
}

// queue matches jobs with idle children.
type queue struct {
	limit    int // of busy children; any others are spares
	free     chan<- int
	watchdog pace.Chore

	mu      sync.Mutex
	jobs    []*job    // oldest first
	idle    []*worker // the last to finish, whose caches are warm, is last
	busy    []*worker
	reading int // those of busy that only read a menu
}

func (q *queue) add(j *job) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.jobs = append(q.jobs, j)
	q.assign()
}

// spread lets a job have every child that is free.
func (q *queue) spread(j *job) {
	q.mu.Lock()
	defer q.mu.Unlock()
	j.wanted = q.limit
	q.assign()
}

// leave abandons whatever is left of a job. It gives the children a moment to finish their current events, because a
// child whose event may have been overwritten must set its algorithms up again.
func (q *queue) leave(j *job) {
	q.mu.Lock()
	defer q.mu.Unlock()
	j.slot.abandoned.Store(true)
	q.jobs = without(q.jobs, j)
	if j.claimed = true; j.workers > 0 {
		q.mu.Unlock()
		select {
		case <-j.done:
		case <-time.After(leavingGrace):
		}
		q.mu.Lock()
	}
	j.slot.overwritten.Store(true)
	if j.left = true; j.workers == 0 {
		q.free <- j.number
	}
}

// ready takes a child's reply.
func (q *queue) ready(w *worker, reply byte) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if j := w.job; j != nil {
		j.claimed = true
		if reply == replyBadMenu {
			j.err = errors.New("a judging process refused the menu; algorithms must be registered from an init function")
		}
		q.release(w)
	}
	q.idle = append(q.idle, w)
	q.assign()
}

// died records a child's death. It gives the result r to the event that the child was judging, if any, and returns that
// event.
func (q *queue) died(w *worker, r result) (fill ids.Fill, id uint64, blamed bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.idle, w.dead = without(q.idle, w), true
	if j := w.job; j != nil {
		if r.death == differed {
			if j.claimed, j.err = true, errDiffered; w.differences >= mostDifferences {
				stateful.Store(j.batch.Menu.Algorithms[r.culprit].Name, true)
			}
		} else if !j.left {
			fill = j.slot.fill
			if id, blamed = j.slot.finishFor(w.number, r); !blamed && r.death != frozen {
				j.deaths++
			}
		}
		if j.deaths > maxBlamelessDeaths {
			j.claimed, j.err = true, errors.New("judging processes keep dying with no event to blame")
		}
		q.release(w)
	}
	q.assign()
	return fill, id, blamed
}

func (q *queue) release(w *worker) {
	j := w.job
	if w.job, q.busy = nil, without(q.busy, w); j.only != nil {
		q.reading--
	}
	switch j.workers--; {
	case j.workers > 0:
	case j.left:
		q.free <- j.number
	case j.claimed:
		close(j.done)
	}
}

func (q *queue) assign() {
	for _, j := range q.jobs {
		for len(q.idle) > 0 && j.wantsWorker() {
			w := q.workerFor(j)
			if w == nil {
				break
			}
			q.idle, q.busy = without(q.idle, w), append(q.busy, w)
			if w.job = j; j.only != nil {
				q.reading++
			}
			j.workers++
			w.order(j.number)
			q.watchdog.Rouse()
		}
	}
}

// workerFor picks one of the idle children, of which there must be some, or nil.
func (q *queue) workerFor(j *job) *worker {
	switch {
	case j.only != nil && slices.Contains(q.idle, j.only):
		return j.only
	case j.only != nil && !j.only.dead, len(q.busy)-q.reading >= q.limit:
		return nil
	}
	return q.idle[len(q.idle)-1]
}

// assignment is a busy child, as the watchdog sees it.
type assignment struct {
	*worker
	batch     *Batch
	abandoned bool
}

func (q *queue) assignments(dst []assignment) []assignment {
	q.mu.Lock()
	defer q.mu.Unlock()
	for _, w := range q.busy {
		dst = append(dst, assignment{w, w.job.batch, w.job.left})
	}
	return dst
}

func (q *queue) children() []*worker {
	q.mu.Lock()
	defer q.mu.Unlock()
	return slices.Concat(q.busy, q.idle)
}

// showProgress tells every job that children are at work on it, or on those before it.
func (q *queue) showProgress() {
	q.mu.Lock()
	defer q.mu.Unlock()
	for _, j := range q.jobs {
		j.batch.showProgress()
	}
}

func without[T comparable](list []T, item T) []T {
	return slices.DeleteFunc(list, func(other T) bool { return other == item })
}
