package archive

// A *kept result* came too late to count, and has data that its block's archive lacks. For example, it may have the whole
// of an event that was rejected as incomplete. Such events are in no stream and in none of the block's counts.

import (
	"context"
	"slices"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/proto/model"
)

// KeptEvents stands for the events of a KeptView. No stream can have this name.
const KeptEvents = "(kept)"

// KeptView returns a block's record with its kept results in the place of its own verdicts, so that Read, Events and
// Scan give the events that those results selected. If several of them selected one event, the view has the one with the
// most boards. The block must have been listed with its sources.
func (r *Reader) KeptView(ctx context.Context, b model.Block) (model.Block, error) {
	view := model.Block{BlockCut: b.BlockCut, Run: b.Run, Fill: b.Fill, FillBlock: b.FillBlock, State: model.Open, Revision: b.Revision, Sources: b.Kept}
	view.SourcesDestroyed = b.KeptDestroyed
	encoded, err := r.Fetch(ctx, view, b.Range())
	if err != nil {
		return model.Block{}, err
	}
	chosen := make([]ids.Set, len(b.Kept))
	err = encoded.stretches(func(bySource [][]parcel.Sheet) error {
		var selected []parcel.Sheet
		var sourceOf []int
		for source, sheets := range bySource {
			for _, s := range sheets {
				selected = append(selected, s.Restrict(s.Select((*parcel.Verdict).Selected)))
				sourceOf = append(sourceOf, source)
			}
		}
		for i, s := range parcel.Winners(selected, nil) {
			chosen[sourceOf[i]].AddSet(s.IDs())
		}
		return nil
	})
	view.Sources = slices.Clone(b.Kept)
	for i := range view.Sources {
		view.Sources[i].Lost = map[ids.Fill]ids.Set{b.Fill: chosen[i].Missing(b.Range())}
	}
	return view, err
}
