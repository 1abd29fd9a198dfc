package readout

import (
	"context"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/api"
	"valmont.example/kestrel/internal/proto/wire"
	"valmont.example/kestrel/internal/readout/buffer"
)

// Buffers returns the buffer of a run, or nil if that run is not open. The buffer may be closed at any time.
type Buffers func(run uint32) *buffer.Buffer

func (in *intake) bufferOf(run uint32) *buffer.Buffer {
	for _, t := range *in.taking.Load() {
		if t.Number == run {
			return t.buffer
		}
	}
	return nil
}

// Progress is part of follower.Buffers.
func (b Buffers) Progress(run uint32, fromBlock uint64, count int) (p wire.FillProgress, open bool) {
	h := b(run)
	if h == nil {
		return p, false
	}
	head, _ := h.Head()
	p = wire.FillProgress{NextID: head.NextID, BeamNs: head.BeamNs, Filled: head.Filled, Ended: head.Ended, FromBlock: fromBlock}
	if count == 0 {
		return p, true
	}
	p.Boundaries, p.Released = h.Boundaries(fromBlock), h.Released()
	p.Boundaries = p.Boundaries[:min(count, len(p.Boundaries))]
	p.Load = wire.Load{SpillFill: h.SpillFill(), Void: h.Void(), Recalled: h.Recalled()}
	p.Load.Oldest, p.Load.Age, p.Load.MemoryFill = h.Oldest()
	if h.Paced() {
		p.Load.MemoryFill = 0
	}
	return p, true
}

// RecalledBoundaries is part of follower.Buffers.
func (b Buffers) RecalledBoundaries(run uint32) []uint64 {
	if h := b(run); h != nil {
		return h.RecalledBoundaries()
	}
	return nil
}

// Free is part of follower.Buffers.
func (b Buffers) Free(run uint32, released, givenUp ids.Set) {
	if h := b(run); h != nil {
		h.GiveUp(givenUp)
		h.Release(released)
	}
}

// HoldSpill is part of follower.Buffers.
func (b Buffers) HoldSpill(run uint32) {
	if h := b(run); h != nil {
		h.HoldSpill()
	}
}

// follow keeps a buffer open for each fill in the follower's state, until ctx ends.
func (r *readout) follow(ctx context.Context) error {
	for ctx.Err() == nil {
		state := r.duty.state.Load()
		var runs []api.Run
		for _, open := range state.Fills {
			runs = append(runs, open.Run)
		}
		if err := r.intake.take(runs, r.duty.reopen.Swap(nil)); err != nil {
			return err
		}
		r.intake.sweep(state.Orders.Epoch().Ended)
		r.duty.takeDue.Await(ctx)
	}
	return nil
}
