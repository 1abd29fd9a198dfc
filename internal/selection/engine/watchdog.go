package engine

import (
	"context"
	"slices"
	"sync"
	"time"

	"valmont.example/kestrel/internal/util/cputime"
	"valmont.example/kestrel/internal/util/pace"
)

const (
	// frozenLimit is how long a process may be stopped by a signal while its node is not.
	frozenLimit = 500 * time.Millisecond

	watchPeriod = 25 * time.Millisecond
	// stateLooks is the number of looks that find no processor time used, after which the kernel is asked for the
	// process's state.
	stateLooks = 4
)

// Death is how a process ended, or why a round went on without it.
type Death uint8

// These are the deaths.
const (
	Alive      Death = iota
	Crashed          // by itself
	Hung             // at its release's limit
	SetAside         // at the lower limit that its round had
	Killed           // from outside, or for want of memory
	Frozen           // it was stopped from outside, so its events are not to blame
	Dismissed        // it was no longer wanted, so its events are not to blame
	LeftBehind       // it lives, but held up its round; see [Worker.CatchUp]
)

// task is what a process is doing, as the watchdog sees it. Limits are never in wall time, which also passes while a node
// is stopped or short of processors.
type task struct {
	progress   uint64 // changes whenever the process gets further
	hangsAt    time.Duration
	setAsideAt time.Duration // 0 if there is no such limit
	leaveAt    time.Duration
	leave      func() // unless nil, is called at leaveAt
}

// watch is the watchdog's view of one process.
type watch struct {
	mu      sync.Mutex
	current func() task // nil while the process has nothing to do
	working func()      // unless nil, is called at each look that finds the process at work
	begun   uint64      // counts the calls of begin
	stall   stall
	spun    int // looks in a row that found it computing with nothing to do; only spins uses it
}

func (w *watch) begin(current func() task, working func()) {
	w.mu.Lock()
	w.current, w.working, w.begun = current, working, w.begun+1
	w.mu.Unlock()
	watchdog.chore.Rouse()
}

func (w *watch) end() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.current = nil
}

// watcher kills processes that pass their limits or are frozen.
type watcher struct {
	chore     pace.Chore
	once      sync.Once
	mu        sync.Mutex
	processes []*process // is replaced, and never changed in place
}

// One goroutine watches all of this program's engines, since each waking costs more than a look does.
var watchdog = watcher{chore: pace.NewChore()}

// during watches a process for as long as wait takes.
func (w *watcher) during(p *process, wait func()) {
	w.once.Do(func() { go w.run() })
	w.mu.Lock()
	w.processes = append(slices.Clip(w.processes), p)
	w.mu.Unlock()
	wait()
	w.mu.Lock()
	defer w.mu.Unlock()
	w.processes = slices.DeleteFunc(slices.Clone(w.processes), func(other *process) bool { return other == p })
}

func (w *watcher) all() []*process {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.processes
}

func (w *watcher) run() {
	for busy := true; w.chore.Wait(context.Background(), pace.System, watchPeriod, busy); {
		busy = false
		for _, p := range w.all() {
			busy = w.look(p) || busy
		}
	}
}

func (w *watcher) look(p *process) (busy bool) {
	p.watch.mu.Lock()
	defer p.watch.mu.Unlock()
	if p.watch.current == nil {
		return false
	}
	cpu := cputime.Of(p.Pid) // first, so that time is never charged to a task that began after it was spent
	t, s := p.watch.current(), &p.watch.stall
	if s.look(p.watch.begun+t.progress, cpu, func() processState { return stateOf(p.Pid) }) && p.watch.working != nil {
		p.watch.working()
	}
	switch {
	case s.stopped >= frozenLimit:
		for _, other := range w.all() { // whatever stopped one has probably stopped them all
			if stateOf(other.Pid) == stopped {
				other.kill(Frozen)
			}
		}
	case s.used >= t.hangsAt:
		p.kill(Hung)
	case s.used >= t.setAsideAt && t.setAsideAt > 0:
		p.kill(SetAside)
	case s.used >= t.leaveAt && t.leave != nil:
		t.leave()
	}
	return true
}

// stall measures how long a process has been in one algorithm.
type stall struct {
	progress uint64
	cpu      time.Duration // the process's clock at the last look
	still    int           // looks in a row at which that clock had hardly moved
	used     time.Duration
	stopped  time.Duration
}

// look charges the process for the time since the last look, and reports whether it got any CPU. A process that sleeps in
// an algorithm uses none and would never be caught, so time asleep is charged in full. No looks happen while the node
// is stopped.
func (s *stall) look(progress uint64, cpu time.Duration, state func() processState) (ran bool) {
	spent := max(cpu-s.cpu, 0)
	if progress != s.progress {
		*s = stall{progress: progress, cpu: cpu}
		return true
	}
	s.cpu, s.used = cpu, s.used+spent
	if s.still++; spent >= watchPeriod/10 {
		s.still, s.stopped = 0, 0
	} else if s.still%stateLooks == 0 {
		switch state() {
		case asleep:
			s.used += stateLooks * watchPeriod
			return true // sleeping counts as progress toward its limit
		case stopped:
			s.stopped += stateLooks * watchPeriod
		case runnable:
			s.stopped = 0
		}
	}
	return spent > 0
}
