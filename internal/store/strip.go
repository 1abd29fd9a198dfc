package store

import (
	"context"
	"errors"

	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/store/segfiles"
)

// strip writes a new archive with the verdicts of another, and none of its events. It reads the old one from its own
// disk if it can.
func (s *Store) strip(ctx context.Context, order model.CopyOrder) error {
	var stream []byte
	read := func(r *segment.Reader) error {
		whole, err := r.WithoutEvents()
		if err == nil {
			stream = whole
		}
		return err
	}
	err := s.inspect(ctx, order.Segment, ordered, read)
	if stream == nil {
		err = errors.Join(err, s.readPeers(ctx, order, read))
	}
	if stream == nil {
		return err
	}
	open, err := s.files.Create(segment.Archive, order.StripAs, segfiles.Whole)
	if err != nil {
		return err
	}
	steps := stepwise{throttle: s.throttle, urgency: archiving, open: open}
	if err := steps.write(ctx, stream); err != nil {
		open.Discard()
		return err
	}
	return steps.seal(ctx)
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
