package store

import (
	"context"
	"errors"
	"time"

	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/model"
)

// Deleting a file can cost a disk half as much as writing it did, if the file system discards the freed blocks. So while
// the beam's syncs are slow, a store keeps the buffer segments that stage two has finished with (journal/a-slow-disk.md).
// It keeps each for at most longestPutOff, and only while its buffer is less than mostPutOffFill full.
const (
	longestPutOff  = 15 * time.Second
	mostPutOffFill = 0.2
)

// deleteDoomed removes the files that the ledger has ordered to be deleted. It removes one at a time, since an unlink
// can stall the disk.
func (s *Store) deleteDoomed(ctx context.Context) (err error) {
	earlier := s.putOff
	s.putOff = map[segment.ID]time.Time{}
	for _, id := range s.syncState.ToDelete() {
		since, waited := earlier[id]
		if !waited {
			since = s.Clock.Now()
		}
		switch {
		case ctx.Err() != nil:
		case s.syncState.IsToSetAside(id):
			err = errors.Join(err, s.carryOut(id, s.files.SetAside))
		case id.Kind == segment.Buffer && s.mayPutOffDeletion(since):
			s.putOff[id] = since
		default:
			if id.Kind == segment.Archive && s.files.Has(id) {
				s.Log.Info("deleting a copy of an archive, as the ledger has ordered", "segment", id)
			}
			err = errors.Join(err, s.carryOut(id, s.files.Delete))
		}
	}
	return err
}

// orderLife is how long an order to delete holds unless the ledger repeats it. So a store that was paused or cut off
// deletes nothing on a proof that the ledger may have withdrawn since.
const orderLife = model.SilentAfter

// renewOrders notes that the orders now in the sync state answer a call which began at the given time.
func (s *Store) renewOrders(asked time.Time) { s.ordersLapse.Store(new(asked.Add(orderLife))) }

// carryOut disposes of a file, if the order still holds once the file is locked.
func (s *Store) carryOut(id segment.ID, dispose func(segment.ID, func(segment.ID) bool) error) error {
	err := dispose(id, func(id segment.ID) bool {
		lapse := s.ordersLapse.Load()
		return lapse != nil && s.Clock.Now().Before(*lapse) && s.syncState.BeginDeletion(id)
	})
	if err != nil {
		s.syncState.DeletionFailed(id)
	}
	return err
}

// mayPutOffDeletion reports whether a deletion that has been due since the given time should still wait for the beam.
func (s *Store) mayPutOffDeletion(since time.Time) bool {
	now := s.Clock.Now()
	fill, _ := s.files.Offer()
	return s.throttle.beamWaits(now) && fill < mostPutOffFill && now.Sub(since) < longestPutOff
}
