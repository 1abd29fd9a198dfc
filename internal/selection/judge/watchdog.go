package judge

import (
	"sync"
	"time"

	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/util/pace"
)

// CPULimit is the CPU time on one event after which an algorithm is taken to hang. The limit is never in wall time,
// which also passes while a node is stopped or short of CPU.
const CPULimit = 2 * time.Second

// SetUpLimit is the same for an algorithm's Spec.New, which may have a model or a geometry to load.
const SetUpLimit = time.Minute

const (
	// setAsideLimit replaces CPULimit where other events are waiting. The event becomes Suspect, and gets its full time
	// later, alone. The limit is several times what starting a new child costs.
	setAsideLimit = 100 * time.Millisecond
	// A hang makes stage two set that algorithm's slow events aside for this long.
	hangMemory = time.Minute
	// frozenLimit is how long a child may be stopped by a signal while its parent is not.
	frozenLimit = 500 * time.Millisecond

	watchPeriod = 25 * time.Millisecond
	// stateLooks is the number of looks that find no CPU time used, after which the kernel is asked for the child's
	// state.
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
	differed       // from the menu's fingerprint, so its event is not to blame
)

// stall measures how long a child has been in one algorithm.
type stall struct {
	progress uint64
	cpu      time.Duration // the child's clock at the last look
	still    int           // looks in a row at which that clock had hardly moved
	used     time.Duration
	stopped  time.Duration
}

// look charges the child for the time since the last look, and reports whether it got any CPU. A child that sleeps in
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

// of returns an algorithm's limit. It is short in stage one, where the beam is waiting, and in stage two if the
// algorithm has just hung. Even then it allows twice the longest stage seen so far.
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

// watch kills children that pass their limit or are frozen, and reports costs, until the pool closes.
func (p *Pool) watch() {
	var busy []assignment
	for p.queue.watchdog.Wait(p.closed, pace.System, watchPeriod, len(busy) > 0) {
		busy = p.queue.assignments(busy[:0])
		ran := false
		for _, a := range busy {
			ran = p.look(a) || ran
		}
		if ran {
			p.queue.showProgress()
		}
		p.costs.report(p.config.Metrics, costPeriod)
	}
}

func (p *Pool) look(a assignment) (ran bool) {
	pid, state := a.process.Pid, &p.shared.states[a.number]
	// These are read before the progress word, so that time is never charged to what began after it was spent.
	running, settingUp, checking, cpu := state.running.Load(), state.settingUp.Load(), state.checking.Load(), cpuOf(pid)
	ran = a.stall.look(state.progress.Load(), cpu, func() processState { return stateOf(pid) })
	algorithm := ""
	if m := a.batch.Menu; running >= 0 && len(m.Algorithms) > 0 { // it may still show the last batch's
		algorithm = m.Algorithms[m.AlgorithmOf(int(running))].Name
	}
	switch {
	case a.stall.stopped >= frozenLimit:
		for _, w := range p.queue.children() { // whatever stopped one has probably stopped them all
			if stateOf(w.process.Pid) == stopped {
				w.kill(frozen)
				p.measures.Counter(model.FrozenChildren).Add(1)
			}
		}
	case running == readingMenu: // reading a menu always ends, and a new child would have to do it again
	case settingUp && a.stall.used < SetUpLimit, checking && a.stall.used < CPULimit:
	case a.stall.used >= CPULimit:
		p.limits.noteHang(algorithm)
		a.kill(hung)
	case a.stall.used >= setAsideLimit && a.stall.used >= p.limits.of(a, algorithm):
		a.kill(setAside)
	}
	return ran
}
