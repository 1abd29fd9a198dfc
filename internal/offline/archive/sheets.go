package archive

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"golang.org/x/sync/errgroup"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/selection/menu"
)

// ErrDestroyed means that the ledger knows of no copy of a segment.
var ErrDestroyed = errors.New("every copy has been destroyed")

// segmentsAtOnce bounds the reads of one open block.
const segmentsAtOnce = 16

// Contents is what a reader chose of a block's committed verdicts, and where their events are.
type Contents struct {
	Block model.Block
	// Shares has one entry for each setting, which nearly always means one, and is never empty; see parcel.Shares.
	// While the block is open, some IDs are in no share.
	Shares []Share
	parts  []part
}

// Share is the verdicts of a block that have one setting.
type Share struct {
	Menu *menu.Menu // an outline
	parcel.Digest
}

// part is what one segment holds of a block.
type part struct {
	model.Source
	held  ids.Set
	index *segment.Index // shared by the block's windows, if it has several
}

// Encoded is the committed sheets of a block, fetched and not yet decoded. Those of a production block take 3 MB.
type Encoded struct {
	Block   model.Block
	reader  *Reader
	want    ids.Range
	cursors [][]parcel.Cursor // for each of the block's sources
	indexes []segment.Index   // likewise, once the block has a second window
}

// Fetch reads the sheets of a block that have verdicts on the IDs in want.
func (r *Reader) Fetch(ctx context.Context, b model.Block, want ids.Range) (*Encoded, error) {
	if b.Fill == 0 { // The third release wrote this record, and every run was then a fill of its own.
		b.Fill, b.FillBlock = ids.Fill(b.Run), b.Block
	}
	e := &Encoded{Block: b, reader: r, want: want.Clip(b.Range()), cursors: make([][]parcel.Cursor, len(sources(b)))}
	group, reading := errgroup.WithContext(ctx)
	group.SetLimit(segmentsAtOnce)
	for i, source := range sources(b) {
		group.Go(func() (err error) {
			e.cursors[i], err = e.fetchSource(reading, source)
			return err
		})
	}
	return e, group.Wait()
}

func (e *Encoded) fetchSource(ctx context.Context, source model.Source) (cursors []parcel.Cursor, err error) {
	if len(source.Stores) == 0 {
		source = EventSource(e.Block, source)
	}
	if len(source.Stores) == 0 && len(e.Block.Gone) > 0 {
		return nil, nil
	}
	if len(source.Stores) == 0 {
		return nil, fmt.Errorf("segment %v: %w", source.Segment, ErrDestroyed)
	}
	err = e.reader.ReadSegment(ctx, source, func(s *segment.Reader) (err error) {
		cursors, err = s.Cursors(e.want)
		return err
	})
	return cursors, err
}

// stretches decodes the block a stretch of IDs at a time. It calls each with the winning verdicts of every source,
// which are valid only during the call.
func (e *Encoded) stretches(each func(bySource [][]parcel.Sheet) error) error {
	b, found := &e.Block, false
	err := parcel.Stretches(e.cursors, e.want, parcel.StretchIDs, func(_ ids.Range, sheets [][]parcel.Sheet) error {
		keepCounting(*b, sheets)
		for i := range sheets {
			sheets[i] = slices.DeleteFunc(sheets[i], func(s parcel.Sheet) bool { return s.Fill != b.Fill || len(s.Verdicts) == 0 })
			for j := range sheets[i] {
				// IDs decide the block. In a late run, a sheet that is not yet archived has another block number.
				sheets[i][j].Block, found = b.FillBlock, true
			}
		}
		return each(sheets)
	})
	if err == nil && b.State == model.Complete && !e.want.Empty() && !found {
		err = fmt.Errorf("it is complete, and yet its archive has no verdict on event %d of fill %d", e.want.First, b.Fill)
	}
	return err
}

// Read counts the verdicts of a block, and keeps those on the chosen events. It decodes a
// stretch at a time, so its memory follows the choice and not the block's IDs.
func (r *Reader) Read(ctx context.Context, b model.Block, choice Choice) (whole *Contents, _ error) {
	err := r.ReadInWindows(ctx, b, choice, math.MaxUint64, func(c *Contents) error {
		whole = c
		return nil
	})
	return whole, err
}

// ReadInWindows is Read for a choice that may have a million events. It calls each, at least once, with the contents of
// one range of IDs after another. A range ends soon after it has that many chosen events.
func (r *Reader) ReadInWindows(ctx context.Context, b model.Block, choice Choice, events uint64, each func(*Contents) error) error {
	e, err := r.Fetch(ctx, b, b.Range())
	if err != nil {
		return err
	}
	var w window
	err = e.stretches(func(bySource [][]parcel.Sheet) error {
		if w.events >= events {
			if e.indexes == nil {
				e.indexes = make([]segment.Index, len(e.cursors))
			}
			if err := w.pass(ctx, e, each); err != nil {
				return err
			}
			w = window{}
		}
		shares, err := r.join(ctx, e.Block, slices.Concat(bySource...))
		for i := range shares {
			w.add(&shares[i], choice, bySource)
		}
		return err
	})
	if err != nil {
		return err
	}
	return w.pass(ctx, e, each)
}

// window gathers the chosen verdicts of one range of IDs, which [Reader.ReadInWindows] then hands to its caller.
type window struct {
	digests parcel.Digests
	held    map[int]ids.Set // by source
	events  uint64
}

func (w *window) add(share *Share, choice Choice, bySource [][]parcel.Sheet) {
	chosen := choice.among(share, w.digests.Of(share.Sheet.Setting))
	w.digests.Add(&share.Sheet, chosen)
	if w.events += chosen.Len(); w.held == nil {
		w.held = map[int]ids.Set{}
	}
	for i, sheets := range bySource {
		for _, s := range sheets {
			held := w.held[i]
			held.AddSet(s.Held().Intersect(chosen))
			w.held[i] = held
		}
	}
}

func (w *window) pass(ctx context.Context, e *Encoded, each func(*Contents) error) error {
	c := &Contents{Block: e.Block}
	for i, source := range sources(e.Block) {
		c.parts = append(c.parts, part{Source: EventSource(e.Block, source), held: w.held[i]})
		if e.indexes != nil {
			c.parts[i].index = &e.indexes[i]
		}
	}
	if w.digests.Sort(); len(w.digests) == 0 {
		w.digests = parcel.Digests{{Sheet: parcel.Sheet{Fill: e.Block.Fill, Block: e.Block.FillBlock, Setting: e.Block.EveryShare()[0].Setting}}}
	}
	for _, d := range w.digests {
		m, err := e.reader.Menu(ctx, d.Sheet.Menu)
		if err != nil {
			return err
		}
		c.Shares = append(c.Shares, Share{m, d})
	}
	return each(c)
}

// join groups sheets into shares, with all their verdicts but without counts. For a closed block, it fails if a share
// has a setting that the ledger does not record.
func (r *Reader) join(ctx context.Context, b model.Block, sheets []parcel.Sheet) ([]Share, error) {
	sheets, err := parcel.Shares(sheets)
	if err != nil {
		return nil, err
	}
	shares := make([]Share, len(sheets))
	for i, s := range sheets {
		recorded := func(share model.Share) bool { return share.Setting == s.Setting }
		if b.State != model.Open && !slices.ContainsFunc(b.EveryShare(), recorded) {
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
			missed, err := r.scan(ctx, c.Block.Fill, p, p.held.Intersect(want), fn)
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

// scan calls fn once for each event of want in a part, and returns those it did not reach.
func (r *Reader) scan(ctx context.Context, fill ids.Fill, p part, want ids.Set, fn func(parcel.Stored) error) (ids.Set, error) {
	if len(want) == 0 {
		return nil, nil
	}
	var seen ids.Set
	err := r.ReadSegment(ctx, p.Source, func(s *segment.Reader) error {
		s.Index = p.index
		return s.Scan(want, func(of ids.Fill, e parcel.Stored) error {
			if of != fill || seen.Span().Has(e.ID) && seen.Has(e.ID) {
				return nil
			}
			seen.Add(ids.One(e.ID))
			return fn(e)
		})
	})
	if seen.Len() == want.Len() {
		return nil, err
	}
	return want.Minus(seen), err
}
