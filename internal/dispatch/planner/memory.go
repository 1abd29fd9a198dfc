package planner

import (
	"math"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/wire"
)

const (
	// Events are given up when a readout's memory passes giveUpAbove, down to giveUpTo. The
	// rest is for the word to get round, and the gap keeps the ranges of dead time few.
	giveUpAbove, giveUpTo = 0.90, 0.86
	// An overload that lasts gains nothing from a full memory, and has many chances to overflow it. So
	// it leaves lastingMargin more, and up to mostMargin on top for readouts that are slow to answer.
	lastingMargin, mostMargin = 0.08, 0.15
	// windowSteps is in how many steps the first live ID moves by the length of the live window. Each step leaves one range behind.
	windowSteps = 10
)

// Load is a readout's word on its buffer.
type Load = wire.Load

type readoutLoad struct {
	Load
	events       uint64 // from Oldest to the head
	heard, since time.Duration
	changed      time.Duration // when it last said something new
	// paced is when it last had a backlog from feeders that can wait, for which it reports an age and no fill.
	paced   time.Duration
	spilled bool // its spill has been seen to take events
}

// ring is a readout's memory, which has the events from oldest on, and room for so many.
type ring struct {
	fill, room float64
	oldest     uint64
}

// memory is what the dispatcher knows of the readouts' memories. It keeps the worst of each figure.
type memory struct {
	readouts []readoutLoad
	// Every ID below unspilledFrom has left every memory. Reports come late, so a readout whose
	// spill keeps up is presumed to have spilled all that was due: the IDs below presumedSpilled.
	unspilledFrom, presumedSpilled uint64
	// room is how many events fit in the memory that is nearest to full, which has those from oldest on. It is infinite if none is near.
	room   float64
	oldest uint64
	// fullest is the same for the floor, which needs it from a lower fill on, and in a successor's first second too.
	fullest ring
	// began is when the first load came, if begun.
	began time.Duration
	begun bool

	// busy is the highest share of time in which a readout machine's processors are in use.
	busy    float64
	busiest int // the readout that has it

	// Dead time has been named since losingSince, and counts as going on until losingUntil.
	losingSince, losingUntil time.Duration
	liveFrom                 uint64
}

// Load takes a readout's word on its buffer, which must come at least once in a quarter of Timing.Buffer.
// It may be repeated. The zero Load stands for one that is silent, or is not waited for.
func (pl *Planner) Load(now time.Duration, readout int, l Load) {
	m, r := &pl.memory, &pl.memory.readouts[readout]
	if !m.begun && l != (Load{}) {
		m.began, m.begun = now, true
	}
	if now-r.heard > pl.timing.Park || r.Load == (Load{}) {
		r.since = now
	}
	if l.Age > 0 && l.MemoryFill == 0 {
		r.paced = now
	}
	if r.heard = now; l != r.Load {
		r.Load, r.changed, r.events = l, now, ids.Range{First: l.Oldest, End: pl.run.All().End}.Len()
		r.spilled = r.spilled || l.SpillFill > 0 && l.SpillFill < spillFull
	}
}

// survey finds the worst of the loads. A readout that has just come back is given time
// to spill first: what the others have kept for it must not be given up for its sake.
func (pl *Planner) survey(now time.Duration) {
	m, s, t := &pl.memory, &pl.spills, pl.timing
	if s.keepsUp() {
		m.presumedSpilled = pl.run.IDAt(now - t.Live)
	}
	m.unspilledFrom, m.room, m.busy, s.fill, s.works, s.behind = math.MaxUint64, math.Inf(1), 0, 0, true, false
	machines := &pl.capacity.machines
	for i := range machines.all {
		machines.all[i].processor, machines.all[i].heldUp, machines.all[i].catchingUp = 0, false, false
	}
	fullest := 0.5 // below this the fill says too little of the room
	m.fullest = ring{fill: lowestMark / 2, room: math.Inf(1)}
	for i := range m.readouts {
		r := &m.readouts[i]
		if now-r.heard > t.Park || r.Load == (Load{}) {
			continue
		}
		oldest, behind := r.Oldest, r.Age > t.Live+t.Buffer/8
		if !behind && r.SpillFill < spillFull {
			oldest = max(oldest, m.presumedSpilled)
		}
		m.unspilledFrom, s.works = min(m.unspilledFrom, oldest), s.works && r.spilled
		on := &machines.all[machines.of[i]]
		on.processor, on.heldUp = max(on.processor, r.Processor), on.heldUp || r.HeldUp
		on.catchingUp = on.catchingUp || now-max(r.since, r.paced) < t.Buffer/2
		if r.Processor > m.busy {
			m.busy, m.busiest = r.Processor, i
		}
		if r.SpillFill > s.fill {
			s.fill, s.fullest = r.SpillFill, i
		}
		justBack := now-r.since < t.Buffer/2
		if r.MemoryFill > m.fullest.fill && (!justBack || r.since < m.began+t.Buffer/8) {
			m.fullest = ring{r.MemoryFill, float64(max(r.events, 1)) / r.MemoryFill, r.Oldest}
			if pl.spilling(r, behind) { // it is no fuller now than it was then
				m.fullest.oldest = max(r.Oldest, pl.run.All().End-r.events)
			}
		}
		if s.behind = s.behind || behind; r.MemoryFill == 0 || justBack {
			continue
		}
		s.lagged = s.lagged || behind && !s.held && pl.capacity.blocked < t.Park
		if r.MemoryFill > fullest && !pl.outdated(now, r, behind) {
			fullest, m.room, m.oldest = r.MemoryFill, float64(r.events)/r.MemoryFill, r.Oldest
		}
	}
}

// outdated reports whether a readout's last word is too old to name dead time by. One that no longer answers goes on
// spilling by itself. And if no slice gets through either, it would not hear of the dead time, which would only add to what it loses.
func (pl *Planner) outdated(now time.Duration, r *readoutLoad, behind bool) bool {
	lately := pl.timing.Buffer / 8
	return now-r.changed > lately && (pl.spilling(r, behind) || pl.capacity.blocked > lately)
}

// spilling reports whether a readout can be expected to move its old events to its spill.
func (pl *Planner) spilling(r *readoutLoad, behind bool) bool {
	return pl.config.SpillBytes > 0 && r.SpillFill < spillFull && !behind && !pl.spills.held
}

// InMemoryFrom is the first ID that is still live: its memory will run out unless it is built.
func (pl *Planner) InMemoryFrom(now time.Duration) uint64 {
	return min(pl.run.IDAt(now-pl.timing.Live), pl.memory.unspilledFrom)
}

// filledFrom is the ID from which the events up to the head fill so much of the fullest memory, less the margin.
func (pl *Planner) filledFrom(share float64) uint64 {
	head := pl.run.All().End
	if m := &pl.memory; !X("nomargin") && (!X("spent") || pl.ladder.spent) && pl.ladder.short && pl.ticked < m.losingUntil && pl.ticked-m.losingSince > pl.timing.Buffer/2 {
		share -= lastingMargin + min(mostMargin, float64(pl.sizer.fetching)/float64(pl.timing.Buffer))
	}
	if math.IsInf(pl.memory.room, 1) {
		return 0
	}
	return head - min(head, uint64(math.Ceil(share*pl.memory.room)))
}

// Overflow surveys the readouts' memories, and returns the oldest IDs if they must be given up to keep one from overflowing.
// It must be called before each Tick.
func (pl *Planner) Overflow(now time.Duration) ids.Range {
	m := &pl.memory
	pl.ticked = now
	pl.survey(now)
	over := ids.Range{First: m.oldest, End: pl.filledFrom(giveUpAbove)}
	if pl.run.Ended() || over.Empty() || len(pl.run.Unfinished(over)) == 0 {
		return ids.Range{}
	}
	over.End = pl.filledFrom(giveUpTo)
	if now >= m.losingUntil {
		m.losingSince = now
	}
	m.losingUntil = now + pl.timing.Buffer/2
	return over
}

// Losing reports whether dead time has been named lately.
func (pl *Planner) Losing(now time.Duration) bool { return now < pl.memory.losingUntil }

// FeasibleFrom is the first ID whose deadline a new slice can still meet. Work is not begun
// that the spill or dead time would overtake, since the bottleneck would pay for it and gain nothing.
func (pl *Planner) FeasibleFrom(now time.Duration) uint64 {
	m, t := &pl.memory, pl.timing
	lead := min(pl.flow.typical*5/4+2*t.Gather, t.Live*4/5)
	var from uint64
	switch {
	case pl.spills.keepsUp() && pl.spills.absorbs:
		from = pl.run.IDAt(now - t.Live + lead)
	case !X("nofeas") && (!X("spent") || pl.ladder.spent) && (!X("del") || pl.trend.eventsPerS() < pl.rate) && (!X("feas") || now-m.losingSince > t.Buffer/2) && pl.ladder.overloaded && now < m.losingUntil && !math.IsInf(m.room, 1):
		from = pl.filledFrom(giveUpTo) + pl.since(now-lead)
	default:
		return pl.InMemoryFrom(now)
	}
	if step := pl.since(now - t.Live/windowSteps); from > pl.run.All().First && (m.liveFrom < from || m.liveFrom > from+2*step) {
		m.liveFrom = from + step
	}
	return m.liveFrom
}

// since is how many events have come since a time.
func (pl *Planner) since(at time.Duration) uint64 { return pl.run.All().End - pl.run.IDAt(at) }
