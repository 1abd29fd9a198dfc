package sitemodel

import (
	"math"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/timing"
	"valmont.example/kestrel/internal/proto/wire"
	"valmont.example/kestrel/internal/readout/buffer/eventindex"
	"valmont.example/kestrel/internal/readout/follower"
)

// markEvery is how often the boards mark how far they have got.
const markEvery = 2 * time.Millisecond

// readout is a readout's process.
type readout struct {
	*process
	duty *follower.Follower
	port *port
}

// port is the memory and the network port of a readout, or of a group of them that is modelled as one.
type port struct {
	*process // of the first
	wire     *resource
	// readouts is the size of the group, and share is the part of an event's bytes that each of them has.
	readouts int
	share    float64
	// coldness is the share of Site.ColdLink that its machine takes.
	coldness float64
	// starvedUntil is the beam time at which its last stall by Starve ends.
	starvedUntil time.Duration

	releases follower.Releases
	released ids.Set
	freed    ids.Set // released or given up
	checked  uint64  // the IDs below it have been checked for overflow
}

func (w *world) startReadouts() {
	const hotFactor = 4
	cores := 2
	if w.Grouped {
		cores = 1
	}
	for i, node := range w.readoutNodes {
		r := &readout{process: w.newProcess(node, cores)}
		if number := i * w.Ports / w.Readouts; number == len(w.ports) {
			p := &port{process: r.process, wire: w.newResource(w.ReadoutPort, 1)}
			if p.share = float64(w.Ports) / float64(w.Readouts*(w.Ports+(hotFactor-1)*w.Hot)); number >= w.Ports/2 && number < w.Ports/2+w.Hot {
				p.share *= hotFactor
			}
			if w.ColdLink > 0 { // a few machines take far longer than the rest
				p.coldness = math.Pow(w.random.Float64(), 8)
			}
			w.ports = append(w.ports, p)
		}
		r.port = w.ports[len(w.ports)-1]
		r.port.readouts++
		r.duty = follower.New(w.wallClock(), follower.Config{Self: node, Calls: timing.CallsFor(w.Readouts, readoutBuffer), Buffer: readoutBuffer, Buffers: r.port}, follower.State{})
		r.every(follower.StepEvery, func() {
			r.duty.Saved(r.duty.Saving(w.wallClock()), nil)
			r.duty.Step(w.wallClock())
		})
		w.readouts = append(w.readouts, r)
		r.startHost(r.duty)
	}
}

func (w *world) marked() time.Duration { return max(w.beamTime(), 0).Truncate(markEvery) }

// head is the next ID that the boards will write.
func (w *world) head() uint64 { return w.beam.IDAt(int64(w.marked())) }

func (w *world) ageOf(id uint64) time.Duration {
	return w.beamTime() - time.Duration(w.beam.TimeOf(id))
}

// oldest is the first ID that is still in memory.
func (p *port) oldest() uint64 {
	if len(p.freed) > 0 && p.freed[0].First == 0 {
		return p.freed[0].End
	}
	return 0
}

func (p *port) room() uint64 { return uint64(p.Rate * readoutBuffer.Seconds()) }

// noteOverflow counts the events that have found the ring full since the last call. They are built all the same.
func (p *port) noteOverflow() {
	p.outcome.lose(p.world, ids.Range{First: max(p.checked, p.oldest()+p.room()), End: p.head()})
	p.checked = p.head()
}

// lent takes a piece from first on that has been sent. Its events have filled the ring until now, even if they were given up meanwhile.
func (p *port) lent(first uint64) {
	p.outcome.lose(p.world, ids.Range{First: first + p.room(), End: p.head()})
}

// Progress is part of follower.Buffers.
func (p *port) Progress(_ ids.Fill, fromBlock uint64, count int) (wire.FillProgress, bool) {
	head, oldest := p.head(), p.oldest()
	progress := wire.FillProgress{NextID: head, Filled: head, BeamNs: int64(p.marked()), FromBlock: fromBlock}
	if count == 0 || p.beamTime() < 0 {
		return progress, true
	}
	for at := time.Duration(fromBlock) * time.Second; at <= p.marked() && len(progress.Boundaries) < count; at += time.Second {
		progress.Boundaries = append(progress.Boundaries, p.beam.IDAt(int64(at)))
	}
	p.cores.advance()
	progress.Released = p.released.Clone()
	progress.Load = wire.Load{
		Oldest: oldest, MemoryFill: min(1, float64(head-oldest)/float64(p.room())), SpillFill: 1,
		Processor: p.cores.busy, HeldUp: p.cores == p.world.cores && p.cores.queue() > 5*timeSlice,
	}
	if oldest < head {
		progress.Load.Age = p.ageOf(oldest)
	}
	return progress, true
}

// Free is part of follower.Buffers.
func (p *port) Free(_ ids.Fill, released, givenUp ids.Set) {
	p.noteOverflow()
	p.released.AddSet(released.Minus(p.released))
	for _, set := range [...]ids.Set{released, givenUp} {
		for _, r := range set.Minus(p.freed) {
			p.freed.Add(r)
			p.outcome.freed(p, r)
		}
	}
}

// RecalledBoundaries is part of follower.Buffers.
func (*port) RecalledBoundaries(ids.Fill) []uint64 { return nil }

// HoldSpill is part of follower.Buffers.
func (*port) HoldSpill(ids.Fill) {}

// Reopen is part of follower.Buffers.
func (*port) Reopen(ids.Fill) {}

// Rewind is part of follower.Buffers.
func (*port) Rewind(ids.Fill, ids.Set) {}

// Rewinding is part of follower.Buffers.
func (*port) Rewinding(ids.Fill) bool { return false }

// NotePause is part of follower.Buffers.
func (*port) NotePause(ids.Fill, time.Duration) {}

// KeepTold is part of follower.Buffers.
func (*port) KeepTold(ids.Fill, eventindex.Told) {}

// RecalledTold is part of follower.Buffers.
func (*port) RecalledTold(ids.Fill) *eventindex.Told { return nil }
