package readout

import (
	"context"
	"math"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/wire"
	"valmont.example/kestrel/internal/readout/buffer"
	"valmont.example/kestrel/internal/readout/buffer/eventindex"
)

// Buffers returns the buffer of a fill, or nil if that fill is not open. The buffer may be closed at any time.
type Buffers func(fill ids.Fill) *buffer.Buffer

func (in *intake) bufferOf(fill ids.Fill) *buffer.Buffer {
	for _, t := range *in.taking.Load() {
		if t.Number == fill {
			return t.buffer
		}
	}
	return nil
}

// Progress is part of follower.Buffers.
func (b Buffers) Progress(fill ids.Fill, fromBlock uint64, count int) (p wire.FillProgress, open bool) {
	h := b(fill)
	if h == nil {
		return p, false
	}
	head := h.Newest()
	p = wire.FillProgress{NextID: head.NextID, BeamNs: head.BeamNs, Filled: head.Filled, Ended: head.Ended, FromBlock: fromBlock}
	if count == 0 {
		return p, true
	}
	p.Boundaries, p.Released = h.Boundaries(fromBlock), h.Released()
	if len(p.Boundaries) > count {
		p.Boundaries, p.Holes = p.Boundaries[:count], h.Holes(ids.Range{First: p.Boundaries[0], End: p.Boundaries[count]})
	} else if len(p.Boundaries) > 0 {
		p.Holes = h.Holes(ids.Range{First: p.Boundaries[0], End: math.MaxUint64})
	}
	p.Load = wire.Load{SpillFill: h.SpillFill(), Void: h.Void(), Recalled: h.Recalled()}
	p.Load.Oldest, p.Load.Age, p.Load.MemoryFill = h.Oldest()
	if h.Paced() {
		p.Load.MemoryFill = 0
	}
	return p, true
}

// RecalledBoundaries is part of follower.Buffers.
func (b Buffers) RecalledBoundaries(fill ids.Fill) []uint64 {
	if h := b(fill); h != nil {
		return h.RecalledBoundaries()
	}
	return nil
}

// KeepTold is part of follower.Buffers.
func (b Buffers) KeepTold(fill ids.Fill, told eventindex.Told) {
	if h := b(fill); h != nil {
		h.KeepTold(told)
	}
}

// RecalledTold is part of follower.Buffers.
func (b Buffers) RecalledTold(fill ids.Fill) *eventindex.Told {
	if h := b(fill); h != nil {
		return h.RecalledTold()
	}
	return nil
}

// Free is part of follower.Buffers.
func (b Buffers) Free(fill ids.Fill, released, givenUp ids.Set) {
	if h := b(fill); h != nil {
		h.GiveUp(givenUp)
		h.Release(released)
	}
}

// HoldSpill is part of follower.Buffers.
func (b Buffers) HoldSpill(fill ids.Fill) {
	if h := b(fill); h != nil {
		h.HoldSpill()
	}
}

// Reopen is part of follower.Buffers.
func (b Buffers) Reopen(fill ids.Fill) {
	if h := b(fill); h != nil {
		h.Reopen()
	}
}

// Rewind is part of follower.Buffers.
func (b Buffers) Rewind(fill ids.Fill, again ids.Set) {
	if h := b(fill); h != nil {
		h.Rewind(again)
	}
}

// Rewinding is part of follower.Buffers.
func (b Buffers) Rewinding(fill ids.Fill) bool {
	h := b(fill)
	return h != nil && h.Rewinding()
}

// NotePause is part of follower.Buffers.
func (b Buffers) NotePause(fill ids.Fill, lasted time.Duration) {
	if h := b(fill); h != nil {
		h.NotePause(lasted)
	}
}

// follow keeps a buffer open for each fill in the follower's state, until ctx ends.
func (r *readout) follow(ctx context.Context) error {
	for ctx.Err() == nil {
		state := r.duty.state.Load()
		var fills []model.Fill
		for _, open := range state.Fills {
			fills = append(fills, open.Fill)
		}
		if err := r.intake.take(fills, r.duty.reopen.Swap(nil)); err != nil {
			return err
		}
		r.former.news.Ask()
		r.intake.sweep(state.Orders.Epoch().Ended)
		r.duty.takeDue.Await(ctx)
	}
	return nil
}
