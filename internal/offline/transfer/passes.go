package transfer

// A transfer goes through the ledger's blocks in passes, and visits each block that has closed or changed since the last.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"time"

	"golang.org/x/sync/errgroup"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/offline/archive"
	"valmont.example/kestrel/internal/offline/destination"
	"valmont.example/kestrel/internal/offline/transfer/manifest"
	"valmont.example/kestrel/internal/offline/transfer/verify"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/util/pace"
)

// revision is what a late result changes in the record of a block.
type revision struct {
	state   model.BlockState
	archive segment.ID
	final   bool
}

func revisionOf(b model.Block) revision {
	r := revision{state: b.State, final: b.Freeable() || b.State != model.Open && b.Range().Empty()}
	if b.Archive != nil {
		r.archive = b.Archive.Segment
	}
	return r
}

// pass copies the chosen blocks that have closed or changed since they were last seen. It reports whether the run is
// finished and there were no such blocks. With Follow, it waits for control if control is away.
func (t *transfer) pass(ctx context.Context, chosen func(model.Block) bool) (done bool, err error) {
	for {
		workers, working := errgroup.WithContext(ctx)
		workers.SetLimit(t.Workers)
		done, err = t.startChanged(working, workers, chosen)
		if err = cmp.Or(workers.Wait(), err); !t.Follow || !archive.Away(err) || ctx.Err() != nil {
			return done, err
		}
		t.tell(func() { t.Notice("%v; trying again", err) })
		pace.Sleep(ctx, time.Second)
	}
}

func (t *transfer) startChanged(ctx context.Context, workers *errgroup.Group, chosen func(model.Block) bool) (done bool, err error) {
	run, err := t.describeRun(ctx)
	if err != nil {
		return false, err
	}
	if run.Revisions != t.run.Revisions {
		t.settled = nil
	}
	t.tell(func() {
		t.changed, t.run = t.changed || run.Drained != t.run.Drained || run.Flags.Edition() != t.run.Flags.Edition(), run
	})
	t.tell(func() {
		maps.DeleteFunc(t.visited, func(block uint64, _ revision) bool { return t.putOff.Has(block) })
		t.settled, t.putOff = t.settled.Minus(t.putOff), nil
	})
	// All blocks are listed before any is copied, so that the manifest can say which it lacks.
	var changed []model.Block
	began := time.Now()
	for _, blocks := range t.settled.Missing(ids.Range{End: run.Blocks}) {
		err := t.Reader.EachBlock(ctx, archive.Query{Run: run.Number, Blocks: blocks}, func(b model.Block) error {
			t.tell(func() { t.cuts[b.Block] = b.BlockCut })
			if b.State == model.Open {
				delete(t.visited, b.Block)
				t.withdraw(b.Block)
			} else if t.visited[b.Block] != revisionOf(b) && chosen(b) {
				changed = append(changed, b)
			}
			return nil
		})
		if err != nil {
			return false, err
		}
	}
	t.listingTook = time.Since(began)
	for _, b := range changed {
		if t.visited[b.Block] = revisionOf(b); revisionOf(b).final {
			t.settled.Add(ids.One(b.Block))
		}
		workers.Go(func() error { return t.visit(ctx, b) })
	}
	if !run.Drained && !t.Follow {
		return false, fmt.Errorf("a late result has opened run %d again; add --follow to wait for it", run.Number)
	}
	return run.Drained && len(changed) == 0 && uint64(len(t.visited)) == run.Blocks, nil
}

// visit copies one block. A failure affects only that block, unless there are many failures.
func (t *transfer) visit(ctx context.Context, b model.Block) error {
	if ctx.Err() != nil {
		return ctx.Err()
	}
	place := t.place
	if t.Tables {
		place = t.placeTable
	}
	err := verify.Retry(ctx, func() error {
		return t.unlessPutOff(b.Block, archive.MapBlocks(ctx, t.Reader, []model.Block{b}, 1, place, t.note))
	})
	if err == nil || ctx.Err() != nil || errors.Is(err, destination.ErrBusy) {
		return cmp.Or(ctx.Err(), err)
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	// Blocks that are lost for good must not keep the others from being copied.
	if t.failures[b.Block] = err; !errors.Is(err, errLost) && !errors.Is(err, verify.ErrDecidedAgain) {
		t.troubles++
		if t.Supervisor != nil && !t.run.Drained { // nobody would start the transfer again before the run's end
			t.putOff.Add(ids.One(b.Block))
		}
	}
	if t.troubles < maxFailures {
		return nil
	}
	return errors.New("giving up; the same command carries on from here")
}

// unlessPutOff lets a following transfer leave a block to its next pass, if the stores or control are away.
func (t *transfer) unlessPutOff(block uint64, err error) error {
	if !t.Follow || !archive.Away(err) {
		return err
	}
	t.tell(func() {
		if t.putOff.Add(ids.One(block)); !t.awaited.Has(block) {
			t.awaited.Add(ids.One(block))
			t.Notice("%v; waiting", err)
		}
	})
	return nil
}

func (t *transfer) note(o outcome) error {
	if o.block.State == model.Open { // a late result has just opened it, and a later pass takes it up
		t.withdraw(o.Block)
		return nil
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.own[o.File] = t.own[o.File] || o.File == manifest.SiteFile(o.block) || t.Tables
	o.Adopted = o.File != "" && !t.own[o.File]
	if t.Tables { // their manifest has no records
		o.Record = nil
	}
	t.noteRevised(o.Entry)
	t.entries[o.Block], t.news, t.changed = o.Entry, append(t.news, o), true
	delete(t.failures, o.Block)
	delete(t.withdrawn, o.Block)
	delete(t.apart, o.Block)
	if t.addFile(o.Entry); o.File != manifest.SiteFile(o.block) && !t.Tables {
		t.apart[o.Block] = o.block
	}
	r, block := &t.result, ids.One(o.Block)
	r.noteDestruction(o)
	r.Kept.Remove(block)
	switch {
	case o.Destroyed:
	case o.Resumed:
		r.Resumed++
	case o.File != "":
		r.Copied, r.Bytes = r.Copied+1, r.Bytes+o.Bytes
	}
	if t.Free && !o.freeable && o.File != "" {
		r.Kept.Add(block)
	}
	o.Record = nil
	t.Progress(o.Progress)
	return nil
}
