package readout

import (
	"context"
	"fmt"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/readout/dispatch"
	"valmont.example/kestrel/internal/readout/hold"
	"valmont.example/kestrel/internal/readout/succession"
)

// buffers is the intake as a succession.Node sees it.
type buffers struct{ intake *intake }

func (b buffers) Progress(run uint32, fromBlock uint64, count int) (p succession.Progress) {
	b.intake.with(run, func(h *hold.Hold) {
		head, _ := h.Head()
		p = succession.Progress{NextID: head.NextID, BeamNs: head.BeamNs, Filled: head.NextID, Ended: head.Ended, FromBlock: fromBlock}
		if count == 0 {
			return
		}
		p.Boundaries, p.Released = h.Boundaries(fromBlock), h.Released()
		p.Boundaries = p.Boundaries[:min(count, len(p.Boundaries))]
		p.Load = dispatch.Load{Oldest: h.FirstUnreleased(), Age: h.OldestAge(), SpillFill: h.SpillFill()}
	})
	return p
}

func (b buffers) Free(run uint32, released, _ ids.Set) { b.intake.release(run, released) }

// follow takes the runs that are open, until ctx ends.
func (r *readout) follow(ctx context.Context) error {
	for ctx.Err() == nil {
		state := r.duty.state.Load()
		if len(state.Runs) == 0 {
			r.intake.sweep(state.Orders.Epoch().Ended)
			r.duty.takeDue.await(ctx)
		} else if err := r.intake.take(ctx, r.duty, state.Runs[0].Run); err != nil {
			return fmt.Errorf("run %d: %w", state.Runs[0].Number, err)
		}
	}
	return nil
}
