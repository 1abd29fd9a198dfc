// Package trial measures what a menu would do, on a sample of events, before
// it goes live.
//
// Samples and prescales are not drawn but enter as probabilities, so that a
// line that takes one event in a million shows its rate on a small sample.
package trial

import (
	"time"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/format/parcel"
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
	Passed float64 `json:"stage1"`
	Saved  float64 `json:"saved"`
	// Alone is the share that this line saves and no other does.
	Alone float64 `json:"alone"`
	// Overlaps is the share that it saves together with each line.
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

// Trial judges a sample in this process, in one goroutine, so that times are
// those of an undisturbed core.
type Trial struct {
	menu      *menu.Menu
	evaluator *menu.Evaluator
	boards    int
	weight    float64
	sums      Report // weights, not yet shares
}

// New starts a trial of a menu.
func New(m *menu.Menu) *Trial {
	t := &Trial{menu: m, sums: Report{Menu: m.Version, Total: Line{Name: "all"}, ParkedByLevel: make([]float64, m.Levels())}}
	for _, l := range m.Lines {
		t.sums.Lines = append(t.sums.Lines, Line{Name: l.Name, Overlaps: make([]float64, len(m.Lines))})
	}
	for _, s := range m.Streams {
		t.sums.Streams = append(t.sums.Streams, Share{Name: s.Name})
	}
	return t
}

// Add judges one event under the whole menu, and under each line by itself.
func (t *Trial) Add(e Event) {
	if t.boards != len(e.Offsets) {
		t.boards, t.evaluator = len(e.Offsets), menu.NewEvaluator(t.menu, len(e.Offsets))
		t.time(e, t.menu.AllLines(), &Line{}) // algorithms set themselves up on first use
	}
	t.sums.Events++
	t.weight += e.Weight
	passed, fired := t.time(e, t.menu.AllLines(), &t.sums.Total)
	if err := t.evaluator.Failure(); err != nil {
		if t.sums.Panics++; t.sums.Panics == 1 {
			t.sums.FirstPanic = err.Error()
		}
		passed, fired = "", ""
	}
	for i := range t.sums.Lines {
		t.time(e, parcel.SetOf(i), &t.sums.Lines[i])
	}
	t.count(e.Weight, passed, fired)
	for _, name := range e.Classes {
		t.countClass(t.class(name), e.Weight, passed, fired)
	}
}

// time runs some lines from scratch, and adds the time that they take to sum.
func (t *Trial) time(e Event, lines parcel.Set, sum *Line) (passed, fired parcel.Set) {
	t.evaluator.Load(e.Event)
	start := time.Now()
	passed = t.evaluator.Passing(1, lines)
	between := time.Now()
	fired = t.evaluator.Passing(2, passed)
	sum.Stage2Micros += e.Weight * t.chance(passed) * time.Since(between).Seconds() * 1e6
	sum.Stage1Micros += e.Weight * t.chance(lines) * between.Sub(start).Seconds() * 1e6
	return passed, fired
}

// chance is the probability that at least one of the lines samples an event.
func (t *Trial) chance(lines parcel.Set) float64 {
	none := 1.0
	for i := range lines.All() {
		none *= 1 - 1/float64(t.menu.Lines[i].Sample)
	}
	return 1 - none
}

// feeding is the lines of a stream.
func (t *Trial) feeding(stream int) (lines parcel.Set) {
	for i, l := range t.menu.Lines {
		if l.Stream == stream {
			lines = lines.Union(parcel.SetOf(i))
		}
	}
	return lines
}

func (t *Trial) count(weight float64, passed, fired parcel.Set) {
	add := func(sum *Line, lines parcel.Set) {
		sum.Passed += weight * t.chance(passed.Intersect(lines))
		sum.Saved += weight * t.chance(fired.Intersect(lines))
		if !fired.Intersect(lines).Empty() {
			sum.SavedEvents++
		}
	}
	add(&t.sums.Total, t.menu.AllLines())
	for i := range passed.All() {
		sum, others := &t.sums.Lines[i], fired.Minus(parcel.SetOf(i))
		add(sum, parcel.SetOf(i))
		saved := weight * t.chance(fired.Intersect(parcel.SetOf(i)))
		sum.Alone += saved * (1 - t.chance(others))
		sum.Overlaps[i] += saved
		for j := range others.All() {
			sum.Overlaps[j] += saved * t.chance(parcel.SetOf(j))
		}
	}
	for s := range t.sums.Streams {
		t.sums.Streams[s].Saved += weight * t.chance(fired.Intersect(t.feeding(s)))
	}
	for level := range t.sums.ParkedByLevel {
		dropped := 1.0
		for s := range t.sums.Streams {
			dropped *= 1 - t.chance(passed.Intersect(t.feeding(s)))/float64(t.menu.Prescale(s, level))
		}
		t.sums.ParkedByLevel[level] += weight * (1 - dropped)
	}
}

func (t *Trial) class(name string) *Class {
	for _, c := range t.sums.Classes {
		if c.Name == name {
			return c
		}
	}
	c := &Class{Name: name, Lines: make([]float64, len(t.menu.Lines))}
	t.sums.Classes = append(t.sums.Classes, c)
	return c
}

func (t *Trial) countClass(c *Class, weight float64, passed, fired parcel.Set) {
	c.Events++
	c.weight += weight
	c.Passed += weight * t.chance(passed)
	c.Saved += weight * t.chance(fired)
	for i := range fired.All() {
		c.Lines[i] += weight * t.chance(parcel.SetOf(i))
	}
}

// Finish turns the sums into shares. The trial cannot be used afterwards.
func (t *Trial) Finish() Report {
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
