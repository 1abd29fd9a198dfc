package store

import (
	"context"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/api"
	"valmont.example/kestrel/internal/store/segfiles"
)

// ledgerDisk is a syncstate.Disk. A manifest is kept as a segment with one record, so
// that it is scrubbed, copied and mended like any other.
type ledgerDisk struct {
	*segfiles.Files
	store *Store
}

func (d ledgerDisk) WriteManifest(m api.Manifest) error {
	return d.store.writeWhole(segment.Manifest, m.Name, segment.AppendParcel(nil, &parcel.Parcel{Events: []parcel.Stored{{Data: m.Text}}}))
}

func (d ledgerDisk) ReadManifest(id segment.ID) (text []byte, err error) {
	err = d.store.inspect(context.Background(), id, unpaced, func(r *segment.Reader) error {
		return r.Scan(ids.Of(segment.Everything), func(_ uint32, e parcel.Stored) error {
			text = append([]byte{}, e.Data...)
			return nil
		})
	})
	return text, err
}

func unpaced(context.Context, int) error { return nil }
