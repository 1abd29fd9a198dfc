package judge

// A worker is never ended to save less time than its replacement takes. If it holds up a batch, the batch goes on without
// it. The batch's caller then lends it the events' memory until it has finished.

import (
	"slices"
	"time"

	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/selection/boundary"
	"valmont.example/kestrel/internal/selection/engine"
)

// replacementTime is the longest that any of the job's workers would take to replace.
func (j *job) replacementTime() (longest time.Duration) {
	j.eachWorker(func(w *engine.Worker) { longest = max(longest, w.ReplacementTime()) })
	return longest
}

// isRead reports whether any worker may be reading the job's own memory.
func (j *job) isRead() bool {
	return len(j.stragglers) > 0 || slices.ContainsFunc(j.lanes, func(l *lane) bool { return l.booth == nil })
}

// readers lists those workers.
func (j *job) readers() []*engine.Worker {
	readers := slices.Clone(j.stragglers)
	for _, l := range j.lanes {
		if l.booth == nil {
			readers = append(readers, l.workers...)
		}
	}
	return readers
}

// endLoan gives a job's memory back to its caller, if that has been borrowed and is no longer read.
func (p *Pool) endLoan(j *job) {
	if !j.mayBorrow || j.isRead() {
		return
	}
	if j.mayBorrow, p.borrowers = false, p.borrowers-1; j.giveBack != nil {
		j.giveBack()
		j.giveBack = nil
	}
}

// awaitStraggler keeps a worker out of its crew until it has caught up.
func (p *Pool) awaitStraggler(l *lane, c *crew, w *engine.Worker, reading bool) {
	j, kept := l.job, (*booth)(nil)
	if reading && l.booth != nil {
		kept, l.booth, reading = l.booth, nil, false
	}
	if c.countOut(); reading {
		j.stragglers = append(j.stragglers, w)
	}
	p.running.Go(func() {
		if !w.CatchUp() && w.Death() != engine.Dismissed {
			p.config.Metrics.Counter("judge_deaths").Add(1)
		}
		p.mu.Lock()
		defer p.mu.Unlock()
		if c.alive++; reading {
			j.stragglers = slices.DeleteFunc(j.stragglers, func(other *engine.Worker) bool { return other == w })
			p.endLoan(j)
		}
		p.freeBooth(kept)
		p.takeBack(c, w)
		c.established = c.established || c.alive >= p.config.Workers
		p.changed()
	})
}

// setFailuresAside follows a worker's leaving the lane for a set-up. The events on which its algorithms failed are why it
// needs that, and they would cost the next worker the same. So they are not judged again here.
func (l *lane) setFailuresAside(w *engine.Worker) {
	w.Answers(l.take)
	l.pending = slices.DeleteFunc(l.pending, func(at int) bool {
		e := &l.entries[at]
		culprit := slices.IndexFunc(e.workings.Tables, func(t boundary.Table) bool { return t.Status == boundary.Failed })
		if culprit < 0 {
			return false
		}
		if e.decided = e.decided || l.decide(at); !e.decided {
			e.result = result{outcome: parcel.Outcome{Reason: parcel.Suspect}, death: engine.LeftBehind, culprit: culprit}
		}
		l.finished = append(l.finished, at)
		return true
	})
}
