package stagetwo

import (
	"context"
	"slices"

	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/api"
)

func (r *Runner) archive(ctx context.Context, task *api.Task) (api.Commit, error) {
	inputs, parts := make([]input, len(task.Inputs)), make([][]parcel.Sheet, len(task.Inputs))
	if err := r.readEach(ctx, len(inputs), func(ctx context.Context, i int) error {
		source := task.Inputs[i]
		sheets, err := r.Stores.Sheets(ctx, source.Segment, source.Stores)
		for _, s := range counting(sheets, source) {
			parts[i] = append(parts[i], partOf(task, s))
		}
		inputs[i] = input{Source: source, held: heldBy(parts[i])}
		r.advance()
		return err
	}); err != nil {
		return api.Commit{}, err
	}
	shares, err := blockSheets(task, slices.Concat(parts...))
	if err != nil {
		return api.Commit{}, err
	}
	return r.write(ctx, task, segment.Archive, shares, inputs)
}

// counting leaves out the dead time of an earlier archive of the block that has been made good.
func counting(sheets []parcel.Sheet, source api.Source) []parcel.Sheet {
	if len(source.Lost) == 0 {
		return sheets
	}
	return parcel.Winners(sheets, source.Lost)
}
