package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"sync"

	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/util/disk"
)

var windows = sync.Pool{New: func() any { return new([]byte) }}

// inspect calls look with a reader of this store's own copy. If the copy proves damaged, unreadable or missing, inspect
// marks it as damaged and returns no error.
func (s *Store) inspect(ctx context.Context, id segment.ID, u urgency, look func(*segment.Reader) error) error {
	f, err := s.files.Read(id, disk.Device)
	if err == nil {
		window := windows.Get().(*[]byte)
		defer windows.Put(window)
		r := &segment.Reader{ID: id, Copies: []io.ReaderAt{paced{ctx, s.throttle, u, disk.Unaligned{File: f}}}, Window: *window}
		if err = checkLength(f, id); err == nil {
			err = look(r)
		}
		err = errors.Join(err, f.Close())
		*window = r.Window
	}
	switch {
	case errors.Is(err, segment.ErrDamaged) || disk.Damaged(err):
		if disk.Damaged(err) && !s.syncState.IsDamaged(id) {
			s.health.readFailed.Store(true)
		}
		s.files.MarkDamaged(id, err)
	case !errors.Is(err, fs.ErrNotExist):
		return err
	}
	return nil
}

// checkLength fails if an archive's file goes on after its trailer, where other programs look for that.
func checkLength(f disk.File, id segment.ID) error {
	if id.Kind != segment.Archive {
		return nil
	}
	within := id.Bytes % disk.BlockBytes
	if n, _ := f.ReadAt(disk.Aligned(disk.BlockBytes), id.Bytes-within); int64(n) > within { // reading the segment shows any error
		return fmt.Errorf("%w: the file of %v is longer than its name says", segment.ErrDamaged, id)
	}
	return nil
}

func (s *Store) verify(ctx context.Context, id segment.ID, u urgency) error {
	if s.syncState.IsDamaged(id) || s.syncState.Doomed(id) {
		return nil
	}
	return s.inspect(ctx, id, u, (*segment.Reader).Verify)
}

// scrub verifies every segment, if the ledger has ordered a scrub.
func (s *Store) scrub(ctx context.Context) error {
	number, due := s.syncState.Scrub()
	if !due {
		return nil
	}
	for _, id := range s.files.List() {
		if latest, _ := s.syncState.Scrub(); latest != number {
			return nil
		}
		if err := s.verify(ctx, id, ordered); err != nil {
			return err
		}
	}
	s.syncState.Scrubbed(number)
	return nil
}

// scrubAfterErrors verifies every segment once the disk has returned an error, since the background scrub can take
// months to come round. After a failed write it waits until the disk takes writes again. Until then the ledger counts
// none of its copies, and an outage of the whole disk would make every file look damaged.
func (s *Store) scrubAfterErrors(ctx context.Context) error {
	if s.files.Room().Faulty || !s.health.writeFailed.Swap(false) && !s.health.readFailed.Load() {
		return nil
	}
	s.Log.Warn("the disk has returned an error, so every segment is verified")
	var failure error
	for _, id := range s.files.List() {
		if ctx.Err() != nil || s.files.Room().Faulty {
			return nil
		}
		failure = cmp.Or(failure, s.verify(ctx, id, ordered))
	}
	s.health.readFailed.Store(false) // the errors that this pass has met call for no further one
	return failure
}

// suspect queues a segment for checking. If the queue is full, the next reader reports it again.
func (s *Store) suspect(id segment.ID) {
	select {
	case s.suspects <- id:
	default:
	}
}

func (s *Store) checkSuspects(ctx context.Context) (err error) {
	for range len(s.suspects) {
		err = errors.Join(err, s.verify(ctx, <-s.suspects, ordered))
	}
	return err
}
