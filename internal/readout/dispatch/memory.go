package dispatch

import (
	"math"
	"time"

	"valmont.example/kestrel/internal/format/ids"
)

const (
	// Events are given up when a readout's memory passes giveUpAbove, down to giveUpTo. The
	// rest is for the word to get round, and the gap keeps the ranges of dead time few.
	giveUpAbove, giveUpTo = 0.90, 0.86
	// An overload that lasts gains nothing from a full memory, and has many chances to overflow it. So
	// it leaves lastingMargin more, and up to mostMargin on top for readouts that are slow to answer.
	lastingMargin, mostMargin = 0.08, 0.15
	// spillFull is the fill at which a spill is not counted on.
	spillFull = 0.95
	// windowSteps is in how many steps the live window moves by its own length. Each leaves one range to the spill.
	windowSteps = 10
)

// Load is a readout's word on its buffer.
type Load struct {
	// Oldest is the lowest ID in memory that is not released, and Age is its age: 0 if there is none.
	Oldest uint64
	Age    time.Duration
	// MemoryFill and SpillFill are from 0 to 1. The spill's is 1 while it takes nothing.
	MemoryFill, SpillFill float64
}

type readoutLoad struct {
	Load
	events       uint64 // from Oldest to the head
	heard, since time.Duration
}

// memory is what the dispatcher knows of the readouts' buffers. It keeps the worst of each figure.
type memory struct {
	readouts        []readoutLoad
	fill, spillFill float64
	// stuckFrom is the lowest ID that a spill should have taken and has not.
	stuckFrom uint64
	// room is how many events fit in the memory that is nearest to full, which has those from oldest on. It is 0 if none is near.
	room, oldest uint64

	gaveUpUntil   time.Duration // the site counts as past the ladder until then
	losingSince   time.Duration
	spillingSince time.Duration // the spills have been at work and kept up
	liveFrom      uint64
}

// Load takes a readout's word on its buffer, which must come several times in a quarter of Timing.Buffer.
// It may be repeated. The zero Load stands for one that is silent, or is not waited for.
func (d *Dispatcher) Load(now time.Duration, readout int, l Load) {
	r := &d.memory.readouts[readout]
	if now-r.heard > d.timing.Park || r.Load == (Load{}) {
		r.since = now
	}
	if r.heard = now; l != r.Load {
		r.Load, r.events = l, ids.Range{First: l.Oldest, End: d.beam.head()}.Len()
	}
}

// survey finds the worst of the loads. A readout that has just come back is given time
// to spill first: what the others have kept for it must not be given up for its sake.
func (m *memory) survey(now time.Duration, t Timing) {
	*m = memory{readouts: m.readouts, gaveUpUntil: m.gaveUpUntil, losingSince: m.losingSince, spillingSince: m.spillingSince, liveFrom: m.liveFrom, stuckFrom: math.MaxUint64}
	fullest := 0.5 // below this the fill says too little of the room
	for i := range m.readouts {
		r := &m.readouts[i]
		if now-r.heard > t.Park {
			continue
		}
		m.spillFill = max(m.spillFill, r.SpillFill)
		if r.Age > t.Live+t.Buffer/16 || r.Age > t.Live && r.SpillFill >= spillFull {
			m.stuckFrom = min(m.stuckFrom, r.Oldest)
		}
		if r.Age == 0 || now-r.since < t.Buffer/2 {
			continue
		}
		if m.fill = max(m.fill, r.MemoryFill); r.MemoryFill > fullest {
			fullest, m.room, m.oldest = r.MemoryFill, uint64(float64(r.events)/r.MemoryFill), r.Oldest
		}
	}
	if m.spillFill == 0 || m.stuckFrom != math.MaxUint64 {
		m.spillingSince = now
	}
}

// filledFrom is the ID from which the events up to the head fill so much of the fullest memory, less the margin.
func (d *Dispatcher) filledFrom(share float64) uint64 {
	head := d.beam.head()
	if m := &d.memory; d.ticked < m.gaveUpUntil && d.ticked-m.losingSince > d.timing.Buffer/2 {
		share -= lastingMargin + min(mostMargin, float64(d.sizer.fetching)/float64(d.timing.Buffer))
	}
	return head - min(head, uint64(math.Ceil(share*float64(d.memory.room))))
}

// giveUpOldest is the ladder's last step. It names the oldest events in memory as dead time
// before any readout overflows, so that all lose the same ones. An attempt that has them already may still win.
func (d *Dispatcher) giveUpOldest(now time.Duration) {
	if d.memory.room == 0 || d.beam.ended {
		return
	}
	over := ids.Range{First: d.memory.oldest, End: d.filledFrom(giveUpAbove)}
	if len(d.released.Missing(over).Minus(d.givenUp)) > 0 {
		over.End = d.filledFrom(giveUpTo)
		d.giveUp(now, ids.Set{over})
		if now >= d.memory.gaveUpUntil {
			d.memory.losingSince = now
		}
		d.memory.gaveUpUntil, d.urgent = now+d.timing.Buffer/2, true
	}
}

func (d *Dispatcher) giveUp(now time.Duration, s ids.Set) {
	for _, r := range s.Minus(d.released).Minus(d.givenUp) {
		d.givenUp.Add(r)
		d.ladder.lost += r.Len()
		queued := append(d.fresh.Within(r), d.again.Within(r)...)
		d.dequeue(r)
		d.dead.AddSet(queued)
		d.note(now)
	}
}

// GivenUp is a copy of the set of IDs that are named as dead time, and have no durable record yet.
func (d *Dispatcher) GivenUp() ids.Set { return d.givenUp.Clone() }

// liveFrom is the first ID that is built before all older ones. Work is not begun that the spill
// or dead time would overtake: a readout that is short of processor would pay for both.
// Nothing is left to a spill before it has shown that it keeps up.
func (d *Dispatcher) liveFrom(now time.Duration) uint64 {
	m, t := &d.memory, d.timing
	lead := min(d.flow.typical*5/4+2*t.Gather, t.Live*2/3)
	var from uint64
	switch losing := now < m.gaveUpUntil; {
	case m.spillFill < spillFull && (losing || now-m.spillingSince > t.Park):
		from = d.beam.idAt(now - t.Live + lead)
	case losing && m.room > 0 && d.ladder.farm.active: // a farm that was only away can still catch the oldest
		from = d.filledFrom(giveUpTo) + d.beam.since(now-lead)
	default:
		return min(d.beam.idAt(now-t.Live), m.stuckFrom)
	}
	if step := d.beam.since(now - t.Live/windowSteps); from > d.beam.all().First && (m.liveFrom < from || m.liveFrom > from+2*step) {
		m.liveFrom = from + step
	}
	return m.liveFrom
}
