package archive

import (
	"context"
	"errors"
	"fmt"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/site/parts"
)

// Parts returns the names that a run's boards have.
func (r *Reader) Parts(ctx context.Context, run ids.Run) (parts.Names, error) {
	d, err := r.Detector(ctx, run)
	return r.partsOf(d), err
}

// partsOf takes a part to be what it was when the run's fill began. A part that was named only later is what the site
// has today, provided that the detector still has as many boards.
func (r *Reader) partsOf(d model.Detector) parts.Names {
	names := d.Parts
	if r.Site != nil && r.Site.Boards() == d.Boards {
		names = names.Over(r.Site.Parts)
	}
	return names.WithReadouts(d.Cabling)
}

// Boards reads lists of a run's boards.
func (r *Reader) Boards(ctx context.Context, run ids.Run, lists ...string) (parcel.Set, error) {
	info, err := r.Run(ctx, run)
	if err != nil {
		return "", err
	}
	d, err := r.Detector(ctx, info.Number)
	if err != nil {
		return "", err
	}
	run = info.Number
	boards, err := r.partsOf(d).Parse(lists...)
	if _, unknown := errors.AsType[parts.UnknownError](err); unknown {
		return "", fmt.Errorf("in run %d, %w", run, err)
	}
	for board := range boards.Minus(parcel.SetBelow(d.Boards)).All() {
		return "", fmt.Errorf("run %d has no board %d: it has %d boards, numbered from 0", run, board, d.Boards)
	}
	return boards, err
}
