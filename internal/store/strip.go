package store

import (
	"context"
	"fmt"

	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/store/segfiles"
)

// strip writes a new archive with the verdicts of one that this store holds, and none of its events.
func (s *Store) strip(ctx context.Context, id segment.ID, name uint64) error {
	var stream []byte
	err := s.inspect(ctx, id, ordered, func(r *segment.Reader) (err error) {
		stream, err = r.WithoutEvents()
		return err
	})
	if err != nil {
		return err
	}
	if len(stream) == 0 {
		return fmt.Errorf("%v is damaged or gone", id)
	}
	return s.writeWhole(segment.Archive, name, stream)
}

// writeWhole writes and seals a segment whose records are all in memory.
func (s *Store) writeWhole(kind segment.Kind, name uint64, stream []byte) error {
	open, err := s.files.Create(kind, name, segfiles.Whole)
	if err != nil {
		return err
	}
	if _, err := open.Write(stream); err != nil {
		open.Discard()
		return err
	}
	_, err = open.Seal()
	return err
}
