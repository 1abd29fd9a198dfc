package store

import (
	"context"
	"errors"
	"slices"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/nodeapi"
)

// serveManifests writes and reads the manifests and pages that the ledger asks for. Each is kept as a segment with one
// record, so that it is scrubbed, copied and mended like any other segment.
func (s *Store) serveManifests(orders nodeapi.StoreOrders) (err error) {
	err = errors.Join(s.writeIndex(segment.Manifest, orders.WriteManifest), s.writeIndex(segment.Page, orders.Pages.Write))
	s.manifests = nil
	for _, id := range orders.ReadManifests {
		err = errors.Join(err, s.inspect(context.Background(), id, urgent, func(r *segment.Reader) error {
			return r.Scan(ids.Of(segment.Everything), func(_ ids.Fill, e parcel.Stored) error {
				from := min(max(orders.ReadFrom[id.Name], 0), len(e.Data))
				end := min(from+nodeapi.MaxManifestPiece, len(e.Data))
				s.manifests = append(s.manifests, nodeapi.Manifest{Name: id.Name, Text: slices.Clone(e.Data[from:end]), Offset: from, More: end < len(e.Data)})
				return nil
			})
		}))
	}
	return err
}

func (s *Store) writeIndex(kind segment.Kind, m *nodeapi.Manifest) error {
	if m == nil {
		return nil
	}
	return s.writeWhole(kind, m.Name, segment.AppendParcel(nil, &parcel.Parcel{Events: []parcel.Stored{{Data: m.Text}}}))
}
