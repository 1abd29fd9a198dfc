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
	"maps"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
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
	// ParkedBytes is the mean number of bytes parked for each input event, at level 0 and before compression.
	ParkedBytes float64  `json:"parked_bytes"`
	Classes     []*Class `json:"classes"`
	// Changes is nil if the trial had no other menu, or if that one could not be run. NotCompared then says why not.
	Changes     *Changes `json:"changes,omitempty"`
	NotCompared string   `json:"not_compared,omitempty"`
	// BoardBytes is the mean size of each board's fragment.
	BoardBytes []float64 `json:"-"`
	// Panics is the number of events that would go to debug. The lines that could judge them count them as usual.
	Panics     int    `json:"panics"`
	FirstPanic string `json:"first_panic,omitempty"`
	// Answers has each event, in the order of fills and IDs.
	Answers []Answer `json:"-"`
}

// Answer is what the tried menu's lines make of one event, with no samples or prescales.
type Answer struct {
	Fill    ids.Fill
	ID      uint64
	Weight  float64
	Classes []string
	// Passed and Fired are the lines that pass the event in stage one, and in both stages.
	Passed, Fired []int
	// Failed means that an algorithm failed, so that some line could not judge it.
	Failed bool
}

// Share is what one stream keeps.
type Share struct {
	Name string `json:"name"`
	Output
	sums outputSums
}

// Line is what one line does, or the whole menu.
type Line struct {
	Name        string  `json:"name"`
	Owner       string  `json:"owner,omitempty"`
	Passed      float64 `json:"stage1"`
	PassedError float64 `json:"stage1_error"`
	Output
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

	passed, saved outputSums
}

// Class is the efficiency for one kind of event: shares of that kind.
type Class struct {
	Name        string    `json:"name"`
	Events      int       `json:"events"`
	Passed      float64   `json:"stage1"`
	PassedError float64   `json:"stage1_error"`
	Saved       float64   `json:"saved"`
	SavedError  float64   `json:"saved_error"`
	Lines       []float64 `json:"lines"` // saved by each line

	weights       weights
	passed, saved moments
}

// Menus is the menu that a trial measures, and the menu to compare it with, which may be nil.
type Menus struct{ Tried, Against *menu.Menu }

// Trial judges a sample on all cores, in the same supervised processes as the farm.
// The program must call judge.ChildMain first.
type Trial struct {
	menu     *menu.Menu
	examiner *judge.Replayer
	idle     chan *[]byte // a buffer for each event that may be under way
	running  sync.WaitGroup
	fatal    atomic.Int64 // events that have killed or hung a process
	pairing  *pairing     // nil without a menu to compare with

	mu      sync.Mutex
	waiting []waitingEvent // too few for a batch so far
	judged  []outcome
	totals  totals
	sums    Report // weights, not yet shares
	err     error
}

// maxFatal cuts a trial short, since each event that hangs a process costs seconds.
const maxFatal = 10

// New starts a trial of a menu. The caller must call Finish.
func New(releases release.Source, menus Menus) (_ *Trial, err error) {
	m := menus.Tried
	t := &Trial{menu: m, sums: Report{Menu: m.Version, Total: Line{Name: "all"}, ParkedByLevel: make([]float64, m.Levels())}}
	for _, l := range m.Lines {
		t.sums.Lines = append(t.sums.Lines, Line{Name: l.Name, Owner: l.Owner})
	}
	for _, s := range m.Streams {
		t.sums.Streams = append(t.sums.Streams, Share{Name: s.Name})
	}
	if menus.Against != nil {
		t.pairing = newPairing(menus)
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
		ctx, events := batch[0].ctx, make([]Event, len(batch))
		for i, waiting := range batch {
			events[i] = waiting.build()
		}
		found, err := t.examine(ctx, t.menu, events)
		others := make([]finding, len(events))
		if t.pairing != nil && err == nil {
			t.pairing.examine(others, func(other *menu.Menu) ([]finding, error) { return t.examine(ctx, other, events) })
		}
		for i, waiting := range batch {
			if t.keep(events[i], found[i], others[i], err); found[i].Fatal {
				t.fatal.Add(1)
			}
			t.idle <- waiting.buffer
		}
	})
}

func (t *Trial) examine(ctx context.Context, m *menu.Menu, events []Event) ([]finding, error) {
	cases, found := make([]judge.Case, len(events)), make([]finding, len(events))
	for i, e := range events {
		cases[i] = e.Case
		cases[i].Menu, cases[i].Examine = m, func(ev *menu.Evaluator) { found[i] = find(ev) }
	}
	_, err := t.examiner.Replay(ctx, cases)
	return found, err
}

// finding is what a menu would do with one event if there were no samples or prescales.
type finding struct {
	Passed, Fired []int
	// Costs is by line and stage. The last is the whole menu's.
	Costs      [][2]time.Duration
	BoardBytes []int
	Pieces     []piece // of its summary
	Failure    string
	Fatal      bool
}

// lines returns the lines that pass the event in stage one, and those that fire.
func (f finding) lines(m *menu.Menu) (passed, fired []int) {
	if f.Failure != "" && m.Rules == 1 { // a failure takes the event from every line
		return nil, nil
	}
	return f.Passed, f.Fired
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
	if f.Pieces = piecesOf(ev, f.Fired); ev.Waiting() {
		return finding{}
	}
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

// outcome is what the sums need of a judged event.
type outcome struct {
	weighed
	fill    ids.Fill
	id      uint64
	classes []string
	found   [2]finding // by side, and without costs or sizes
}

// keep puts an event's outcome aside, since the order in which workers finish must not change how the sums are rounded.
func (t *Trial) keep(e Event, tried, other finding, err error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.err = cmp.Or(t.err, err); err != nil {
		return
	}
	t.countCosts(e.Weight, tried)
	t.countBytes(e.Weight, tried.BoardBytes)
	tried.Costs, tried.BoardBytes, other.Costs, other.BoardBytes = nil, nil, nil, nil
	t.judged = append(t.judged, outcome{e.weighed(), e.Fill, e.ID, e.Classes, [2]finding{otherSide: other, triedSide: tried}})
}

func (t *Trial) count(e outcome) {
	f := e.found[triedSide]
	passed, fired := f.lines(t.menu)
	t.sums.Events++
	t.sums.Answers = append(t.sums.Answers, Answer{e.fill, e.id, e.weight, e.classes, passed, fired, f.Failure != ""})
	t.totals.add(e.weighed)
	if f.Failure != "" {
		if t.sums.Panics++; t.sums.Panics == 1 {
			t.sums.FirstPanic = f.Failure
		}
	}
	t.countLines(e.weighed, f)
	for s, lines := range byStream(t.menu, fired) {
		t.sums.Streams[s].sums.add(e.weighed, f.kept(t.menu, e.weighed, parcel.SetOf(s), lines...))
	}
	t.countLevels(e.weight, passed)
	for _, name := range e.classes {
		t.countClass(t.class(name), e.weight, passed, fired)
	}
	if t.pairing != nil {
		t.pairing.add(e.weighed, e.found)
	}
}

func (t *Trial) countLines(e weighed, f finding) {
	m, total, everyStream := t.menu, &t.sums.Total, t.menu.AllStreams()
	passed, fired := f.lines(m)
	total.passed.add(e, parked(m, e, passed...))
	total.saved.add(e, f.kept(m, e, everyStream, fired...))
	total.SavedEvents += min(len(fired), 1)
	chances := make([]float64, len(fired))
	for at, i := range fired {
		chances[at] = chance(m, i)
	}
	for _, i := range passed {
		t.sums.Lines[i].passed.add(e, parked(m, e, i))
	}
	for at, i := range fired {
		sum, saved := &t.sums.Lines[i], e.weight*chances[at]
		if sum.Overlaps == nil {
			sum.Overlaps = make([]float64, len(m.Lines))
		}
		alone := saved
		for other, j := range fired {
			if j != i {
				alone, sum.Overlaps[j] = alone*(1-chances[other]), sum.Overlaps[j]+saved*chances[other]
			}
		}
		sum.saved.add(e, f.kept(m, e, everyStream, i))
		sum.Alone, sum.SavedEvents = sum.Alone+alone, sum.SavedEvents+1
		sum.Overlaps[i] += saved
	}
}

func byStream(m *menu.Menu, lines []int) map[int][]int {
	feeding := map[int][]int{}
	for _, i := range lines {
		for _, s := range m.Lines[i].Streams {
			feeding[s] = append(feeding[s], i)
		}
	}
	return feeding
}

// countLevels adds the event's chance of being parked at each level. The result is exact unless a sampled line feeds
// several streams. Such a line is treated as if it drew its own prescales, and did not share those of other lines.
func (t *Trial) countLevels(weight float64, passed []int) {
	var apart []int
	feeding := byStream(t.menu, slices.DeleteFunc(slices.Clone(passed), func(i int) bool {
		l := &t.menu.Lines[i]
		if l.Sample > 1 && len(l.Streams) > 1 {
			apart = append(apart, i)
		}
		return l.Sample > 1 && len(l.Streams) > 1
	}))
	dropped := slices.Repeat([]float64{1}, len(t.sums.ParkedByLevel))
	for _, s := range slices.Sorted(maps.Keys(feeding)) {
		seen := chance(t.menu, feeding[s]...)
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
	c.weights.add(weight)
	c.passed.add(weight, chance(t.menu, passed...))
	c.saved.add(weight, chance(t.menu, fired...))
	for _, i := range fired {
		c.Lines[i] += weight * chance(t.menu, i)
	}
}

// Finish turns the sums into shares. The trial cannot be used afterwards.
func (t *Trial) Finish() (Report, error) {
	t.judge(t.waiting)
	t.running.Wait()
	slices.SortFunc(t.judged, func(a, b outcome) int { return cmp.Or(cmp.Compare(a.fill, b.fill), cmp.Compare(a.id, b.id)) })
	for _, e := range t.judged {
		t.count(e)
	}
	r, m, weight := t.sums, t.menu, t.totals.weights.sum
	every := slices.Collect(m.AllLines().All())
	finish := func(l *Line, lines ...int) {
		l.Passed, l.PassedError = l.passed.events.estimate(t.totals.weights, reach(m, 1, lines...))
		l.Output = l.saved.output(t.totals, reach(m, 2, lines...))
		divide(l.Passed*weight, &l.Stage2Micros)
		divide(weight, &l.Alone, &l.Stage1Micros)
		divideAll(weight, l.Overlaps)
	}
	finish(&r.Total, every...)
	for i := range r.Lines {
		finish(&r.Lines[i], i)
		r.Total.Alone += r.Lines[i].Alone
	}
	feeding := byStream(m, every)
	for i, s := range r.Streams {
		r.Streams[i].Output = s.sums.output(t.totals, reach(m, 2, feeding[i]...))
	}
	r.ParkedBytes = r.Total.passed.output(t.totals, 0).Bytes
	divideAll(weight, r.ParkedByLevel)
	divideAll(weight, r.BoardBytes)
	for _, c := range r.Classes {
		c.Passed, c.PassedError = c.passed.estimate(c.weights, reach(m, 1, every...))
		c.Saved, c.SavedError = c.saved.estimate(c.weights, reach(m, 2, every...))
		divideAll(c.weights.sum, c.Lines)
	}
	if p := t.pairing; p != nil && p.err != nil {
		r.NotCompared = p.err.Error()
	} else if p != nil {
		r.Changes = p.changes(t.totals)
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
