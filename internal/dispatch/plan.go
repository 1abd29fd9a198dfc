package dispatch

import (
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/wire"
)

// This file joins the dispatcher to its planner, whose methods of the same names say more.

// view is the planner's view of the run.
type view struct{ d *Dispatcher }

func (v view) All() ids.Range                         { return v.d.beam.all() }
func (v view) Ended() bool                            { return v.d.beam.ended }
func (v view) IDAt(at time.Duration) uint64           { return v.d.beam.idAt(at) }
func (v view) Rate(now, window time.Duration) float64 { return v.d.beam.rate(now, window) }
func (v view) Durable(r ids.Range) bool               { return v.d.released.Covers(r) }
func (v view) Unfinished(r ids.Range) ids.Set         { return v.d.released.Missing(r).Minus(v.d.givenUp) }
func (v view) Queued(r ids.Range) uint64 {
	return v.d.fresh.Within(r).Len() + v.d.again.Within(r).Len()
}

// Rung is where the dispatcher stands on the overload ladder.
type Rung = wire.Rung

// Load is a readout's word on its buffer.
type Load = wire.Load

// Load takes a readout's word on its buffer, which must come at least once in a quarter of Timing.Buffer.
func (d *Dispatcher) Load(now time.Duration, readout int, l Load) { d.planner.Load(now, readout, l) }

// Ladder is the setting that the next slice would get.
func (d *Dispatcher) Ladder() Rung { return d.planner.Ladder() }

// FetchedLast names the readouts that the present step fetches last.
func (d *Dispatcher) FetchedLast() []string { return d.planner.FetchedLast() }

// PrescalesAt is the fill of the buffer above which prescales rise, or 0 if that is not known yet.
func (d *Dispatcher) PrescalesAt() float64 { return d.planner.PrescalesAt() }

// HoldsSpill reports whether the readouts are to hold their spills.
func (d *Dispatcher) HoldsSpill() bool { return d.planner.HoldsSpill() }

// Carrying reports whether a fair part of the live beam is getting through.
func (d *Dispatcher) Carrying(now time.Duration) bool { return d.planner.Carrying(now) }

// Sends reports whether builders are waiting for a readout, which sends them a useful part of the beam.
func (d *Dispatcher) Sends(now time.Duration, readout int) bool { return d.planner.Sends(now, readout) }

// WaitsInVainFor reports whether builders are waiting for a readout, and the ladder cannot make up for that.
func (d *Dispatcher) WaitsInVainFor(now time.Duration, readout int) bool {
	return d.planner.WaitsInVainFor(now, readout)
}

// Loads gives the share of each resource that the beam needs with nothing shed, the scarcest first.
func (d *Dispatcher) Loads() []model.Load {
	writing := 0
	for _, a := range d.order {
		if !a.ended && !a.builder.silent && a.seen.Stage == wire.Writing {
			writing++
		}
	}
	return d.planner.Loads(2*writing > len(d.attempts))
}

// Trace is the state of the planner and of the hedges, as keys and values for a log.
func (d *Dispatcher) Trace() []any {
	return append(d.planner.Trace(), "copies", int(d.copies.budget), "ranked", len(d.builders.ranking))
}
