package stagetwo

import (
	"context"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
)

// compare finds what a buffer segment that lost its IDs adds to the results or archives that won them. It reads only
// verdicts, and writes nothing.
func (r *Runner) compare(ctx context.Context, task *nodeapi.Task) (nodeapi.Commit, error) {
	sheets, err := r.Stores.Sheets(ctx, task.Inputs[0].Segment, task.Inputs[0].Stores)
	if err != nil {
		return nodeapi.Commit{}, err
	}
	losers, err := winning(sheets, nil)
	if err != nil {
		return nodeapi.Commit{}, err
	}
	commit := nodeapi.Commit{Lease: task.Lease}
	for i, part := range task.Contested {
		better, selected, err := r.comparePart(ctx, losers, part, task.Inputs[i+1])
		if err != nil {
			return nodeapi.Commit{}, err
		}
		commit.Better = appendPart(commit.Better, part.Fill, part.Block, better)
		commit.Selected = appendPart(commit.Selected, part.Fill, part.Block, selected)
	}
	return commit, nil
}

// comparePart is parcel.Compare for the IDs of one part, against the segment that won them.
func (r *Runner) comparePart(ctx context.Context, losers []parcel.Sheet, part model.Part, winner model.Source) (better, selected ids.Set, _ error) {
	if len(part.IDs) == 0 {
		return nil, nil, nil
	}
	cursors, err := r.Stores.Cursors(ctx, winner.Segment, winner.Stores, part.IDs.Span())
	if err != nil {
		return nil, nil, err
	}
	err = parcel.Stretches([][]parcel.Cursor{cursors}, part.IDs.Span(), parcel.StretchIDs, func(_ ids.Range, sheets [][]parcel.Sheet) error {
		r.advance()
		for _, won := range sheets[0] {
			for _, lost := range losers {
				if won.Fill == part.Fill && lost.Fill == part.Fill {
					moreBetter, moreSelected := parcel.Compare(&lost, &won)
					better.AddSet(moreBetter)
					selected.AddSet(moreSelected)
				}
			}
		}
		return nil
	})
	return better.Intersect(part.IDs), selected.Intersect(part.IDs), err
}

// appendPart adds a part to a list, unless it would have no IDs.
func appendPart(parts []model.Part, fill ids.Fill, block uint64, set ids.Set) []model.Part {
	if len(set) == 0 {
		return parts
	}
	return append(parts, model.Part{Fill: fill, Block: block, IDs: set})
}
