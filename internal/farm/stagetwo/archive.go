package stagetwo

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/api"
)

func (w *Worker) archive(ctx context.Context, task *api.Task) (api.Commit, error) {
	inputs, parts := make([]input, len(task.Inputs)), make([][]parcel.Sheet, len(task.Inputs))
	group, reading := errgroup.WithContext(ctx)
	group.SetLimit(readsAtOnce)
	for i, source := range task.Inputs {
		group.Go(func() error {
			sheets, err := w.Stores.Sheets(reading, source.Segment, source.Stores)
			for _, s := range counting(sheets, source) {
				parts[i] = append(parts[i], partOf(task, s))
			}
			inputs[i] = input{Source: source, held: heldBy(parts[i])}
			w.Advance()
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return api.Commit{}, err
	}
	shares, err := blockSheets(task, slices.Concat(parts...))
	if err != nil {
		return api.Commit{}, err
	}
	return w.write(ctx, task, segment.Archive, shares, inputs)
}

// counting leaves out the dead time of an earlier archive of the block that has been made good.
func counting(sheets []parcel.Sheet, source api.Source) []parcel.Sheet {
	if len(source.Lost) == 0 {
		return sheets
	}
	return parcel.Winners(sheets, source.Lost)
}
