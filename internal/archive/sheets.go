package archive

import (
	"context"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"

	"valmont.example/kestrel/internal/api"
	"valmont.example/kestrel/internal/ids"
	"valmont.example/kestrel/internal/menu"
	"valmont.example/kestrel/internal/parcel"
)

// ErrDestroyed means that the ledger knows of no copy of a segment.
var ErrDestroyed = errors.New("every copy has been destroyed")

// segmentsAtOnce bounds the reads of one open block.
const segmentsAtOnce = 16

// Contents is the committed verdicts of a block, and where their events are.
type Contents struct {
	Block api.Block
	Menu  *menu.Menu   // an outline
	Sheet parcel.Sheet // has gaps while the block is open
	parts []part
}

// part is one segment's share of a block.
type part struct {
	api.Source
	held ids.Set
}

// Read fetches the verdicts of a block on the IDs in want.
func (r *Reader) Read(ctx context.Context, b api.Block, want ids.Range) (*Contents, error) {
	m, err := r.Menu(ctx, b.Menu)
	if err != nil {
		return nil, err
	}
	from := sources(b)
	c := &Contents{Block: b, Menu: m, parts: make([]part, len(from))}
	sheets := make([]parcel.Sheet, len(from))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(segmentsAtOnce)
	for i, source := range from {
		group.Go(func() (err error) {
			sheets[i], err = r.readSource(ctx, b, source, want)
			c.parts[i] = part{source, sheets[i].Held()}
			return err
		})
	}
	if err = group.Wait(); err == nil {
		c.Sheet, err = join(b, sheets)
	}
	return c, err
}

// readSource returns the verdicts that count of one segment on one block.
func (r *Reader) readSource(ctx context.Context, b api.Block, source api.Source, want ids.Range) (parcel.Sheet, error) {
	if len(source.Stores) == 0 && len(b.Gone) > 0 {
		return join(b, nil)
	}
	if len(source.Stores) == 0 {
		return parcel.Sheet{}, fmt.Errorf("segment %v: %w", source.Segment, ErrDestroyed)
	}
	all, err := r.Stores.SheetsWithin(ctx, source.Segment, source.Stores, want)
	if err != nil {
		return parcel.Sheet{}, err
	}
	var own []parcel.Sheet
	for _, s := range parcel.Winners(all, source.Lost) {
		if s.Run == b.Run && s.Block == b.Block && len(s.Verdicts) > 0 {
			own = append(own, s)
		}
	}
	return join(b, own)
}

// join merges sheets, and fails unless they have the block's menu and level.
func join(b api.Block, sheets []parcel.Sheet) (parcel.Sheet, error) {
	if len(sheets) == 1 && sheets[0].Menu == b.Menu && sheets[0].Level == b.Level {
		return sheets[0], nil
	}
	return parcel.Merge(append(sheets, parcel.Sheet{Run: b.Run, Block: b.Block, Menu: b.Menu, Level: b.Level}))
}

// Scan gives each held event in want once, from whichever copy answers. The
// events of a closed block come in ID order.
func (r *Reader) Scan(ctx context.Context, c *Contents, want ids.Set) parcel.Events {
	return func(fn func(parcel.Stored) error) error {
		for _, p := range c.parts {
			missed, err := r.scan(ctx, c.Block.Run, p.Source, p.held.Intersect(want), fn)
			if err != nil {
				return err
			}
			if len(missed) > 0 {
				return fmt.Errorf("segment %v lacks event %d, which its sheet says it holds", p.Segment, missed[0].First)
			}
		}
		return nil
	}
}

// scan calls fn once for each event of want in the source, and returns those it did not reach.
func (r *Reader) scan(ctx context.Context, run uint32, source api.Source, want ids.Set, fn func(parcel.Stored) error) (ids.Set, error) {
	if len(want) == 0 {
		return nil, nil
	}
	var seen ids.Set
	err := r.Stores.Scan(ctx, source.Segment, source.Stores, want, func(of uint32, e parcel.Stored) error {
		if of != run || seen.Has(e.ID) {
			return nil
		}
		seen.Add(ids.One(e.ID))
		return fn(e)
	})
	return want.Minus(seen), err
}
