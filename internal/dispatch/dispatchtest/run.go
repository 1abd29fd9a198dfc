package dispatchtest

import (
	"strconv"
	"time"

	"valmont.example/kestrel/internal/dispatch"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/timing"
	"valmont.example/kestrel/internal/proto/wire"
)

// SliceBytes is what a builder with four or more workers asks for.
var SliceBytes = timing.BuilderSliceBytes(4)

// Beam is a constant beam, with blocks of one second.
type Beam struct {
	Rate   uint64
	Length time.Duration // whole seconds
}

// IDAt is the first event at or after a time.
func (b Beam) IDAt(at time.Duration) uint64 {
	at = min(at, b.Length)
	return b.Rate*uint64(at/time.Second) + b.Rate*uint64(at%time.Second)/uint64(time.Second)
}

// Mark tells a dispatcher how far the beam has got.
func (b Beam) Mark(d *dispatch.Dispatcher, now time.Duration) {
	at := min(now, b.Length)
	var boundaries []uint64
	for block := d.Blocks(); block <= uint64(at/time.Second); block++ {
		boundaries = append(boundaries, block*b.Rate)
	}
	d.Mark(at, b.IDAt(at), boundaries, now >= b.Length)
}

// Waited is the age of the oldest event that a released set lacks.
func (b Beam) Waited(released ids.Set, now time.Duration) time.Duration {
	var oldest uint64
	if released.Has(0) {
		oldest = released[0].End
	}
	if oldest >= b.IDAt(now) {
		return 0
	}
	return now - time.Duration(float64(oldest)/float64(b.Rate)*float64(time.Second))
}

// Run is a dispatcher and a farm in simulated time.
type Run struct {
	*Farm
	Beam       Beam
	Dispatcher *dispatch.Dispatcher

	Slices, Reports int
	// RidingBytes adds up the released sets on all assignments.
	RidingBytes, MostRidingBytes int
	// WorstWait is the longest that an event waited to be durable.
	WorstWait time.Duration

	records []*dispatch.Builder
	numbers map[*dispatch.Builder]int
	orders  []dispatch.Order
}

// NewRun starts a run on the production site's readouts.
func NewRun(c Config, beam Beam) *Run {
	r := &Run{
		Beam: beam, records: make([]*dispatch.Builder, c.Builders), numbers: map[*dispatch.Builder]int{},
		Dispatcher: dispatch.New(dispatch.Config{
			Timing: Timing, Readouts: Readouts, EventBytes: c.EventBytes, BufferBytes: c.BufferBytes,
		}),
	}
	r.Farm = &Farm{} // time zero, while the builders join
	r.Farm = NewFarm(c, (*directLink)(r))
	return r
}

// Advance takes the run through one step.
func (r *Run) Advance() {
	r.Farm.Advance()
	r.Beam.Mark(r.Dispatcher, r.Now)
	if r.Now%dispatch.TickEvery < r.Step {
		r.WorstWait = max(r.WorstWait, r.Beam.Waited(r.Dispatcher.Released(), r.Now))
		r.orders = r.Dispatcher.Tick(r.Now, r.orders[:0])
	}
	r.assign()
}

func (r *Run) assign() {
	r.orders = r.Dispatcher.Assign(r.Now, r.orders[:0])
	for _, o := range r.orders {
		r.Slices++
		r.RidingBytes += len(o.Release.Set)
		r.MostRidingBytes = max(r.MostRidingBytes, len(o.Release.Set))
		r.Assign(r.numbers[o.To], o.Assign)
	}
}

// directLink calls the dispatcher as a readout's session does.
type directLink Run

func (l *directLink) Join(builder int) {
	l.records[builder] = l.Dispatcher.Join("farm-"+strconv.Itoa(builder), SliceBytes)
	l.numbers[l.records[builder]] = builder
}

func (l *directLink) Leave(builder int) {
	l.Dispatcher.Leave(l.records[builder])
	delete(l.numbers, l.records[builder])
}

func (l *directLink) Report(builder int, r wire.Report) {
	l.Reports++
	l.Dispatcher.Report(l.Now, l.records[builder], r)
	(*Run)(l).assign()
}
