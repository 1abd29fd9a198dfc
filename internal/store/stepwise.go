package store

import (
	"context"

	"valmont.example/kestrel/internal/store/segfiles"
)

// stepBytes is how much of a result, archive or copy may wait unsynced in the page cache.
const stepBytes = 2 << 20

// stepwise writes a large segment to the disk in steps, each of which is synced within the throttle's budget.
//
// A write to the page cache costs the disk nothing until it is synced. If a gigabyte were synced at once, the beam's
// small syncs would wait behind it for seconds. A segment of less than one step, as most results are, never waits.
type stepwise struct {
	*throttle
	urgency
	open   *segfiles.OpenSegment
	synced int64
}

// flush is the segment's Flush, with a sync if a step is full.
func (w *stepwise) flush(ctx context.Context) error {
	unsynced := w.open.Taken() - w.synced
	if unsynced < stepBytes {
		return w.open.Flush()
	}
	w.synced += unsynced
	return w.spend(ctx, w.urgency, int(unsynced), func() error {
		w.stepping <- struct{}{}
		defer func() { <-w.stepping }()
		return w.open.Sync()
	})
}

// write adds records from memory.
func (w *stepwise) write(ctx context.Context, records []byte) (err error) {
	for len(records) > 0 && err == nil {
		if n := copy(w.open.Space(), records); n > 0 {
			records, err = records[n:], w.open.Advance(n)
		} else {
			err = w.flush(ctx)
		}
	}
	return err
}

// seal ends the segment, and charges the budget for its last step.
func (w *stepwise) seal(ctx context.Context) error {
	unsynced := int(w.open.Taken() - w.synced)
	if err := w.admit(ctx, w.urgency, unsynced); err != nil {
		w.open.Discard()
		return err
	}
	defer w.worked(w.clock.Now(), unsynced)
	_, err := w.open.Seal()
	return err
}
