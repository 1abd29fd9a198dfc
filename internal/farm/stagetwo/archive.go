package stagetwo

import (
	"context"
	"slices"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
)

// archive merges a block's results into one segment. To bound its memory it keeps their sheets encoded, and decodes and
// writes one stretch of IDs at a time. It never decodes the results' verdicts on other blocks.
func (r *Runner) archive(ctx context.Context, task *nodeapi.Task) (nodeapi.Commit, error) {
	cursors := make([][]parcel.Cursor, len(task.Inputs))
	if err := r.readEach(ctx, len(cursors), func(ctx context.Context, i int) (err error) {
		defer r.advance()
		cursors[i], err = r.Stores.Cursors(ctx, task.Inputs[i].Segment, task.Inputs[i].Stores, task.Cut.Range())
		return err
	}); err != nil {
		return nodeapi.Commit{}, err
	}
	r.enter(model.Writing)
	var written archived
	id, stores, err := r.Stores.Put(ctx, segment.Archive, task.Lease, func(add func(*parcel.Parcel) error) error {
		written = nil // an earlier call's stores have failed
		w := sheetWriter{Runner: r, add: add}
		return parcel.Stretches(cursors, task.Cut.Range(), parcel.StretchIDs, func(stretch ids.Range, sheets [][]parcel.Sheet) error {
			inputs, parts := partsOf(task, stretch, sheets)
			shares, err := blockSheets(task, stretch, parts)
			if err != nil {
				return err
			}
			written.add(shares)
			for i := range shares {
				copyAll := func(window []uint64, most int) ([]parcel.Stored, error) {
					return r.fetch(ctx, inputs, shares[i].Fill, window, most, r.scratch.clone)
				}
				if err := w.write(&shares[i], copyAll); err != nil {
					return err
				}
			}
			return nil
		})
	})
	return written.commit(task, id, stores), err
}

// partsOf returns the verdicts that count in each input's sheets on a stretch, and the inputs that hold that stretch's
// events.
func partsOf(task *nodeapi.Task, stretch ids.Range, sheets [][]parcel.Sheet) (inputs []input, parts []parcel.Sheet) {
	for i, source := range task.Inputs {
		from := len(parts)
		for _, s := range counting(sheets[i], source) {
			parts = append(parts, partOf(task, stretch, s))
		}
		if len(parts) > from {
			inputs = append(inputs, input{Source: source, held: heldBy(parts[from:])})
		}
	}
	return inputs, parts
}

// archived adds up the shares that were really written. The commit is made from this and not from the task, so that the
// ledger's check of the commit means something.
type archived []archivedShare

type archivedShare struct {
	share model.Share
	part  model.Part
}

func (a *archived) add(sheets []parcel.Sheet) {
	for _, s := range sheets {
		at := slices.IndexFunc(*a, func(sum archivedShare) bool { return sum.share.Setting == s.Setting })
		if at < 0 {
			at, *a = len(*a), append(*a, archivedShare{model.Share{Setting: s.Setting}, model.Part{Fill: s.Fill, Block: s.Block}})
		}
		(*a)[at].share.Counts.Add(s.Counts())
		(*a)[at].part.IDs.AddSet(s.IDs())
	}
}

func (a archived) commit(task *nodeapi.Task, id segment.ID, stores []string) nodeapi.Commit {
	slices.SortFunc(a, func(x, y archivedShare) int {
		return parcel.CompareShares(x.share.Counts, y.share.Counts, x.part.IDs.Span().First, y.part.IDs.Span().First)
	})
	commit := nodeapi.Commit{Lease: task.Lease, Segment: id, Stores: stores}
	for _, sum := range a {
		commit.Parts, commit.Shares = append(commit.Parts, sum.part), append(commit.Shares, sum.share)
	}
	commit.Counts = model.SumOf(commit.Shares)
	return commit
}

// counting returns the verdicts that count in an input. It leaves out dead time in a block's earlier archive that a
// later result has replaced.
func counting(sheets []parcel.Sheet, source model.Source) []parcel.Sheet {
	if len(source.Lost) == 0 {
		return sheets
	}
	return parcel.Winners(sheets, source.Lost)
}
