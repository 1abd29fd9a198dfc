package engine

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"valmont.example/kestrel/internal/selection/boundary"
)

// call says how an instance's requests are arranged in a round.
type call struct {
	needs []int
	batch int // the most events in one call
	// A round goes through phases. In an even phase it goes event by event, so that each event is brought into the cache
	// once. In an odd phase it runs algorithms that take batches.
	phase int
}

func (e *Engine) planCalls() (calls []call, err error) {
	for _, instance := range e.instances {
		c := call{batch: 1}
		if e.copy != nil {
			a := e.copy.Manifest.Find(instance.Name, instance.Version)
			sameNeed := func(need *boundary.Instance, name string) bool { return need.Name == name }
			if a == nil || !slices.Equal(a.Columns, instance.Columns) || !slices.EqualFunc(instance.Needs, a.Needs, sameNeed) {
				return nil, fmt.Errorf("release %.12s lacks algorithm %s as the menu describes it", e.release, instance.Name)
			}
			c.batch = max(a.Batch, 1)
		}
		for _, need := range instance.Needs {
			c.needs, c.phase = append(c.needs, e.Number(need)), max(c.phase, (calls[e.Number(need)].phase+1)&^1)
		}
		if c.batch > 1 {
			c.phase++
		}
		calls = append(calls, c)
	}
	return calls, nil
}

// BatchSizes returns the largest batch that any of the algorithms wants, and the most events that a worker can take.
func (w *Worker) BatchSizes() (wanted, most int) {
	needs := 1
	for _, c := range w.engine.calls {
		wanted, needs = max(wanted, c.batch), needs+len(c.needs)
	}
	return wanted, max(1, min(boundary.MaxEvents, boundary.MaxRequests/(len(w.engine.calls)+1), boundary.MaxNeeds/needs))
}

// Batch describes the events of the rounds to come.
type Batch struct {
	Fill   uint32
	Events []boundary.Event
	// UseExhausted lets algorithms run even though a table that they need is Exhausted.
	UseExhausted bool
	// Hints are boards that nearly every event will be asked for.
	Hints []boundary.BoardRange
}

// keptValues is how many of the exchange's values keep their memory from one batch to the next.
const keptValues = 1 << 21

// Begin starts a batch. The tables of the last batch may not be used afterwards.
func (w *Worker) Begin(b Batch) {
	x := w.exchange
	if x.ValuesUsed > 2*keptValues {
		from := (unsafe.Offsetof(x.Values) + 8*keptValues) &^ (1<<16 - 1) // on a page's edge
		_ = unix.Madvise(w.memory[from:], unix.MADV_REMOVE)               // only the use of memory depends on it
	}
	x.Stop.Store(0)
	x.Overwritten.Store(0)
	if x.ValuesUsed, x.Fill, x.HintCount, x.UseExhausted = 0, b.Fill, uint32(copy(x.Hints[:], b.Hints)), 0; b.UseExhausted {
		x.UseExhausted = 1
	}
	copy(x.Events[:], b.Events)
	cells := len(b.Events) * len(w.engine.calls)
	w.requests, w.answered, w.needs, w.placed = w.requests[:0], 0, 0, slices.Grow(w.placed[:0], cells)[:cells]
}

// spend is the instance of a request that Spend made.
const spend = -1

type request struct {
	event, instance, tag int
	together, phase      int
	first                bool          // of its instance in this worker
	time                 time.Duration // to spend
}

// Ask adds a request to the next round. The event is a place in the batch, and the instance is an [Engine.Number]. The
// tables that the instance needs must have been asked for before. The tag comes back with the answer.
func (w *Worker) Ask(event, instance, tag int) {
	w.requests = append(w.requests, request{event: event, instance: instance, tag: tag, phase: w.engine.calls[instance].phase})
}

// Spend adds a request that only keeps the worker busy.
func (w *Worker) Spend(event int, time time.Duration, tag int) {
	w.requests = append(w.requests, request{event: event, instance: spend, tag: tag, time: time})
}

// Asked reports whether the next round has any request.
func (w *Worker) Asked() bool { return len(w.requests) > w.answered }

// Round says how a round is run.
type Round struct {
	// Singly gives one event at a time even to algorithms that take batches.
	Singly bool
	// SetAsideAt, unless it is nil, may give one call of an algorithm a lower limit than its release's. It returns 0 for none.
	// first means that the worker has not run the algorithm before, which may then have caches to fill.
	// The worker is ended only once the call has also taken its ReplacementTime.
	SetAsideAt func(algorithm string, events int, first bool) time.Duration
	// MayLeave lets the round leave the worker behind, if it lives past that limit or is slow to set an algorithm up afresh.
	MayLeave bool
	// Working, unless it is nil, is called every few hundredths of a second while the worker gets on.
	Working func()
}

// Run has the worker compute all that has been asked. Unless Run returns nil, the worker is dead or LeftBehind.
func (w *Worker) Run(r Round) *DeathError {
	w.round = r
	w.post()
	w.process.watch.begin(w.task, r.Working)
	_, err := w.order.Write(w.signal[:])
	if err == nil {
		_, err = w.reply.Read(w.signal[:])
	}
	if left := w.endRound(err == nil); w.engine.wasInterrupted(w.process) {
		w.Dismiss()
		return &DeathError{Death: Dismissed, Exit: errInterrupted}
	} else if left != nil {
		return left
	} else if err != nil {
		return w.died()
	}
	if !w.answersAreSound() {
		w.process.kill(Crashed)
		return &DeathError{Death: w.process.death(), Events: w.eventsOfRound(), Tag: w.requests[w.first].tag, Exit: errGarbled}
	}
	return nil
}

// post puts the round's requests in order, and writes them to the exchange.
func (w *Worker) post() {
	x, calls := w.exchange, w.engine.calls
	w.first, w.answered = w.answered, len(w.requests)
	if round := w.requests[w.first:]; slices.ContainsFunc(round, func(r request) bool { return r.phase > 0 }) {
		slices.SortStableFunc(round, func(a, b request) int {
			return cmp.Or(cmp.Compare(a.phase, b.phase), a.phase%2*cmp.Compare(a.instance, b.instance))
		})
	}
	head := w.first // the first request of the current call
	for at := w.first; at < len(w.requests); at++ {
		r := &w.requests[at]
		x.Requests[at] = boundary.Request{Event: uint32(r.event), Instance: uint32(r.instance), NeedsAt: uint32(w.needs), Nanoseconds: uint64(r.time)}
		if r.instance == spend || r.instance != w.requests[head].instance || at-head >= calls[r.instance].batch || w.round.Singly {
			head = at
		}
		w.requests[head].together++
		x.Requests[head].Together++
		if r.instance == spend {
			continue
		}
		r.first, w.warm[r.instance] = !w.warm[r.instance], true
		placed := w.placed[r.event*len(calls):]
		placed[r.instance] = uint32(at)
		for _, need := range calls[r.instance].needs {
			x.Needs[w.needs] = placed[need]
			w.needs++
		}
	}
	x.First, x.End = uint32(w.first), uint32(len(w.requests))
}

func (w *Worker) eventsOfRound() (events []int) {
	for _, r := range w.requests[w.first:] {
		events = append(events, r.event)
	}
	slices.Sort(events)
	return slices.Compact(events)
}

// answersAreSound reports whether the exchange still has the round's requests, and well-formed answers to them.
func (w *Worker) answersAreSound() bool {
	for at := w.first; at < len(w.requests); at++ {
		own, shared := &w.requests[at], w.exchange.Requests[at]
		if shared.Event != uint32(own.event) || shared.Instance != uint32(own.instance) || !w.wellFormed(&shared) {
			return false
		}
	}
	return w.exchange.Requests[w.first].Status != boundary.NotRun || w.exchange.Stop.Load() != 0
}

func (w *Worker) wellFormed(r *boundary.Request) bool {
	values := boundary.ValuesIn(len(w.memory))
	return r.Status <= boundary.NeedsBoard && r.Length <= boundary.MaxTableValues && r.ValuesAt < values && uint64(r.Length) < values-r.ValuesAt
}

// Answers gives each table of the last round to take. The tables' values are valid until the next Begin.
func (w *Worker) Answers(take func(event, tag int, t boundary.Table)) {
	x := w.exchange
	for at := w.first; at < w.answered; at++ {
		r := x.Requests[at]
		if r.Status == boundary.NotRun || !w.wellFormed(&r) {
			if own := w.requests[at]; own.first {
				w.warm[own.instance] = false
			}
			continue
		}
		t := boundary.Table{Status: r.Status, Work: r.Work, Took: time.Duration(r.Nanoseconds)}
		if r.Status == boundary.Failed {
			w.failures++
			t.Message = strings.ToValidUTF8(string(x.Text(r.ValuesAt, min(r.Length, boundary.MaxMessageBytes))), "?")
		} else {
			t.Values = x.Values[r.ValuesAt:][:r.Length:r.Length]
		}
		take(w.requests[at].event, w.requests[at].tag, t)
	}
}
