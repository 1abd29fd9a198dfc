package destination

import (
	"errors"
	"testing"
	"time"
)

func TestALockOnTapeStillHasOneHolder(t *testing.T) {
	storage, ctx := &server{files: map[string][]byte{}}, t.Context()
	b := bucketOn(t, storage)
	toTape := func() {
		storage.Lock()
		defer storage.Unlock()
		storage.onTape = storage.files[lockName]
	}
	b.lease = 600 * time.Millisecond
	first, err := b.Lock(ctx)
	must(t, err)
	toTape()
	must(t, first.Held(ctx))
	if _, err := b.Lock(ctx); !errors.Is(err, ErrBusy) {
		t.Fatalf("beside a holder that lives, a second writer gets %v", err)
	}

	first.(*bucketWriter).stop() // as if it were cut off
	first.(*bucketWriter).renewing.Wait()
	toTape()
	second, err := b.Lock(ctx)
	must(t, err)
	if toTape(); !errors.Is(first.Held(ctx), ErrBusy) {
		t.Error("a holder that was replaced takes its successor's lock for its own")
	}

	second.Unlock()
	toTape()
	b.lease = time.Hour // nobody waits for a lock that was released
	third, err := b.Lock(ctx)
	must(t, err)
	third.Unlock()
}

func TestAHolderWritesItsLockAgainBeforeARuleCanDeleteIt(t *testing.T) {
	b := newBucket(t)
	b.lease = time.Millisecond
	w, err := b.Lock(t.Context())
	must(t, err)
	defer w.Unlock()
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(10 * time.Millisecond) {
		if h, _, _ := b.readLock(t.Context()); h.Beat > 0 {
			return
		} else if time.Now().After(deadline) {
			t.Fatal("the lock is as old as its holder")
		}
	}
}
