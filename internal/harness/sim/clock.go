package sim

import "time"

// step is something that is to happen, in a process or, if that is nil, outside all of them.
type step struct {
	at      time.Duration
	serial  uint64
	process *process
	do      func()
}

func (s *step) before(o *step) bool { return s.at < o.at || s.at == o.at && s.serial < o.serial }

// clock is simulated time, and a binary heap of the steps to come. The heap is
// written out because container/heap would allocate for every step.
type clock struct {
	now    time.Duration
	steps  []step
	serial uint64
	digest uint64
}

func (c *clock) schedule(at time.Duration, p *process, do func()) {
	c.serial++
	s, i := step{max(at, c.now), c.serial, p, do}, len(c.steps)
	for c.steps = append(c.steps, s); i > 0 && s.before(&c.steps[(i-1)/2]); i = (i - 1) / 2 {
		c.steps[i] = c.steps[(i-1)/2]
	}
	c.steps[i] = s
}

func (c *clock) takeFirst() step {
	n := len(c.steps) - 1
	first, last, i := c.steps[0], c.steps[n], 0
	for child := 1; child < n; i, child = child, 2*child+1 {
		if child+1 < n && c.steps[child+1].before(&c.steps[child]) {
			child++
		}
		if last.before(&c.steps[child]) {
			break
		}
		c.steps[i] = c.steps[child]
	}
	c.steps[i] = last
	c.steps = c.steps[:n]
	return first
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
	s := w.takeFirst()
	w.now = s.at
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
