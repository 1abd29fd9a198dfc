package archive

import (
	"context"
	"errors"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/selection/menu"
)

// Detector returns the detector with which a run was taken, whatever the site has today. Early releases did not record
// it. For their runs Cabling is empty, and Boards is counted from a stored event.
func (r *Reader) Detector(ctx context.Context, number ids.Run) (model.Detector, error) {
	if known, ok := r.detectors.Load(number); ok {
		return known.(model.Detector), nil
	}
	run, err := r.Run(ctx, number)
	if err != nil {
		return model.Detector{}, err
	}
	d := run.Detector
	if d.Boards == 0 {
		if d.Boards, err = r.storedBoards(ctx, run.Number); err != nil {
			return d, err
		}
	}
	if d.Boards == 0 { // The run stored no event, so a wrong count cannot do harm.
		return model.Detector{Boards: r.Site.Boards()}, nil
	}
	r.detectors.Store(run.Number, d)
	return d, nil
}

// storedBoards counts the boards in one stored event of the run, and returns 0 if the run stored none. It prefers a
// whole event, because a quarantined one may hold any bytes.
func (r *Reader) storedBoards(ctx context.Context, run ids.Run) (boards int, err error) {
	found := errors.New("found")
	var unread error
	for _, whole := range []bool{true, false} {
		err := r.EachBlock(ctx, Query{Run: run, Blocks: AllBlocks, Sources: true}, func(b model.Block) (err error) {
			if b.State != model.Open && b.Counts.Saved == 0 && (whole || b.Counts.Incomplete == 0) {
				return nil
			}
			boards, err = readCurrent(ctx, r, b, func(ctx context.Context, b model.Block) (int, error) { return r.blockBoards(ctx, b, whole) })
			if err != nil {
				unread = err // another block will do
			} else if boards > 0 {
				return found
			}
			return ctx.Err()
		})
		if errors.Is(err, found) {
			return boards, nil
		} else if err != nil {
			return 0, err
		}
	}
	return 0, unread
}

func (r *Reader) blockBoards(ctx context.Context, b model.Block, whole bool) (boards int, err error) {
	held := Choice{wants: func(_ *menu.Menu, v *parcel.Verdict) bool {
		return v.Held && !v.CutDown() && whole == (len(v.Boards) == 0)
	}}
	c, err := r.Read(ctx, b, held.First(1))
	if err != nil {
		return 0, err
	}
	for _, share := range c.Shares {
		if first := share.Sheet.IDs(); len(first) > 0 {
			err := r.Scan(ctx, c, first)(func(e parcel.Stored) error {
				boards = share.Sheet.Boards(e)
				return nil
			})
			return boards, err
		}
	}
	return 0, nil
}
