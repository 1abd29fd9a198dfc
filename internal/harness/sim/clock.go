package sim

import (
	"time"

	"valmont.example/kestrel/internal/harness/agenda"
)

// step is something that is to happen, in a process or, if that is nil, outside all of them.
type step struct {
	process *process
	do      func()
}

// clock is simulated time, and the steps to come.
type clock struct {
	now    time.Duration
	steps  agenda.Agenda[step]
	digest uint64
}

func (c *clock) schedule(at time.Duration, p *process, do func()) {
	c.steps.Add(max(at, c.now), step{p, do})
}

// after schedules a step that no crash or pause can stop.
// A fault's later steps go on drawing from its stream.
func (w *world) after(wait time.Duration, do func()) {
	if stream := w.random; stream != w.delays && w.delays != nil {
		w.schedule(w.now+wait, nil, func() { defer w.drawFrom(stream)(); do() })
	} else {
		w.schedule(w.now+wait, nil, do)
	}
}

// step takes the next step. Those that a pause held up come in any order afterwards.
func (w *world) step() {
	var s step
	w.now, s = w.steps.Take()
	switch p := s.process; {
	case p == nil:
		s.do()
	case p.dead:
	case p.pausedUntil > w.now:
		w.schedule(p.pausedUntil+w.between(0, 5*time.Millisecond), p, s.do)
	default:
		w.digest = (w.digest ^ uint64(w.now) ^ uint64(p.number)<<56) * 0x100000001b3
		s.do()
		p.wakeListeners()
	}
}
