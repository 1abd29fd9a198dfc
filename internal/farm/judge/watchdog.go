package judge

import (
	"time"

	"valmont.example/kestrel/internal/util/pace"
)

// CPULimit is the CPU time after which an algorithm is taken to hang. It is
// never wall time, which passes too when a node is stopped or short of CPU.
const CPULimit = 2 * time.Second

const (
	// abandonedLimit replaces CPULimit once nobody waits for the result. It is
	// several times what a new child costs.
	abandonedLimit = 200 * time.Millisecond
	watchPeriod    = 100 * time.Millisecond
)

// stall measures how long a child has been on one event.
type stall struct {
	progress uint64
	cpu      time.Duration // the child's clock at the last look
	used     time.Duration
}

// look returns the time charged to the child's current event. A child that
// sleeps in an algorithm uses no CPU and would never be caught, so a look that
// finds it asleep is charged as a period. Looks do not happen while the node is
// stopped.
func (s *stall) look(progress uint64, cpu time.Duration, asleep func() bool) time.Duration {
	switch spent := cpu - s.cpu; {
	case progress != s.progress:
		s.used = 0
	case spent < watchPeriod/10 && asleep():
		s.used += watchPeriod
	default:
		s.used += max(spent, 0)
	}
	s.progress, s.cpu = progress, cpu
	return s.used
}

// watch kills children that pass their limit, until the pool closes.
func (p *Pool) watch() {
	var busy []assignment
	for pace.Sleep(p.closed, watchPeriod) {
		busy = p.queue.assignments(busy[:0])
		for _, a := range busy {
			pid := a.process.Pid
			cpu := cpuOf(pid) // before the progress word, so that it holds no later event's time
			used := a.stall.look(p.desk.progress[a.seat].Load(), cpu, func() bool { return asleep(pid) })
			if used >= CPULimit || a.abandoned && used >= abandonedLimit {
				_ = a.process.Kill() // it fails only if the child is dead
			}
		}
	}
}
