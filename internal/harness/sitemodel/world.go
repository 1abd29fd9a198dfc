package sitemodel

import (
	"cmp"
	"math/rand/v2"
	"time"

	"valmont.example/kestrel/internal/dispatch"
	"valmont.example/kestrel/internal/emulator/beam"
	"valmont.example/kestrel/internal/harness/agenda"
	"valmont.example/kestrel/internal/proto/timing"
	"valmont.example/kestrel/internal/proto/wire"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/site/profile"
)

// Fill is one case: a site, some seconds of beam, and faults.
type Fill struct {
	Site
	// The beam rises from a tenth of its rate during Ramp, and then holds its rate. Length includes Ramp.
	Ramp, Length time.Duration
	Faults       []Fault
}

// Play takes the fill. The seed draws the costs of slices, the lost packets and the like.
func (f Fill) Play(seed uint64) *Outcome {
	w := newWorld(f, seed)
	for w.outcome.due(w) {
		var s step
		w.now, s = w.steps.Take()
		switch p := s.process; {
		case p == nil:
			s.do()
		case p.dead:
		case p.pausedUntil > w.now:
			w.steps.Add(p.pausedUntil, s)
		default:
			s.do()
		}
	}
	return w.outcome
}

// world is everything in one fill.
type world struct {
	Fill
	random *rand.Rand
	// crowding draws what the hosts do, so that it is the same whatever the dispatcher does.
	crowding *rand.Rand
	now      time.Duration
	steps    agenda.Agenda[step]

	config                  dispatch.Config
	readoutNodes, farmNodes []site.Node
	beam                    beam.Schedule
	costs                   wire.MenuCosts
	// start is when the beam begins. It is never until control has started the run.
	start time.Duration

	control  *control
	readouts []*readout
	ports    []*port
	farm     []*farmNode // the latest process of each
	stores   *resource
	cores    *resource // those that all nodes share, or nil
	loss     float64   // the share of the packets that are lost

	outcome *Outcome
}

const never = time.Duration(1 << 62)

// step is something that is to happen, in a process or, if that is nil, outside all of them.
type step struct {
	process *process
	do      func()
}

func newWorld(f Fill, seed uint64) *world {
	w := &world{Fill: f, random: rand.New(rand.NewPCG(seed, 0)), costs: menuCosts(f.Readouts), start: never, outcome: newOutcome(f)}
	w.crowding = rand.New(rand.NewPCG(seed, 1))
	w.Ports = cmp.Or(w.Ports, w.Readouts)
	w.beam = beam.NewSchedule(f.Rate, []profile.Phase{{For: f.Ramp, Rate: 0.1, To: new(1.0)}, {For: time.Hour, Rate: 1}})
	w.readoutNodes, w.farmNodes = f.nodes()
	w.config = dispatch.Config{
		Timing: timing.For(f.Readouts, readoutBuffer), Readouts: f.Readouts, EventBytes: f.EventBytes, Rate: f.Rate, BufferBytes: 1 << 50,
		Nodes: append(w.readoutNodes[:f.Readouts:f.Readouts], w.farmNodes...),
	}
	w.stores = w.newResource(f.StorePorts, 1)
	if f.SharedCores > 0 {
		w.cores = w.newCores(f.SharedCores - f.Rate*f.Costs.Beam.Seconds())
	}
	w.startReadouts()
	w.farm = make([]*farmNode, f.Builders)
	for i := range w.farm {
		w.startFarmNode(i)
	}
	w.startControl()
	return w
}

// begin schedules all that goes by beam time.
func (w *world) begin(start time.Duration) {
	w.start = start
	for _, fault := range w.Faults {
		w.after(start+fault.At+w.upTo(faultJitter)-w.now, func() { fault.Do(w) })
	}
}

func (w *world) after(wait time.Duration, do func()) { w.steps.Add(w.now+wait, step{do: do}) }

func (w *world) beamTime() time.Duration { return w.now - w.start }

var origin = time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)

func (w *world) wallClock() time.Time { return origin.Add(w.now) }

func (w *world) upTo(most time.Duration) time.Duration {
	return time.Duration(w.random.Int64N(int64(most) + 1))
}

// process is one life of a node's program. While it is paused its steps wait, and they end with it.
type process struct {
	*world
	node        site.Node
	cores       *resource
	host        *hostNode
	dead        bool
	pausedUntil time.Duration
	stood       time.Duration // the sum of its pauses
}

func (w *world) newProcess(node site.Node, ownCores int) *process {
	p := &process{world: w, node: node, cores: w.cores}
	if p.cores == nil {
		p.cores = w.newCores(float64(ownCores))
	}
	return p
}

func (p *process) after(wait time.Duration, do func()) { p.steps.Add(p.now+wait, step{p, do}) }

// every does something periodically, at a random phase.
func (p *process) every(period time.Duration, do func()) {
	var again func()
	again = func() {
		do()
		p.after(period+p.cores.wakeUp(), again)
	}
	p.after(p.upTo(period), again)
}

func (p *process) running() bool { return !p.dead && p.now >= p.pausedUntil }

// ran is a clock that stops while the process is paused.
func (p *process) ran() time.Duration { return p.now - p.stood }

// compute spends processor time, and then goes on.
func (p *process) compute(cost time.Duration, then func()) { p.cores.use(cost.Seconds(), p, then) }
