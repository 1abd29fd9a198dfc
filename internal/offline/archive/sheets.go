package archive

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/api"
	"valmont.example/kestrel/internal/selection/menu"
)

// ErrDestroyed means that the ledger knows of no copy of a segment.
var ErrDestroyed = errors.New("every copy has been destroyed")

// segmentsAtOnce bounds the reads of one open block.
const segmentsAtOnce = 16

// Contents is the committed verdicts of a block, and where their events are.
type Contents struct {
	Block api.Block
	// Shares is never empty, and nearly always one; see parcel.Shares. They leave
	// gaps while the block is open.
	Shares []Share
	parts  []part
}

// Share is the verdicts of a block that have one setting.
type Share struct {
	Menu  *menu.Menu // an outline
	Sheet parcel.Sheet
}

// part is what one segment holds of a block.
type part struct {
	api.Source
	held ids.Set
}

// Read fetches the verdicts of a block on the IDs in want.
func (r *Reader) Read(ctx context.Context, b api.Block, want ids.Range) (*Contents, error) {
	from := sources(b)
	c := &Contents{Block: b, parts: make([]part, len(from))}
	sheets := make([][]parcel.Sheet, len(from))
	group, reading := errgroup.WithContext(ctx)
	group.SetLimit(segmentsAtOnce)
	for i, source := range from {
		group.Go(func() (err error) {
			sheets[i], err = r.readSource(reading, b, source, want)
			c.parts[i].Source = EventSource(b, source)
			for _, s := range sheets[i] {
				c.parts[i].held.AddSet(s.Held())
			}
			return err
		})
	}
	err := group.Wait()
	if err == nil {
		c.Shares, err = r.join(ctx, b, slices.Concat(sheets...))
	}
	return c, err
}

// readSource returns the verdicts that count of one segment on one block.
func (r *Reader) readSource(ctx context.Context, b api.Block, source api.Source, want ids.Range) ([]parcel.Sheet, error) {
	if len(source.Stores) == 0 {
		source = EventSource(b, source)
	}
	if len(source.Stores) == 0 && len(b.Gone) > 0 {
		return nil, nil
	}
	if len(source.Stores) == 0 {
		return nil, fmt.Errorf("segment %v: %w", source.Segment, ErrDestroyed)
	}
	var all []parcel.Sheet
	err := r.ReadSegment(ctx, source, func(s *segment.Reader) (err error) {
		all, err = s.Sheets(want)
		return err
	})
	if err != nil {
		return nil, err
	}
	return slices.DeleteFunc(source.Counting(all), func(s parcel.Sheet) bool { return s.Run != b.Run || s.Block != b.Block }), nil
}

// join makes sheets into shares. It fails unless the record of a closed block has each one's setting.
func (r *Reader) join(ctx context.Context, b api.Block, sheets []parcel.Sheet) ([]Share, error) {
	sheets, err := parcel.Shares(sheets)
	if err != nil {
		return nil, err
	}
	if len(sheets) == 0 {
		sheets = []parcel.Sheet{{Run: b.Run, Block: b.Block, Setting: b.EveryShare()[0].Setting}}
	}
	shares := make([]Share, len(sheets))
	for i, s := range sheets {
		recorded := func(share api.Share) bool { return share.Setting == s.Setting }
		if b.State != api.Open && !slices.ContainsFunc(b.EveryShare(), recorded) {
			return nil, fmt.Errorf("it has verdicts under %s, which the ledger does not record", s.Describe())
		}
		shares[i].Sheet = s
		if shares[i].Menu, err = r.Menu(ctx, s.Menu); err != nil {
			return nil, err
		}
	}
	return shares, nil
}

// find is the verdict that covers id, and the share that has it, or nil.
func (c *Contents) find(id uint64) (parcel.Verdict, *Share) {
	for i := range c.Shares {
		if v, ok := c.Shares[i].Sheet.Find(id); ok {
			return v, &c.Shares[i]
		}
	}
	return parcel.Verdict{}, nil
}

// Scan gives each held event in want once, from whichever copy answers. The
// events of one share of a closed block come in ID order.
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
	err := r.ScanSegment(ctx, source, want, func(of uint32, e parcel.Stored) error {
		if of != run || seen.Has(e.ID) {
			return nil
		}
		seen.Add(ids.One(e.ID))
		return fn(e)
	})
	return want.Minus(seen), err
}
