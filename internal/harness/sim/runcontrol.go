package sim

import (
	"errors"
	"slices"
	"time"

	"valmont.example/kestrel/internal/control/ledger"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/proto/api"
)

// maskBoard masks a readout's one board, often when that readout is down, and unmasks it later.
func maskBoard(w *world, lasts time.Duration) {
	m := pick(w, w.readouts...)
	if w.oneIn(2) {
		m.crash(w.between(lasts/2, lasts), true)
	}
	order := func(what string, masked bool) {
		w.operator.command("board of "+m.node.Name()+": "+what, func(l *ledger.Ledger, now time.Time) error {
			// The ledger refuses to mask the last board.
			_, _ = l.MaskBoards("sim", api.MaskBoards{Boards: []int{m.node.Index}, Masked: masked}, len(w.readouts), now)
			return nil
		})
	}
	order("mask", true)
	w.after(lasts, func() { order("unmask", false) })
}

// nextRun has a run follow on from the one before, or start afresh if that has been stopped meanwhile.
func nextRun(request api.StartRun) command {
	return func(l *ledger.Ledger, now time.Time) error {
		_, err := l.StartRun("sim", api.StartRun{Token: request.Token, Next: true}, nil, now)
		if errors.Is(err, api.ErrConflict) {
			_, err = l.StartRun("sim", request, nil, now)
		}
		if errors.Is(err, api.ErrConflict) {
			return api.ErrNotReady.With("%v", err)
		}
		return err
	}
}

// ordered takes the masks that a leader has recorded, whether or not they will last.
func (c *checker) ordered(orders *api.Orders) {
	if len(orders.Open) > 1 {
		c.w.seen["two open runs"]++
	}
	for _, run := range orders.Open {
		c.masks[run.Number] = append(c.masks[run.Number], run.Masks...)
	}
}

// masked checks that a sheet has no mask from before its recorded ID.
func (c *checker) masked(s *parcel.Sheet) {
	if s.Masked.Empty() {
		return
	}
	c.w.seen["masked slice"]++
	first := s.IDs().Span().First
	if !slices.ContainsFunc(c.masks[s.Run], func(m api.MaskChange) bool { return m.FromID <= first && m.Boards == s.Masked }) {
		c.w.failf("early mask: event %d of run %d was built with boards %v masked, and control recorded %v", first, s.Run, s.Masked, c.masks[s.Run])
	}
}
