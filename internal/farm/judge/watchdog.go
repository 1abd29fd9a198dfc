package judge

import (
	"sync"
	"time"

	"valmont.example/kestrel/internal/proto/api"
	"valmont.example/kestrel/internal/util/pace"
)

// CPULimit is the CPU time on one event after which an algorithm is taken to hang. It
// is never wall time, which passes too when a node is stopped or short of CPU.
const CPULimit = 2 * time.Second

const (
	// setAsideLimit replaces CPULimit where others wait: the event becomes Suspect, and
	// gets its full time later and alone. It is several times what a new child costs.
	setAsideLimit = 100 * time.Millisecond
	// A hang makes stage two set that algorithm's slow events aside for this long.
	hangMemory = time.Minute
	// frozenLimit is how long a child may be stopped by a signal while its parent is not.
	frozenLimit = 500 * time.Millisecond

	watchPeriod = 25 * time.Millisecond
	// stateLooks is the looks without CPU time after which the kernel is asked why.
	stateLooks = 4
)

// death is how a child ended.
type death uint8

const (
	alive    death = iota
	crashed        // by itself
	hung           // at CPULimit
	setAside       // at a lower limit
	frozen         // stopped from outside, so its event is not to blame
	killed         // from outside, or for want of memory
)

// stall measures how long a child has been in one algorithm.
type stall struct {
	progress uint64
	cpu      time.Duration // the child's clock at the last look
	still    int           // looks in a row at which that had all but stood
	used     time.Duration
	stopped  time.Duration
}

// look charges the time since the last look, and reports whether the child got any
// CPU. One that sleeps in an algorithm uses none and would never be caught, so looks
// that find it asleep are charged in full. Looks do not happen while the node is stopped.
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
			return true // toward its limit
		case stopped:
			s.stopped += stateLooks * watchPeriod
		case runnable:
			s.stopped = 0
		}
	}
	return spent > 0
}

// limits says how long an algorithm may take before its event is set aside.
type limits struct {
	mu      sync.Mutex
	longest time.Duration        // of the stages that have ended
	hungAt  map[string]time.Time // by algorithm
}

func (l *limits) noteStage(took time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.longest = max(l.longest, took)
}

func (l *limits) noteHang(algorithm string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.hungAt[algorithm] = time.Now()
}

// of is short in stage one, where the beam waits, and in stage two for an algorithm
// that has just hung. Even then it leaves room for one that is known to be slow.
func (l *limits) of(a assignment, algorithm string) time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	switch {
	case algorithm == "" && !a.abandoned, a.batch.alone:
		return CPULimit
	case a.abandoned || !a.batch.Full || time.Since(l.hungAt[algorithm]) < hangMemory:
		return min(max(setAsideLimit, 2*l.longest), CPULimit)
	}
	return CPULimit
}

// watch kills children that pass their limit or are frozen, until the pool closes.
func (p *Pool) watch() {
	var busy []assignment
	for pace.Sleep(p.closed, watchPeriod) {
		busy = p.queue.assignments(busy[:0])
		ran := false
		for _, a := range busy {
			ran = p.look(a) || ran
		}
		if ran {
			p.queue.showProgress()
		}
	}
}

func (p *Pool) look(a assignment) (ran bool) {
	pid, state := a.process.Pid, &p.shared.states[a.number]
	cpu := cpuOf(pid) // before the progress word, so that it holds no later event's time
	ran = a.stall.look(state.progress.Load(), cpu, func() processState { return stateOf(pid) })
	algorithm, running := "", state.running.Load()
	if running >= 0 && int(running) < len(a.batch.Menu.Algorithms) {
		algorithm = a.batch.Menu.Algorithms[running].Name
	}
	switch {
	case a.stall.stopped >= frozenLimit:
		for _, w := range p.queue.children() { // whatever stopped one has probably stopped them all
			if stateOf(w.process.Pid) == stopped {
				w.kill(frozen)
				p.measures.Counter(api.FrozenChildren).Add(1)
			}
		}
	case running == readingMenu: // that ends, and a new child would have to do it again
	case a.stall.used >= CPULimit:
		p.limits.noteHang(algorithm)
		a.kill(hung)
	case a.stall.used >= setAsideLimit && a.stall.used >= p.limits.of(a, algorithm):
		a.kill(setAside)
	}
	return ran
}
