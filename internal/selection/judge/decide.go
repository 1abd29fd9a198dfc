package judge

import (
	"log/slog"
	"slices"
	"time"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/selection/engine"
	"valmont.example/kestrel/internal/selection/menu"
)

// LeastTime, unless it is nil, gives the processor time that a stage, 1 or 2, must take for an event. Rehearsals use it to
// imitate costly algorithms. work is the algorithms' count of their steps, and typical means that the event was whole and
// that no prescale spared it a line. The added time counts toward no limit, so no decision depends on it.
var LeastTime func(stage int, work uint64, typical bool) time.Duration

// loggedFailures is how many events that go to debug a pool logs for each worker, so that a storm cannot fill the log.
const loggedFailures = 10

// result is what became of an event.
type result struct {
	outcome parcel.Outcome
	asked   parcel.Set // see [Batch.Asked]
	// If a worker died on the event: how, and in which instance of an algorithm.
	death   engine.Death
	culprit int

	stages   int              // how many ran
	cpu      [2]time.Duration // of each
	longest  time.Duration    // of either, before any padding
	panicked bool             // in either stage; set only after both
	failures []failure
	points   []point
	summary  []byte // without its beam time; never reused

	aside      menu.Aside // the histograms that want a copy of the event
	asidePlace place
}

// failure is an algorithm's panic or exhaustion, for the metrics.
type failure struct {
	algorithm int
	kind      menu.FailureKind
	stage     int // from 0
}

// effort is how far an evaluator has got with an event.
type effort struct {
	work     uint64
	spent    time.Duration
	failures int
}

func effortOf(ev *menu.Evaluator) effort { return effort{ev.Work(), ev.Spent(), len(ev.Failures())} }

// decide judges an entry with the tables that it has, and reports whether they were enough.
func (l *lane) decide(at int) bool {
	j, ev, e := l.job, l.evaluator, &l.entries[at]
	l.event, ev.Workings = event.Event{Fill: uint32(j.Fill), ID: l.events[at].ID}, &e.workings
	if len(j.examine) > 0 {
		return l.examine(e)
	}
	var judged *menu.Result
	if j.Partly {
		judged = ev.Screen(&l.event, j.Setting)
	} else {
		judged = ev.StageOne(&l.event, j.Setting)
	}
	first, both := effortOf(ev), j.Full && !j.Partly && judged.Reason == parcel.Parked && !ev.Waiting()
	if both {
		judged = ev.StageTwo()
	}
	if ev.Waiting() && !ev.GaveUp() {
		return false
	}
	r := &e.result
	*r, e.padding = result{outcome: parcel.Outcome{Reason: parcel.Suspect}, failures: r.failures[:0], points: r.points[:0]}, 0
	if ev.GaveUp() {
		return true
	}
	if r.outcome = judged.Outcome(); j.Partly { // an event that fails is built whole, and shows then whether the failure is real
		first.failures, r.asked = 0, parcel.SetOf(ev.AskedBoards()...)
	}
	if e.endStage(ev, effort{}, first, !j.Full && !j.Partly && !j.Setting.Early); both {
		e.endStage(ev, first, effortOf(ev), true)
		l.describeFinal(r)
		l.handOverSummary(e)
	}
	if l.filling.filler != nil {
		l.fill(e)
	}
	l.costs.note(ev, r.cpu[0]+r.cpu[1])
	return true
}

// endStage records the times and failures of the stage that took an evaluator from one effort to another.
func (e *entry) endStage(ev *menu.Evaluator, from, to effort, typical bool) {
	r, took := &e.result, to.spent-from.spent
	r.longest, r.cpu[r.stages] = max(r.longest, took), took
	if LeastTime != nil {
		r.cpu[r.stages] = max(took, LeastTime(r.stages+1, to.work-from.work, typical))
		e.padding += r.cpu[r.stages] - took
	}
	for _, f := range ev.Failures()[from.failures:to.failures] {
		r.failures = append(r.failures, failure{f.Algorithm, f.Kind, r.stages})
	}
	r.stages++
}

// describeFinal adds what is known of an event only after both stages.
func (l *lane) describeFinal(r *result) {
	ev := l.evaluator
	r.panicked = slices.ContainsFunc(ev.Failures(), func(f menu.Failure) bool { return f.Kind == menu.Panicked })
	r.summary = ev.Summary(0)
	if r.outcome.Reason == parcel.Saved {
		r.points = appendPoints(r.points, ev)
	}
	if r.outcome.Reason == parcel.Debug && !l.config.Quiet && l.logged.Add(1) <= loggedFailures*int64(l.config.Workers) {
		slog.Warn("event goes to debug", "run", l.event.Fill, "id", l.event.ID, "cause", ev.Failure())
	}
}

// handOverSummary calls an event's [Case.KeepSummary], unless the batch's caller has left.
func (l *lane) handOverSummary(e *entry) {
	j := l.job
	if len(j.summaryTo) == 0 {
		return
	}
	j.results.RLock()
	defer j.results.RUnlock()
	if !j.left {
		j.summaryTo[e.index](e.result.summary)
	}
	e.result.summary = nil
}

// examine calls an event's [Case.Examine], unless the batch's caller has left.
func (l *lane) examine(e *entry) bool {
	j, arena := l.job, l.config.Arena
	j.results.RLock()
	defer j.results.RUnlock()
	if e.result, e.padding = (result{}), 0; j.left {
		return true
	}
	l.event.Data, l.event.Offsets = arena.Bytes, arena.Offsets(j.offsetsAt(e.index), j.Boards)
	l.evaluator.Load(&l.event)
	j.examine[e.index](l.evaluator)
	e.result.cpu[0] = l.evaluator.Spent()
	return !l.evaluator.Waiting()
}

// publish gives the finished events' outcomes to the batch's caller, and adds them to the metrics.
func (l *lane) publish() {
	j, finished := l.job, l.finished
	if l.finished = finished[:0]; len(finished) == 0 {
		return
	}
	j.results.Lock()
	defer j.results.Unlock()
	if j.left {
		return
	}
	for _, at := range finished {
		i, r := l.entries[at].index, &l.entries[at].result
		if (r.death != engine.Alive || len(r.failures) > 0) && (j.usedWorker || l.incomplete(&j.Batch, i)) {
			r.failures = nil
		} else if r.death != engine.Alive {
			l.measures.recordDeath(r, &j.Batch)
			l.offerProbe(j.part(i, i+1))
		}
		if j.out[i], j.cpu = r.outcome, j.cpu+r.cpu[0]+r.cpu[1]; j.Asked != nil {
			j.Asked[i] = r.asked
		}
		if !j.repeated {
			if l.measures.record(r, &j.Batch) && !j.alone {
				l.notePanic(j.part(i, i+1))
			}
			l.measures.recordPoints(j.Menu, r.points)
		}
		if len(r.aside) > 0 {
			l.offerAside(i, r.aside, r.asidePlace)
		}
		if j.onResult != nil {
			j.onResult(i, r)
		}
	}
	j.showProgress()
}

// incomplete reports whether an event lacks a board that is not masked. No line could save it, and the
// board may be why an algorithm fails on it, so that counts against no algorithm.
func (p *Pool) incomplete(b *Batch, i int) bool {
	if !b.judgesWhole() {
		return false
	}
	for board, at := range p.config.Arena.Offsets(b.offsetsAt(i), b.Boards) {
		if at == event.Absent && !b.Setting.Masked.Has(board) {
			return true
		}
	}
	return false
}
