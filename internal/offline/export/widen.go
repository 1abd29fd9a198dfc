package export

// A table that only lacks the columns of a later menu is still right about its own blocks, and these may by now be
// out of reach. So it stays until a wider one takes its name, and holds up no other block.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/offline/archive"
	"valmont.example/kestrel/internal/offline/destination"
	"valmont.example/kestrel/internal/proto/model"
)

var errNotWhole = errors.New("some of its blocks are not there whole")

// markNarrow notes that the files of these blocks lack columns.
func (h *holdings) markNarrow(blocks ids.Set) {
	h.narrow.AddSet(blocks)
	h.unsettled.AddSet(blocks) // so that a review finds those which have lost results
}

// widen writes again the tables that lack columns. It passes over those that it cannot, unless they only wait for an
// outage to end.
func (e *exporter) widen(ctx context.Context) error {
	var silent sync.Map
	for due := e.narrow.Minus(e.passedOver); len(due) > 0; due = e.narrow.Minus(e.passedOver) {
		err := e.rewrite(ctx, due[0], &silent)
		if left := e.narrow.Within(due[0]); len(left) > 0 && ctx.Err() == nil && !archive.Away(err) {
			f := e.files[left[0].First]
			e.whyNarrow = fmt.Errorf("%s lacks the columns of a later menu, and cannot be written again: %w", f.paths[0], cmp.Or(err, errNotWhole))
			if len(e.passedOver) == 0 && e.Follow && e.Notice != nil {
				e.Notice(e.whyNarrow.Error() + "; keeping it, and any others like it")
			}
			e.passedOver.Add(f.blocks)
			e.unsettled.Add(f.blocks)
		} else if err != nil {
			return err
		}
	}
	return nil
}

// rewrite replaces the tables of some blocks in order, each by one of the same name and blocks. silent holds the errors
// of the destinations that did not answer, by URL, so that each is waited for only once.
func (e *exporter) rewrite(ctx context.Context, blocks ids.Range, silent *sync.Map) error {
	var t *table
	var read []model.Block
	err := archive.Map(ctx, e.Reader, archive.Query{Run: e.Run, Blocks: blocks}, e.Workers, func(ctx context.Context, b model.Block) (o outcome, err error) {
		if b.State == model.Open || b.Lacks() != model.LacksNothing || !e.hasMenusOf(b) {
			return o, errNotWhole
		}
		place := cmp.Or(b.Freed, &model.Freed{}).URL
		if why, found := silent.Load(place); found {
			return o, why.(error)
		}
		o.block = b
		if o.rows, err = e.rowsOf(ctx, b); errors.Is(err, destination.ErrUnanswered) && ctx.Err() == nil {
			silent.Store(place, err)
		}
		return o, err
	}, func(o outcome) (err error) {
		if t == nil {
			if t, err = e.beginTable(); err != nil {
				return err
			}
		}
		f := e.files[o.block.Block]
		read = append(read, o.block)
		if err := t.add(o.rows); err != nil || o.block.Block+1 < f.blocks.End {
			return err
		}
		whole, closed := t, read
		t, read = nil, nil
		return e.replace(f, whole, closed)
	})
	if t != nil {
		err = errors.Join(err, t.discard())
	}
	return err
}

// replace gives a table of these blocks the name of their narrow file.
func (e *exporter) replace(f *exported, t *table, blocks []model.Block) error {
	record := jsonNote(blockNote, e.header(t.blocks[0]))
	if f.joined {
		record = jsonNote(blocksNote, t.blocks)
	}
	if err := t.finish(f.paths[0], []note{record}); err != nil {
		return err
	}
	e.narrow.Remove(f.blocks)
	e.result.Outdated.Add(f.blocks)
	for _, b := range blocks {
		e.noteDone(b)
		e.noteRevision(b)
	}
	return e.report(e.describe(t, f.paths[0]), f.joined)
}

// stillNarrow is the error with which an export ends if it had to leave tables without some columns.
func (e *exporter) stillNarrow() error {
	if len(e.narrow) == 0 {
		return nil
	}
	return fmt.Errorf("the files of blocks %s are kept as they were; export again where those blocks can be read: %w", archive.RangesText(e.narrow), e.whyNarrow)
}
