package store

import (
	"context"
	"errors"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/api"
)

// A manifest is kept as a segment with one record, so that it is scrubbed, copied and
// mended like any other.

// exchangeManifests writes and reads those that a reply names, and returns the ones read.
func (s *Store) exchangeManifests(ctx context.Context, orders api.StoreOrders) (read []api.Manifest, err error) {
	if m := orders.WriteManifest; m != nil {
		err = s.writeWhole(segment.Manifest, m.Name, segment.AppendParcel(nil, &parcel.Parcel{Events: []parcel.Stored{{Data: m.Text}}}))
	}
	for _, id := range orders.ReadManifests {
		err = errors.Join(err, s.inspect(ctx, id, unpaced, func(r *segment.Reader) error {
			return r.Scan(ids.Of(segment.Everything), func(_ uint32, e parcel.Stored) error {
				read = append(read, api.Manifest{Name: id.Name, Text: append([]byte(nil), e.Data...)})
				return nil
			})
		}))
	}
	return read, err
}

func unpaced(context.Context, int) error { return nil }
