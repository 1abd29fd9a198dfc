package judge

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/selection/menu"
)

// Prepare has every child read a menu ahead of its events, a third of them at a time. A wide menu takes tenths of a
// second, and children that all met it at one block boundary would hold up the beam for as long.
func (p *Pool) Prepare(ctx context.Context, m *menu.Menu, boards int) error {
	var reading errgroup.Group
	reading.SetLimit(p.config.Workers/3 + 1)
	for _, w := range slices.Backward(p.queue.children()) { // the next to get work are last
		reading.Go(func() error {
			_, err := p.run(ctx, Batch{Menu: m, Boards: boards, IDs: []uint64{0}, reader: w}, make([]parcel.Outcome, 1))
			return err
		})
	}
	return reading.Wait()
}
