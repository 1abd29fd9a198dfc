package judge

import (
	"cmp"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/selection/engine"
)

const (
	// maxBlamelessDeaths is how many workers may die between a job's events before the job fails.
	maxBlamelessDeaths = 8
	// leavingGrace is how long an abandoned job waits for its workers. It is longer than nearly all events take, and too
	// short to matter to a slice.
	leavingGrace = 2 * time.Millisecond
	// longestClaim bounds the expected time of the events that a lane takes at once, unless an algorithm wants batches.
	longestClaim = 20 * time.Millisecond
)

var errKeepDying = errors.New("judging processes keep dying with no event to blame")

// job is a batch while it is in the pool.
type job struct {
	Batch
	plan *plan
	done chan struct{}
	// abandoned means that no lane may take any more of its events.
	abandoned atomic.Bool

	// The pool's lock guards these.
	todo       []int // the events that no lane has
	singly     []int // likewise, but they were in one call that ended a worker, so each must now have a call of its own
	apart      bool  // even those calls ended a worker with no one event to blame, so each must have a batch of its own
	events     int
	wanted     int // lanes
	lanes      []*lane
	deaths     int
	err        error
	finished   bool
	stragglers []*engine.Worker // workers that its lanes have left behind, and that may still read its events
	mayBorrow  bool             // it has a Borrow, and workers are reading its own memory
	giveBack   func()           // unless nil, ends the loan of its memory

	// results guards these, and the caller's memory that the batch refers to.
	results sync.RWMutex
	left    bool // its caller has returned
	out     []parcel.Outcome
	cpu     time.Duration
}

func (j *job) hasWork() bool {
	return len(j.todo)+len(j.singly) > 0 && j.err == nil && !j.abandoned.Load()
}

func (p *Pool) add(j *job) (err error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if j.plan, err = p.planFor(j.Menu, j.Boards, len(j.examine) > 0); err != nil {
		return err
	}
	j.events = len(j.todo)
	j.wanted = min(1+int(time.Duration(p.eventCPU.Load())*time.Duration(j.events)/workerShare), p.config.Workers)
	p.jobs, p.latest = append(p.jobs, j), j.plan
	p.settle(j)
	p.assign()
	return nil
}

// spread lets a job have every worker that is free. It reports whether the job's menu has any workers yet.
func (p *Pool) spread(j *job) (ready bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	j.wanted = p.config.Workers
	p.assign()
	return j.plan.has(func(c *crew) bool { return c.alive > 0 })
}

// leave abandons whatever is left of a job. A worker whose event may have been overwritten must be set up again. So it gets
// time to finish its current event, or else the job's memory is borrowed for it.
func (p *Pool) leave(j *job) (cpu time.Duration, err error) {
	p.mu.Lock()
	j.abandoned.Store(true)
	j.eachWorker((*engine.Worker).Stop)
	p.settle(j)
	finished, err, replacement := j.finished, j.err, j.replacementTime()
	p.mu.Unlock()
	costly := replacement > setAsideLimit
	if grace := leavingGrace; !finished {
		if costly && j.Borrow == nil {
			grace = replacement
		} else if !costly && len(j.Menu.Releases()) > 0 { // its calls may be long
			grace = setAsideLimit
		}
		select {
		case <-j.done:
		case <-time.After(grace):
		}
	}
	p.mu.Lock()
	if len(j.stragglers) > 0 || costly && j.Borrow != nil && j.isRead() {
		j.giveBack = j.Borrow()
	}
	if j.giveBack == nil {
		for _, w := range j.readers() {
			w.Overwritten()
		}
	}
	j.plan.users--
	p.mu.Unlock()
	j.results.Lock()
	defer j.results.Unlock()
	j.left = true
	return j.cpu, err
}

func (j *job) eachWorker(do func(*engine.Worker)) {
	for _, l := range j.lanes {
		for _, w := range l.workers {
			do(w)
		}
	}
}

// assign gives free lanes to the oldest jobs that want them.
func (p *Pool) assign() {
	for _, j := range p.jobs {
		if len(p.lanes) == 0 {
			return
		}
		for len(p.lanes) > 0 && len(j.lanes) < j.wanted && j.hasWork() && j.plan.has(func(c *crew) bool { return len(c.idle) > 0 }) {
			l := pop(&p.lanes)
			l.job, j.lanes = j, append(j.lanes, l)
			for _, c := range j.plan.crews {
				l.workers = append(l.workers, pop(&c.idle)) // the last to finish, whose caches are warm
			}
			p.chooseMemory(l)
			p.claim(l)
			p.running.Go(l.work)
		}
	}
}

// settle ends a job if it is finished, or can never be.
func (p *Pool) settle(j *job) {
	if j.hasWork() {
		j.err = cmp.Or(p.whyClosed(), j.plan.failure())
	}
	if !j.finished && !j.hasWork() && len(j.lanes) == 0 {
		at := slices.Index(p.jobs, j)
		j.finished, p.jobs = true, slices.Delete(p.jobs, at, at+1)
		close(j.done)
	}
}

// claim gives a lane its next events. Each round costs two switches between processes, so a claim should be large. But
// the job waits for its last claim, so claims shrink as the job nears its end.
func (p *Pool) claim(l *lane) {
	j, each := l.job, max(time.Duration(p.eventCPU.Load()), 1)
	from, evenShare := &j.todo, (j.events+j.wanted-1)/j.wanted
	count := min(max(int(workerShare/each), min(len(j.todo)/(2*j.wanted), int(longestClaim/each)), 1), evenShare)
	if l.singly = len(j.singly) > 0; l.singly {
		from = &j.singly
	}
	limit := len(*from)
	if l.singly && j.apart {
		limit = 1
	}
	for _, w := range l.workers {
		wanted, most := w.BatchSizes()
		if limit = min(limit, most); wanted > 1 && !l.singly {
			count = max(count, (evenShare+wanted-1)/wanted*wanted)
		}
	}
	count = min(count, limit)
	l.begin((*from)[:count])
	*from = (*from)[len(l.entries):] // a booth may have taken fewer
}

// next takes back the events that a lane has not finished, and reports whether it has given the lane more. If it has not,
// the lane is free.
func (p *Pool) next(l *lane, death *engine.DeathError) (more bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	j := l.job
	for _, at := range l.pending {
		if l.singly || death != nil && slices.Contains(death.Events, at) {
			j.singly = append(j.singly, l.entries[at].index)
		} else {
			j.todo = append(j.todo, l.entries[at].index)
		}
	}
	j.apart = j.apart || l.singly && death != nil && len(death.Events) > 1
	if death != nil && len(death.Events) == 0 && !slices.Contains([]engine.Death{engine.Frozen, engine.Dismissed, engine.LeftBehind}, death.Death) {
		if j.deaths++; j.deaths > maxBlamelessDeaths+p.config.Workers {
			j.err = errKeepDying
		}
	}
	if death == nil && j.hasWork() {
		p.claim(l)
		return true
	}
	for i, w := range l.workers {
		if w == l.straggler {
			p.awaitStraggler(l, j.plan.crews[i], w, death.Reading)
		} else {
			p.takeBack(j.plan.crews[i], w)
		}
	}
	j.lanes = slices.DeleteFunc(j.lanes, func(other *lane) bool { return other == l })
	p.freeBooth(l.booth)
	l.job, l.straggler, l.booth, l.workers, p.lanes = nil, nil, nil, l.workers[:0], append(p.lanes, l)
	p.endLoan(j)
	p.settle(j)
	p.assign()
	return false
}

// showProgress tells every job that has workers that they are at work on it, or on those before it.
func (p *Pool) showProgress() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, j := range p.jobs {
		if j.plan.has(func(c *crew) bool { return c.alive > 0 }) {
			j.showProgress()
		}
	}
}

func (p *Pool) whyClosed() error {
	if p.closed.Err() != nil {
		return ErrClosed
	}
	return nil
}

func pop[T any](list *[]T) T {
	last := (*list)[len(*list)-1]
	*list = (*list)[:len(*list)-1]
	return last
}
