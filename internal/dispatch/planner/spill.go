package planner

import (
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
)

const (
	// spillFull is the fill at which a spill is not counted on.
	spillFull = 0.95
	// A spill takes a fair part of a core from heavySpill bytes a second on each machine. Below lightSpill, even a starved readout can afford it.
	lightSpill, heavySpill = 10e6, 200e6
)

// spills is what the dispatcher knows of the readouts' spills, and whether it counts on them. It keeps the worst of each figure.
type spills struct {
	fill    float64
	fullest int // the readout that has that fill
	// works means that every readout's spill has taken events.
	works bool
	// behind means that some spill has not taken what is due.
	behind bool
	// lagged means that a spill has been behind, or has slowed the bottleneck, since the site became short.
	lagged bool
	// competes means that a spill would have taken the bottleneck's processor at some time since the site became short.
	competes bool
	// before is the whole events a second that the site carried before the spill began.
	before float64

	// absorbs means that events which cannot be built in time may be left to the spill.
	absorbs bool
	// held means that the readouts are asked not to spill.
	held bool
}

// spillLoad is the share of the fullest spill that is taken. A site without a spill has none to run out of.
func (pl *Planner) spillLoad() float64 {
	if !pl.memory.readouts[pl.spills.fullest].spilled {
		return 0
	}
	return pl.spills.fill / spillFull
}

// keepsUp reports whether events can be relied on to leave memory when they reach the age of Timing.Live.
func (s *spills) keepsUp() bool { return s.works && !s.behind && s.fill < spillFull && !s.held }

// weighSpill decides whether the spill absorbs what the site cannot carry, which is the beam less so many whole events a second.
//
// It does if it can take them for longer than the ladder needs to act, and then the slices that are in flight. A spill that has not yet been seen
// to work is trusted until the backlog is overdue. Any spill is trusted until the shortage has lasted for a while, or while the bottleneck is catching up, since an outage leaves the same signs and passes by itself.
func (pl *Planner) weighSpill(now time.Duration, b backlog, whole float64) {
	s, l, t, excess := &pl.spills, &pl.ladder, pl.timing, max(pl.rate-whole, 0)
	// A spill that shares a processor or a disk with the bottleneck shows in what the site carries. The farm's machines are taken to be apart from it.
	due := ids.Range{First: pl.run.All().First, End: pl.run.IDAt(now - t.Live)}
	r := pl.capacity.bottleneck()
	passing := r.kind == model.ReadoutResource && pl.capacity.machines.all[r.machine].catchingUp
	if !s.keepsUp() || due.Empty() || pl.run.Durable(due) || r == theFarm || passing {
		s.before = whole
	} else if whole < min(s.before, pl.rate)*(1-2*tolerance) {
		s.lagged = true
	}
	s.competes = (l.short || l.overloaded || pl.floor.fallsBehind(t)) && (s.competes || !passing && pl.spillCompetes(excess))
	trusted := !s.lagged && (s.works || b.unfinished <= mostBacklog*b.room) || !l.overloaded && (passing || now-l.shortSince < t.Park)
	room := (spillFull - s.fill) * float64(pl.config.SpillBytes) / max(pl.sizer.eventBytes, 1)
	s.absorbs = trusted && !s.competes && (!l.overloaded || l.spent) && room > excess*(t.Buffer/2).Seconds()+pl.rate*pl.flow.typical.Seconds()
}

// spillCompetes reports whether spilling so many events a second would take a processor that is short. That is so if the bottleneck is
// a readout's processor, since spilling costs it about as much as sending. It is also so for a heavy spill on a crowded machine that others share.
func (pl *Planner) spillCompetes(excess float64) bool {
	machines := pl.capacity.machines.all
	eventBytes := pl.sizer.eventBytes / float64(len(machines))
	if pl.readoutLacksProcessor() {
		return pl.rate*eventBytes > lightSpill
	}
	busiest := machines[pl.capacity.machines.of[pl.memory.busiest]]
	return !busiest.dedicated && pl.memory.busy > crowdedAbove && excess*eventBytes > heavySpill
}

// readoutLacksProcessor reports whether the bottleneck is a readout's processor.
func (pl *Planner) readoutLacksProcessor() bool {
	r := pl.capacity.bottleneck()
	m := &pl.capacity.machines.all[r.machine]
	return r.kind == model.ReadoutResource && (m.heldUp || m.dedicated && m.saturated())
}

// SpillHeld reports whether slices are to tell the readouts to hold their spills.
func (pl *Planner) SpillHeld() bool { return pl.spills.held }

// HoldsSpill reports whether the readouts are to hold their spills. Each slice says so too, but none is given out while a long queue
// drains, which is when a spill would do most harm. Once nothing gets through, there is no bottleneck to keep it from. A starved
// readout finishes slices only now and then, so what it sends to the builders counts as getting through.
func (pl *Planner) HoldsSpill() bool {
	return pl.spills.held && (pl.capacity.blocked < pl.timing.Patience || pl.laggardsSend())
}

// laggardsSend reports whether builders are waiting for some readouts, and each of those sends a useful part of the beam.
// If one sends nothing, no slice can end, and the others need their spills.
func (pl *Planner) laggardsSend() (some bool) {
	for i := range pl.lags {
		if pl.Sends(pl.ticked, i) {
			some = true
		} else if pl.lags[i].lasted(pl.timing, pl.ticked) > lagMemory(pl.timing) {
			return false
		}
	}
	return some && pl.capacity.blocked < pl.timing.Buffer/2
}

// holdSpill decides whether the readouts may spill, when the best step carries so many events a second. A spill that competes is held. Under
// overload so is one that has lagged, unless most of the beam is at stake. Once the backlog is under control, either is let go for a straggler that would otherwise be lost.
func (pl *Planner) holdSpill(b backlog, most float64) {
	s, l := &pl.spills, &pl.ladder
	if !l.overloaded {
		s.held, s.lagged = s.competes, s.lagged && l.short
		return
	}
	straggler := !l.spent && b.unfinished <= sureBacklog*b.room && b.reach >= mostBacklog*b.room
	s.held = (s.competes || s.lagged && most >= pl.rate/2) && !straggler
}
