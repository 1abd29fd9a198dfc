// Package dispatchtest has model builders that move no events, for driving a
// dispatcher at sizes that no test machine could build.
package dispatchtest

import (
	"math"
	"math/rand/v2"
	"time"

	"valmont.example/kestrel/internal/proto/timing"
	"valmont.example/kestrel/internal/proto/wire"
)

// The production site.
const (
	Rate       = 30_000_000
	EventBytes = 120_000
	Readouts   = 480
	Builders   = 2000
	Buffer     = 2 * time.Second
)

const (
	// A slice takes a log-normal time to build and judge, and another to write. One
	// in a hundred is five times slower. Three at once just carry twice Rate.
	medianBuild, medianWrite = 60 * time.Millisecond, 15 * time.Millisecond
	spread                   = 0.3
	// downFor is how long a builder stays killed or hung.
	downFor = 4 * time.Second
	// horizon is the furthest ahead that anything is scheduled.
	horizon = 2 * downFor
)

// Timing is the production site's.
var Timing = timing.For(Readouts, Buffer)

// Link carries the builders' side of their connections to a dispatcher.
type Link interface {
	Join(builder int)
	Leave(builder int)
	Report(builder int, r wire.Report)
}

// Config describes a farm.
type Config struct {
	Builders   int
	EventBytes int
	// Levels is how many prescale levels the menu has.
	Levels int
	// BufferBytes is what the stores hold together, counting one copy.
	BufferBytes int64
	// Step is the time that one Advance covers.
	Step time.Duration
	// FaultEvery is the time between faults, which kill and hang a builder in turn.
	FaultEvery time.Duration
	// Durable, if set, is told of each parcel written, late and repeated ones too, and returns its size.
	Durable func(builder int, a wire.Assign) (bytes int64)
}

// Farm is builders that follow the real ones' rules for credit and notes. They
// ignore cancellations. The same calls give the same results.
type Farm struct {
	Config
	Now    time.Duration
	Faults int
	// BufferFill is what the builders report.
	BufferFill float64

	link     Link
	random   *rand.Rand
	builders []*builder
	wheel    [][]happening // by step
}

type builder struct {
	number, open, writing, offered int
	killed                         bool
	spoke, wakes                   time.Duration
}

type happening struct {
	do      func(*Farm, happening)
	builder *builder
	assign  wire.Assign
}

// NewFarm joins all the builders.
func NewFarm(c Config, link Link) *Farm {
	f := &Farm{
		Config: c, link: link, random: rand.New(rand.NewPCG(1, 2)),
		builders: make([]*builder, c.Builders), wheel: make([][]happening, horizon/c.Step+2),
	}
	for number := range f.builders {
		f.start(happening{builder: &builder{number: number}})
	}
	return f
}

// Assign hands a builder a slice.
func (f *Farm) Assign(number int, a wire.Assign) {
	b := f.builders[number]
	if b.open++; b.open == 1 {
		b.spoke = f.Now
	}
	a.Release = wire.Release{}
	f.after(f.draw(medianBuild), happening{(*Farm).built, b, a})
}

// Advance does all that happens in one step.
func (f *Farm) Advance() {
	f.Now += f.Step
	if f.Now >= time.Duration(f.Faults+1)*f.FaultEvery {
		f.fault(f.builders[f.random.IntN(len(f.builders))])
	}
	due := f.slot(f.Now)
	for _, h := range *due {
		switch b := h.builder; {
		case b.killed:
		case b.wakes > f.Now:
			f.after(b.wakes-f.Now, h)
		default:
			h.do(f, h)
		}
	}
	*due = (*due)[:0]
	f.sendNotes()
}

// sendNotes visits each builder three times in a note's period.
func (f *Farm) sendNotes() {
	every := Timing.NoteEvery()
	turns := max(1, int(every/3/f.Step))
	for i := int(f.Now/f.Step) % turns; i < len(f.builders); i += turns {
		if b := f.builders[i]; b.open > 0 && !b.killed && b.wakes <= f.Now && f.Now-b.spoke > every {
			f.report(b)
		}
	}
}

func (f *Farm) slot(at time.Duration) *[]happening { return &f.wheel[int(at/f.Step)%len(f.wheel)] }

func (f *Farm) after(wait time.Duration, h happening) {
	slot := f.slot(f.Now + min(max(wait, f.Step), horizon))
	*slot = append(*slot, h)
}

func (f *Farm) draw(median time.Duration) time.Duration {
	if f.random.IntN(100) == 0 {
		median *= 5
	}
	return time.Duration(float64(median) * math.Exp(spread*f.random.NormFloat64()))
}

func (f *Farm) fault(b *builder) {
	switch f.Faults++; {
	case b.killed:
	case f.Faults%2 == 0:
		b.wakes = f.Now + downFor
	default:
		b.killed = true
		f.link.Leave(b.number)
		f.after(downFor, happening{do: (*Farm).start, builder: &builder{number: b.number}})
	}
}

func (f *Farm) start(h happening) {
	f.builders[h.builder.number] = h.builder
	f.link.Join(h.builder.number)
	var costs wire.MenuCosts
	for level := range f.Levels {
		share := 1 / float64(int(1)<<level)
		costs.Levels = append(costs.Levels, wire.LevelCost{Examined: share, Fetched: share})
	}
	f.link.Report(h.builder.number, wire.Report{Menus: []wire.MenuCosts{costs}})
	f.report(h.builder)
}

func (f *Farm) built(h happening) {
	b := h.builder
	if b.writing++; b.open >= b.offered {
		f.report(b)
	}
	h.do = (*Farm).written
	f.after(f.draw(medianWrite), h)
}

func (f *Farm) written(h happening) {
	b := h.builder
	b.open--
	b.writing--
	result := wire.Result{Attempt: h.assign.Attempt, Bytes: int(h.assign.Range.Len()) * f.EventBytes}
	if f.Durable != nil {
		result.ParkedBytes = int(f.Durable(b.number, h.assign))
	}
	f.report(b, result)
}

func (f *Farm) report(b *builder, results ...wire.Result) {
	b.offered, b.spoke = timing.Depth+b.writing, f.Now
	f.link.Report(b.number, wire.Report{Credit: b.offered, BufferFill: f.BufferFill, Results: results})
}
