// Package trial measures what a menu would do, on a sample of events, before
// it goes live.
//
// Samples and prescales are not drawn but enter as probabilities, so that a
// line that takes one event in a million shows its rate on a small sample.
package trial

import (
	"cmp"
	"context"
	"errors"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"valmont.example/kestrel/internal/selection/engine"
	"valmont.example/kestrel/internal/selection/judge"
	"valmont.example/kestrel/internal/selection/menu"
	"valmont.example/kestrel/internal/selection/release"
)

// Event is one member of a sample.
type Event struct {
	// The Case's Menu need not be set.
	judge.Case
	// Weight is how many collisions it stands for.
	Weight float64
	// Classes names the kinds of event that this one counts toward, for efficiencies.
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
	// BoardBytes is the mean size of each board's fragment.
	BoardBytes []float64 `json:"-"`
	// Panics is the number of events that would go to debug. The lines that could judge them count them as usual.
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

// Trial judges a sample on all cores, in the same supervised processes as the farm.
// The program must call judge.ChildMain first.
type Trial struct {
	menu     *menu.Menu
	examiner *judge.Replayer
	idle     chan *[]byte // a buffer for each event that may be under way
	running  sync.WaitGroup
	fatal    atomic.Int64 // events that have killed or hung a process

	mu      sync.Mutex
	waiting []waitingEvent // too few for a batch so far
	weight  float64
	sums    Report // weights, not yet shares
	err     error
}

// maxFatal cuts a trial short, since each event that hangs a process costs seconds.
const maxFatal = 10

// New starts a trial of a menu. The caller must call Finish.
func New(releases release.Source, m *menu.Menu) (_ *Trial, err error) {
	t := &Trial{menu: m, sums: Report{Menu: m.Version, Total: Line{Name: "all"}, ParkedByLevel: make([]float64, m.Levels())}}
	for _, l := range m.Lines {
		t.sums.Lines = append(t.sums.Lines, Line{Name: l.Name, Owner: l.Owner})
	}
	for _, s := range m.Streams {
		t.sums.Streams = append(t.sums.Streams, Share{Name: s.Name})
	}
	t.idle = make(chan *[]byte, 2*runtime.GOMAXPROCS(0)*t.batchSize())
	for range cap(t.idle) {
		t.idle <- new([]byte)
	}
	t.examiner, err = judge.NewReplayer(engine.NewHost(releases), runtime.GOMAXPROCS(0))
	return t, err
}

// Add judges an event, which must not change before Finish.
func (t *Trial) Add(ctx context.Context, e Event) { t.start(ctx, <-t.idle, func() Event { return e }) }

// start makes an event and judges it. It takes a buffer from idle, in which build may put the event.
func (t *Trial) start(ctx context.Context, buffer *[]byte, build func() Event) {
	if t.fatal.Load() >= maxFatal {
		t.idle <- buffer
		return
	}
	var batch []waitingEvent
	t.mu.Lock()
	if t.waiting = append(t.waiting, waitingEvent{ctx, buffer, build}); len(t.waiting) == t.batchSize() {
		batch, t.waiting = t.waiting, nil
	}
	t.mu.Unlock()
	t.judge(batch)
}

type waitingEvent struct {
	ctx    context.Context
	buffer *[]byte
	build  func() Event
}

// batchSize is how many events are judged together. An algorithm that takes batches must get them, or its time would be
// far longer than under beam.
func (t *Trial) batchSize() int { return min(max(t.menu.Batch, 1), judgedAtOnce) }

// judge finds what the menu does with some events, in the background.
func (t *Trial) judge(batch []waitingEvent) {
	if len(batch) == 0 {
		return
	}
	t.running.Go(func() {
		events, cases, found := make([]Event, len(batch)), make([]judge.Case, len(batch)), make([]finding, len(batch))
		for i, waiting := range batch {
			events[i] = waiting.build()
			cases[i] = events[i].Case
			cases[i].Menu, cases[i].Examine = t.menu, func(ev *menu.Evaluator) { found[i] = find(ev) }
		}
		_, err := t.examiner.Replay(batch[0].ctx, cases)
		for i, waiting := range batch {
			if t.count(events[i], found[i], err); found[i].Fatal {
				t.fatal.Add(1)
			}
			t.idle <- waiting.buffer
		}
	})
}

// finding is what a menu would do with one event if there were no samples or prescales.
type finding struct {
	Passed, Fired []int
	// Costs is by line and stage. The last is the whole menu's.
	Costs      [][2]time.Duration
	BoardBytes []int
	Failure    string
	Fatal      bool
}

func find(ev *menu.Evaluator) (f finding) {
	m := ev.Menu()
	first := ev.Passing(1, m.AllLines())
	between := ev.Spent()
	second := ev.Passing(2, first)
	if ev.Waiting() {
		return f
	}
	f.Passed, f.Fired = slices.Collect(first.All()), slices.Collect(second.All())
	for i := range m.Lines {
		f.Costs = append(f.Costs, ev.Cost(i))
	}
	f.Costs = append(f.Costs, [2]time.Duration{between, ev.Spent() - between})
	for board := range ev.Event().Offsets {
		f.BoardBytes = append(f.BoardBytes, len(ev.Event().Fragment(board)))
	}
	if failure := ev.Failure(); failure != nil {
		f.Failure, f.Fatal = failure.Error(), !ev.Fatal.Empty()
	}
	return f
}

func (t *Trial) countCosts(weight float64, f finding) {
	unseen := 1.0
	for i := range t.menu.Lines {
		sum, seen := &t.sums.Lines[i], 1/float64(t.menu.Lines[i].Sample)
		sum.Stage1Micros += weight * seen * micros(f.Costs[i][0])
		sum.Stage2Micros += weight * seen * micros(f.Costs[i][1])
		unseen *= 1 - seen
	}
	whole := f.Costs[len(t.menu.Lines)]
	t.sums.Total.Stage1Micros += weight * (1 - unseen) * micros(whole[0])
	t.sums.Total.Stage2Micros += weight * chance(t.menu, f.Passed...) * micros(whole[1])
}

func (t *Trial) countBytes(weight float64, boards []int) {
	for board, bytes := range boards {
		if board == len(t.sums.BoardBytes) {
			t.sums.BoardBytes = append(t.sums.BoardBytes, 0)
		}
		t.sums.BoardBytes[board] += weight * float64(bytes)
	}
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

func (t *Trial) count(e Event, f finding, err error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.err = cmp.Or(t.err, err); err != nil {
		return
	}
	t.countCosts(e.Weight, f)
	t.countBytes(e.Weight, f.BoardBytes)
	passed, fired := f.Passed, f.Fired
	t.sums.Events++
	t.weight += e.Weight
	if f.Failure != "" {
		if t.sums.Panics++; t.sums.Panics == 1 {
			t.sums.FirstPanic = f.Failure
		}
		if t.menu.Rules == 1 { // a failure takes the event from every line
			passed, fired = nil, nil
		}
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

// countLevels adds the event's chance of being parked at each level. The result is exact unless a sampled line feeds
// several streams. Such a line is treated as if it drew its own prescales, and did not share those of other lines.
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
func (t *Trial) Finish() (Report, error) {
	t.judge(t.waiting)
	t.running.Wait()
	r := t.sums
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
	divideAll(t.weight, r.BoardBytes)
	for _, c := range r.Classes {
		divide(c.weight, &c.Passed, &c.Saved)
		divideAll(c.weight, c.Lines)
	}
	return r, errors.Join(t.err, t.examiner.Close())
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
