package archive

import (
	"context"
	"fmt"
	"strings"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/offline/destination"
	"valmont.example/kestrel/internal/proto/model"
)

// EventSource returns the segment that holds the events whose verdicts are in source. That is source itself, unless the
// block has been freed from the stores. The segment's only place is then a URL, and not a store.
func EventSource(b model.Block, source model.Source) model.Source {
	if b.Freed == nil {
		return source
	}
	return model.Source{Segment: b.Freed.Segment, Stores: []string{b.Freed.URL}}
}

// ReadSegment calls use with a reader of a segment, which may be on the stores or at the destination to which it was
// transferred.
func (r *Reader) ReadSegment(ctx context.Context, source model.Source, use func(*segment.Reader) error) error {
	if len(source.Stores) != 1 || !strings.Contains(source.Stores[0], "://") {
		return r.Stores.Read(ctx, source.Segment, source.Stores, use)
	}
	place, err := r.destination(source.Stores[0])
	if err == nil {
		err = use(destination.Segment(ctx, place, source.Segment))
	}
	if err != nil {
		return fmt.Errorf("reading events that were transferred or freed from the stores, at %s: %w", source.Stores[0], err)
	}
	return nil
}

// ScanSegment calls fn for each event of a segment that is in want, or for all if want is nil.
func (r *Reader) ScanSegment(ctx context.Context, source model.Source, want ids.Set, fn func(fill ids.Fill, e parcel.Stored) error) error {
	return r.ReadSegment(ctx, source, func(s *segment.Reader) error { return s.Scan(want, fn) })
}

// destination opens each URL only once, so that its connections are reused.
func (r *Reader) destination(url string) (destination.Destination, error) {
	place, known := r.destinations.Load(url)
	if !known {
		opened, err := destination.Open(url)
		if err != nil {
			return nil, err
		}
		place, _ = r.destinations.LoadOrStore(url, opened)
	}
	return place.(destination.Destination), nil
}
