package releasestore

import (
	"context"

	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/selection/release"
	"valmont.example/kestrel/internal/storeclient"
)

// SegmentsOf reads a stored release's anchor and index from some sources, and returns all the segments that a fetch would need.
func SegmentsOf(ctx context.Context, stores *storeclient.Client, hash release.Hash, sources []model.Source) (map[segment.ID]bool, error) {
	o := storesOrigin{stores: stores, requestBytes: farmRequestBytes, holders: map[segment.ID][]string{}}
	for _, source := range sources {
		o.holders[source.Segment] = source.Stores
	}
	x, err := o.readIndex(ctx, hash)
	if err != nil {
		return nil, err
	}
	segments := map[segment.ID]bool{AnchorID(hash): true, referenceTo(x.encode()).segment(): true}
	for _, piece := range x.pieces {
		segments[piece.segment()] = true
	}
	return segments, nil
}
