package store

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"slices"

	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/proto/storewire"
	"valmont.example/kestrel/internal/store/segfiles"
	"valmont.example/kestrel/internal/util/disk"
)

// copiers is how many copies are made at once, so that one dead source holds up no others.
const copiers = 4

// copyOrdered carries out copy orders until there are none.
func (s *Store) copyOrdered(ctx context.Context) error {
	for ctx.Err() == nil {
		order, ok := s.syncState.NextCopy()
		if !ok {
			break
		}
		if err := s.obtain(ctx, order); err != nil {
			failure := &nodeapi.CopyFailure{Segment: order.Segment, Unmendable: errors.Is(err, errUnmendable)}
			if found, ok := errors.AsType[salvageable](err); ok {
				failure.Salvage = found.Salvage
			}
			s.syncState.CopyEnded(order.Segment, failure)
			return fmt.Errorf("copying %v: %w", order.Segment, err)
		}
		s.syncState.CopyEnded(order.Segment, nil)
	}
	return nil
}

var errUnmendable = errors.New("no intact copy can be put together")

// salvageable is the error for an unmendable segment of which most can be read.
type salvageable struct{ *nodeapi.Salvage }

func (salvageable) Error() string { return "its other events can be read" }

// survey adds to the error for an unmendable segment what can be salvaged of it. If a copy does not answer, it returns
// that error instead, so that the segment is not written off for it.
func survey(r *segment.Reader, unmendable error) error {
	spoiled, err := r.Spoiled(nodeapi.MaxSpoiled)
	var parts []model.Part
	if err == nil {
		parts, err = segfiles.Parts(r)
	}
	if errors.Is(err, segment.ErrDamaged) {
		return unmendable
	} else if err != nil {
		return err
	}
	if r.ID.Kind != segment.Buffer {
		for _, fill := range slices.Sorted(maps.Keys(spoiled)) {
			parts = append(parts, model.Part{Fill: fill, IDs: spoiled[fill]})
		}
	}
	found := salvageable{&nodeapi.Salvage{}}
	for _, p := range parts {
		if p.IDs = p.IDs.Intersect(spoiled[p.Fill]); len(p.IDs) > 0 {
			found.Spoiled = append(found.Spoiled, p)
		}
	}
	return fmt.Errorf("%w; %w", unmendable, found)
}

// obtain makes sure that the store has an intact copy of a segment, which the sync state then offers.
func (s *Store) obtain(ctx context.Context, order model.CopyOrder) error {
	if order.StripAs != 0 {
		return s.strip(ctx, order)
	}
	id, intact := order.Segment, false
	err := s.inspect(ctx, id, repairing, func(r *segment.Reader) error {
		if err := r.Verify(); err != nil {
			return err
		}
		parts, err := segfiles.Parts(r)
		if intact = err == nil; intact {
			s.files.MarkIntact(id, parts)
		}
		return err
	})
	if err != nil || intact {
		return err
	}
	return s.readPeers(ctx, order, func(r *segment.Reader) error { return s.rebuild(ctx, r, segfiles.CopyPurpose(order, s.files.Has(id))) })
}

// readPeers calls use with a reader of the copies that an order names.
func (s *Store) readPeers(ctx context.Context, order model.CopyOrder, use func(*segment.Reader) error) error {
	s.Peers.Know(order.From)
	names := make([]string, len(order.From))
	for i, n := range order.From {
		names[i] = n.Name()
	}
	return s.Peers.Read(ctx, order.Segment, names, use)
}

// rebuild writes the segment afresh, each record from whichever copy has it
// intact, this store's damaged one included.
func (s *Store) rebuild(ctx context.Context, r *segment.Reader, purpose segfiles.Purpose) error {
	switch own, err := s.files.Read(r.ID, disk.Cache); {
	case err == nil:
		defer func() { _ = own.Close() }() // only read
		r.Copies = append(r.Copies, paced{ctx, s.throttle, repairing, disk.Unaligned{File: &disk.Rescue{File: own}}})
	case !errors.Is(err, fs.ErrNotExist) && !disk.Damaged(err):
		return err
	}
	if purpose == segfiles.Replacement {
		for i, c := range r.Copies {
			r.Copies[i] = blankIfMissing{c}
		}
		r.Copies = append(r.Copies, blankIfMissing{}) // in case this store's own file, and so the last, has vanished
	}
	open, err := s.files.Create(r.ID.Kind, r.ID.Name, purpose)
	if err != nil {
		return err
	}
	steps := &stepwise{throttle: s.throttle, urgency: repairing, open: open}
	if err := copyRecords(ctx, r, steps); err != nil {
		if open.Discard(); errors.Is(err, errUnmendable) {
			return survey(r, err)
		}
		return err
	}
	if err := steps.seal(ctx); err != nil {
		return err
	}
	s.Metrics.Counter("repaired_segments").Add(1)
	s.Metrics.Counter("repaired_bytes").Add(r.ID.Bytes)
	return nil
}

// blankIfMissing reads a file that its store does not have as zeros, so that it counts as damaged and not as silent.
type blankIfMissing struct{ file io.ReaderAt }

func (b blankIfMissing) ReadAt(p []byte, offset int64) (int, error) {
	if b.file != nil {
		if n, err := b.file.ReadAt(p, offset); !errors.Is(err, storewire.NotHere) {
			return n, err
		}
	}
	clear(p)
	return len(p), nil
}

// copyRecords copies records into the open segment until sealing it would give the same ID as the reader's. The index
// is thus rebuilt, and need not be intact on any store.
func copyRecords(ctx context.Context, r *segment.Reader, steps *stepwise) error {
	open := steps.open
	if open.ID() == r.ID {
		return nil // a segment with no parcel
	}
	for record, err := range r.Records() {
		if errors.Is(err, segment.ErrDamaged) {
			return fmt.Errorf("%w: %w", errUnmendable, err)
		}
		if err == nil {
			err = steps.write(ctx, record)
		}
		if err != nil || open.ID() == r.ID {
			return err
		}
	}
	return errors.New("the records do not add up to the segment's length")
}
