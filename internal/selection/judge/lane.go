package judge

import (
	"log/slog"
	"slices"
	"time"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/selection/boundary"
	"valmont.example/kestrel/internal/selection/engine"
	"valmont.example/kestrel/internal/selection/menu"
)

// lane judges some of a job's events, in a goroutine of its own. It goes in rounds. In each it judges all its unfinished
// events with the tables that they have so far, and then has its workers compute the tables that they lacked.
type lane struct {
	*Pool
	job       *job
	workers   []*engine.Worker // one from each of the plan's crews
	straggler *engine.Worker   // the one of them that it has left behind, if any
	booth     *booth           // unless nil, its workers read copies of their events there
	evaluator *menu.Evaluator
	singly    bool
	entries   []entry
	events    []boundary.Event // in the order of entries
	pending   []int            // the entries that are not finished
	finished  []int            // the entries that are finished, and not yet published
	event     event.Event
	costs     laneCosts
	filling   filling
}

// entry is one of a lane's events.
type entry struct {
	index    int // in the batch
	workings menu.Workings
	decided  bool          // the result is known
	padding  time.Duration // that a worker must still spend on it
	result   result
}

// paddingTag marks the requests that spend an entry's padding. Other requests have the menu's number of their instance.
const paddingTag = -1

// begin takes some of the job's events.
func (l *lane) begin(indexes []int) {
	j, copiesAt := l.job, []int(nil)
	if l.booth != nil {
		copiesAt = l.copyToBooth(indexes)
		indexes = indexes[:max(len(copiesAt), 1)]
	}
	l.entries, l.events, l.pending = slices.Grow(l.entries[:0], len(indexes))[:len(indexes)], l.events[:0], l.pending[:0]
	for at, index := range indexes {
		l.entries[at].index, l.pending = index, append(l.pending, at)
		l.events = append(l.events, boundary.Event{ID: j.IDs[index], OffsetsAt: uint64(j.offsetsAt(index))})
	}
	for at, place := range copiesAt {
		l.events[at].OffsetsAt = uint64(place)
	}
	for _, w := range l.workers {
		w.Begin(engine.Batch{Fill: uint32(j.Fill), Events: l.events, UseExhausted: j.Menu.Rules == 1, Hints: j.plan.hints})
	}
}

// work returns when the job has no more events for the lane, or when one of the lane's workers has died.
func (l *lane) work() {
	for more := true; more; {
		l.evaluator = l.job.plan.evaluator()
		l.evaluator.Fatal, l.evaluator.FormulaLimit = l.job.fatal, formulaLimit(&l.job.Batch)
		for at := range l.entries {
			l.entries[at].workings.Reset(l.job.Menu)
			l.entries[at].decided = false
		}
		l.beginFilling()
		death := l.judgeEntries()
		l.endFilling()
		l.learn()
		l.job.plan.keep(l.evaluator)
		l.evaluator = nil
		more = l.next(l, death)
	}
}

func (l *lane) judgeEntries() *engine.DeathError {
	round := engine.Round{Singly: l.singly, SetAsideAt: l.setAsideAt, MayLeave: l.job.Borrow != nil, Working: l.showProgress}
	for l.evaluate(); len(l.pending) > 0 && !l.job.abandoned.Load(); l.evaluate() {
		for _, w := range l.workers {
			if !w.Asked() {
				continue
			}
			if death := w.Run(round); death != nil {
				if death.Death == engine.LeftBehind {
					if l.straggler = w; !death.Reading {
						l.setFailuresAside(w)
					}
				}
				l.blame(death)
				return death
			}
			w.Answers(l.take)
		}
	}
	return nil
}

func (l *lane) take(at, tag int, t boundary.Table) {
	if tag == paddingTag {
		l.entries[at].padding = 0
	} else {
		l.entries[at].workings.Tables[tag] = t
	}
}

// evaluate judges each pending event, asks for the tables that it lacks, and publishes the events that are finished.
func (l *lane) evaluate() {
	l.pending = slices.DeleteFunc(l.pending, func(at int) bool {
		e := &l.entries[at]
		if !e.decided {
			e.decided = l.decide(at)
		}
		switch {
		case !e.decided:
			for _, instance := range e.workings.Asked {
				s := l.job.plan.seats[instance]
				l.workers[s.crew].Ask(at, s.number, instance)
			}
		case e.padding > 0:
			l.workers[0].Spend(at, e.padding, paddingTag)
		default:
			l.finished = append(l.finished, at)
			return true
		}
		return false
	})
	l.publish()
}

// blame follows a worker's death. If the worker was on just one event, that event is Suspect. The lane's other pending events
// must start afresh, because faulty code may have overwritten their tables before it died.
func (l *lane) blame(death *engine.DeathError) {
	if death.Death == engine.Dismissed {
		return
	} else if death.Death != engine.LeftBehind {
		l.config.Metrics.Counter("judge_deaths").Add(1)
	}
	if death.Death == engine.Hung && len(death.Events) > 0 {
		l.limits.noteHang(l.job.Menu.Algorithms[l.job.Menu.AlgorithmOf(death.Tag)].Name)
	}
	if len(death.Events) == 1 && slices.Contains(l.pending, death.Events[0]) {
		blamed := death.Events[0]
		l.entries[blamed].result = result{outcome: parcel.Outcome{Reason: parcel.Suspect}, death: death.Death, culprit: death.Tag}
		l.pending, l.finished = slices.DeleteFunc(l.pending, func(at int) bool { return at == blamed }), append(l.finished, blamed)
		if !l.config.Quiet && !l.job.abandoned.Load() {
			slog.Warn("an event killed or held up its judging process", "run", l.job.Fill, "id", l.events[blamed].ID, "exit", death.Exit)
		}
	} else if !l.config.Quiet && !l.job.abandoned.Load() {
		slog.Warn("a judging process died, and no single event is to blame yet", "menu", l.job.Menu.Version, "events_in_call", len(death.Events))
	}
	l.publish()
}

// learn notes how long the lane's events have taken.
func (l *lane) learn() {
	var cpu, longest time.Duration
	var decided int64
	for at := range l.entries {
		if e := &l.entries[at]; e.decided {
			cpu, longest, decided = cpu+e.result.cpu[0]+e.result.cpu[1], max(longest, e.result.longest), decided+1
		}
	}
	if decided > 0 {
		const memory = 32 // the weight of the past, in events
		l.eventCPU.Store((memory*l.eventCPU.Load() + int64(cpu)) / (memory + decided))
		l.limits.noteStage(longest)
	}
	l.Pool.costs.add(&l.costs, l.job.plan.menu)
	l.Pool.costs.report(l.config.Metrics, costPeriod)
}
