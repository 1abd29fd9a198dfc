// Package trial measures what a menu would do, on a sample of events, before
// it goes live.
//
// Samples and prescales are not drawn but enter as probabilities, so that a
// line that takes one event in a million shows its rate on a small sample.
package trial

import (
	"runtime"
	"slices"
	"strings"
	"sync"
	"time"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/selection/menu"
)

// Event is one member of a sample.
type Event struct {
	*event.Event
	// Weight is how many collisions it stands for.
	Weight float64
	// Classes names the kinds that it counts toward, for efficiencies.
	Classes []string
}

// Report is the result of a trial. A share is of the sample's weight.
type Report struct {
	Menu   string `json:"menu"`
	Events int    `json:"events"`
	// Unbiased means that the sample stands for all collisions, so that a share
	// times the input rate is a rate.
	Unbiased bool    `json:"unbiased"`
	Rate     float64 `json:"input_rate,omitempty"`
	Total    Line    `json:"total"`
	Lines    []Line  `json:"lines"`
	Streams  []Share `json:"streams"`
	// ParkedByLevel is the share that is parked at each prescale level.
	ParkedByLevel []float64 `json:"parked_by_level"`
	Classes       []*Class  `json:"classes"`
	// Panics is the number of events that would go to debug. They count toward no line.
	Panics     int    `json:"panics"`
	FirstPanic string `json:"first_panic,omitempty"`
}

// Share is the share of events saved to a stream.
type Share struct {
	Name  string  `json:"name"`
	Saved float64 `json:"saved"`
}

// Line is what one line does, or the whole menu.
type Line struct {
	Name   string  `json:"name"`
	Owner  string  `json:"owner,omitempty"`
	Passed float64 `json:"stage1"`
	Saved  float64 `json:"saved"`
	// Alone is the share that this line saves and no other does.
	Alone float64 `json:"alone"`
	// Overlaps is the share that it saves together with each line, if it saves any.
	Overlaps []float64 `json:"overlaps,omitempty"`
	// SavedEvents is how many of the sample's events Saved rests on.
	SavedEvents int `json:"saved_events"`
	// Stage1Micros is the mean time for each input event, and Stage2Micros for
	// each that passes stage one, if there were no other lines to share work with.
	Stage1Micros float64 `json:"stage1_us"`
	Stage2Micros float64 `json:"stage2_us"`
}

// Class is the efficiency for one kind of event: shares of that kind.
type Class struct {
	Name   string    `json:"name"`
	Events int       `json:"events"`
	Passed float64   `json:"stage1"`
	Saved  float64   `json:"saved"`
	Lines  []float64 `json:"lines"` // saved by each line
	weight float64
}

// Trial judges a sample in this process, on all cores.
type Trial struct {
	menu    *menu.Menu
	idle    chan *worker
	running sync.WaitGroup

	mu     sync.Mutex
	weight float64
	sums   Report // weights, not yet shares
}

// worker judges one event at a time.
type worker struct {
	evaluator *menu.Evaluator
	boards    int
	data      []byte       // for the event
	micros    [][2]float64 // weighted, by line and stage; the last is the whole menu's
}

// New starts a trial of a menu.
func New(m *menu.Menu) *Trial {
	t := &Trial{menu: m, sums: Report{Menu: m.Version, Total: Line{Name: "all"}, ParkedByLevel: make([]float64, m.Levels())}}
	for _, l := range m.Lines {
		t.sums.Lines = append(t.sums.Lines, Line{Name: l.Name, Owner: l.Owner})
	}
	for _, s := range m.Streams {
		t.sums.Streams = append(t.sums.Streams, Share{Name: s.Name})
	}
	t.idle = make(chan *worker, runtime.GOMAXPROCS(0))
	for range cap(t.idle) {
		t.idle <- &worker{micros: make([][2]float64, len(m.Lines)+1)}
	}
	return t
}

// Add judges an event, which must not change before Finish.
func (t *Trial) Add(e Event) { t.start(<-t.idle, func() Event { return e }) }

// start has a worker that was idle make an event and judge it.
func (t *Trial) start(w *worker, build func() Event) {
	t.running.Go(func() {
		e := build()
		passed, fired := w.judge(t.menu, e)
		t.count(e, passed, fired, w.evaluator.Failure())
		t.idle <- w
	})
}

var began = time.Now()

func (w *worker) judge(m *menu.Menu, e Event) (passed, fired []int) {
	if w.boards != len(e.Offsets) {
		w.boards, w.evaluator = len(e.Offsets), menu.NewEvaluator(m, len(e.Offsets))
		w.evaluator.Clock = func() time.Duration { return time.Since(began) }
	}
	ev := w.evaluator
	ev.Load(e.Event)
	start := ev.Clock()
	first := ev.Passing(1, m.AllLines())
	between := ev.Clock()
	second := ev.Passing(2, first)
	end := ev.Clock()
	passed, fired = slices.Collect(first.All()), slices.Collect(second.All())
	unseen := 1.0
	for i := range m.Lines {
		cost, seen := ev.Cost(i), 1/float64(m.Lines[i].Sample)
		w.micros[i][0] += e.Weight * seen * micros(cost[0])
		w.micros[i][1] += e.Weight * seen * micros(cost[1])
		unseen *= 1 - seen
	}
	w.micros[len(m.Lines)][0] += e.Weight * (1 - unseen) * micros(between-start)
	w.micros[len(m.Lines)][1] += e.Weight * chance(m, passed...) * micros(end-between)
	return passed, fired
}

func micros(d time.Duration) float64 { return float64(d) / float64(time.Microsecond) }

// chance is the probability that at least one of the lines samples an event.
func chance(m *menu.Menu, lines ...int) float64 {
	none := 1.0
	for _, i := range lines {
		none *= 1 - 1/float64(m.Lines[i].Sample)
	}
	return 1 - none
}

func (t *Trial) count(e Event, passed, fired []int, failure error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.sums.Events++
	t.weight += e.Weight
	if failure != nil {
		if t.sums.Panics++; t.sums.Panics == 1 {
			t.sums.FirstPanic = failure.Error()
		}
		passed, fired = nil, nil
	}
	t.countLines(e.Weight, passed, fired)
	for s, lines := range t.byStream(fired) {
		t.sums.Streams[s].Saved += e.Weight * chance(t.menu, lines...)
	}
	t.countLevels(e.Weight, passed)
	for _, name := range e.Classes {
		t.countClass(t.class(name), e.Weight, passed, fired)
	}
}

func (t *Trial) countLines(weight float64, passed, fired []int) {
	m, total := t.menu, &t.sums.Total
	total.Passed += weight * chance(m, passed...)
	total.Saved += weight * chance(m, fired...)
	total.SavedEvents += min(len(fired), 1)
	chances := make([]float64, len(fired))
	for at, i := range fired {
		chances[at] = chance(m, i)
	}
	for _, i := range passed {
		t.sums.Lines[i].Passed += weight * chance(m, i)
	}
	for at, i := range fired {
		sum, saved := &t.sums.Lines[i], weight*chances[at]
		if sum.Overlaps == nil {
			sum.Overlaps = make([]float64, len(m.Lines))
		}
		alone := saved
		for other, j := range fired {
			if j != i {
				alone, sum.Overlaps[j] = alone*(1-chances[other]), sum.Overlaps[j]+saved*chances[other]
			}
		}
		sum.Saved, sum.Alone, sum.SavedEvents = sum.Saved+saved, sum.Alone+alone, sum.SavedEvents+1
		sum.Overlaps[i] += saved
	}
}

func (t *Trial) byStream(lines []int) map[int][]int {
	feeding := map[int][]int{}
	for _, i := range lines {
		for _, s := range t.menu.Lines[i].Streams {
			feeding[s] = append(feeding[s], i)
		}
	}
	return feeding
}

// countLevels is exact unless a line with a sample feeds several streams. That
// line is then taken to draw its own prescales, and not to share other lines'.
func (t *Trial) countLevels(weight float64, passed []int) {
	var apart []int
	feeding := t.byStream(slices.DeleteFunc(slices.Clone(passed), func(i int) bool {
		l := &t.menu.Lines[i]
		if l.Sample > 1 && len(l.Streams) > 1 {
			apart = append(apart, i)
		}
		return l.Sample > 1 && len(l.Streams) > 1
	}))
	dropped := slices.Repeat([]float64{1}, len(t.sums.ParkedByLevel))
	for s, lines := range feeding {
		seen := chance(t.menu, lines...)
		for level := range dropped {
			dropped[level] *= 1 - seen/float64(t.menu.Prescale(s, level))
		}
	}
	for level := range dropped {
		for _, i := range apart {
			dropped[level] *= 1 - 1/t.menu.LinePrescale(i, level)
		}
		t.sums.ParkedByLevel[level] += weight * (1 - dropped[level])
	}
}

func (t *Trial) class(name string) *Class {
	at, found := slices.BinarySearchFunc(t.sums.Classes, name, func(c *Class, name string) int { return strings.Compare(c.Name, name) })
	if !found {
		t.sums.Classes = slices.Insert(t.sums.Classes, at, &Class{Name: name, Lines: make([]float64, len(t.menu.Lines))})
	}
	return t.sums.Classes[at]
}

func (t *Trial) countClass(c *Class, weight float64, passed, fired []int) {
	c.Events++
	c.weight += weight
	c.Passed += weight * chance(t.menu, passed...)
	c.Saved += weight * chance(t.menu, fired...)
	for _, i := range fired {
		c.Lines[i] += weight * chance(t.menu, i)
	}
}

// Finish turns the sums into shares. The trial cannot be used afterwards.
func (t *Trial) Finish() Report {
	t.running.Wait()
	r := t.sums
	for range cap(t.idle) {
		for i, micros := range (<-t.idle).micros {
			sum := &r.Total
			if i < len(r.Lines) {
				sum = &r.Lines[i]
			}
			sum.Stage1Micros, sum.Stage2Micros = sum.Stage1Micros+micros[0], sum.Stage2Micros+micros[1]
		}
	}
	finish := func(l *Line) {
		divide(l.Passed, &l.Stage2Micros)
		divide(t.weight, &l.Passed, &l.Saved, &l.Alone, &l.Stage1Micros)
		divideAll(t.weight, l.Overlaps)
	}
	finish(&r.Total)
	for i := range r.Lines {
		finish(&r.Lines[i])
		r.Total.Alone += r.Lines[i].Alone
	}
	for i := range r.Streams {
		divide(t.weight, &r.Streams[i].Saved)
	}
	divideAll(t.weight, r.ParkedByLevel)
	for _, c := range r.Classes {
		divide(c.weight, &c.Passed, &c.Saved)
		divideAll(c.weight, c.Lines)
	}
	return r
}

// divide leaves sums alone if their total is zero, as they are then zero too.
func divide(total float64, sums ...*float64) {
	for _, sum := range sums {
		if total > 0 {
			*sum /= total
		}
	}
}

func divideAll(total float64, sums []float64) {
	for i := range sums {
		divide(total, &sums[i])
	}
}
