package store

import (
	"errors"
	"os"
	"time"

	"valmont.example/kestrel/internal/proto/storewire"
	"valmont.example/kestrel/internal/store/account"
	"valmont.example/kestrel/internal/store/shelf"
)

const (
	// syncGap is the least time between two syncs of one segment, unless its
	// memory fills first. Parcels that come meanwhile share the next sync.
	syncGap = 20 * time.Millisecond
	// progressGap is the longest that part of a parcel goes unacknowledged, so that
	// a large one on a slow link does not look like silence.
	progressGap = 50 * time.Millisecond
	// putTimeout bounds a pause in a Put, whose writer judges events as it goes.
	putTimeout = 10 * time.Minute
)

// append takes a builder's segment, and seals it however the connection ends.
func (c *session) append(request storewire.Request) error {
	if _, room := c.shelf.Offer(); room < int64(request.Length) || c.account.Retired() {
		return c.refuse(shelf.ErrFull)
	}
	draft, err := c.shelf.Create(request.Segment.Kind, request.Segment.Name, shelf.Live)
	if err != nil {
		return c.refuse(err)
	}
	if err = c.reply(storewire.OK, 0); err == nil {
		a := appender{session: c, draft: draft, life: account.Life{Account: c.account, Length: request.Life}}
		err = c.refuse(a.run())
	}
	if _, err := draft.Seal(); err != nil && !errors.Is(err, shelf.ErrEmpty) {
		c.Log.Warn("a segment could not be sealed, and will be salvaged", "error", err)
	}
	return err
}

// appender is the group commit of one segment.
type appender struct {
	*session
	draft *shelf.Draft
	life  account.Life

	acked    int64
	syncedAt time.Time // when the last sync began
	dirtyAt  time.Time // when the oldest unacknowledged byte came
}

// run returns why the segment ends.
func (a *appender) run() error {
	deadline := time.Time{}
	a.readUntil(deadline)
	for {
		n, lost := a.socket.Read(a.draft.Space())
		now := time.Now()
		if lost != nil && !errors.Is(lost, os.ErrDeadlineExceeded) {
			return storewire.Ended
		}
		end := a.take(now, n)
		if due := a.syncDue(); !due.IsZero() && (end != nil || !now.Before(due) || len(a.draft.Space()) == 0) {
			if err := a.sync(now); err != nil {
				return err
			}
		}
		if end != nil {
			return end
		}
		next := a.syncDue()
		if next.IsZero() {
			next = a.life.Due
		}
		if !next.Equal(deadline) {
			deadline = next
			a.readUntil(deadline)
		}
	}
}

// take accounts for n new bytes, and returns an error if the segment must end.
func (a *appender) take(now time.Time, n int) error {
	if a.life.Refused() {
		return storewire.Ended
	}
	if a.draft.Taken() == a.acked {
		a.dirtyAt = now
	}
	if err := a.draft.Advance(n); err != nil {
		return err
	}
	if a.draft.Ended() || a.life.Over(now) {
		return storewire.Ended
	}
	return nil
}

// syncDue is when the next sync should begin, or zero if there is nothing to sync.
func (a *appender) syncDue() time.Time {
	switch {
	case a.draft.Committed() > a.acked:
		return a.syncedAt.Add(syncGap)
	case a.draft.Taken() > a.acked:
		return a.dirtyAt.Add(progressGap)
	}
	return time.Time{}
}

func (a *appender) sync(now time.Time) error {
	if err := a.draft.Sync(); err != nil {
		return err
	}
	a.throttle.liveSync(now, time.Since(now))
	a.acked, a.syncedAt = a.draft.Taken(), now
	return a.reply(storewire.OK, a.acked)
}

// put takes a whole segment, and keeps it only if its end mark comes.
func (c *session) put(request storewire.Request) error {
	if c.account.Retired() {
		return c.refuse(shelf.ErrFull)
	}
	draft, err := c.shelf.Create(request.Segment.Kind, request.Segment.Name, shelf.Whole)
	if err != nil {
		return c.refuse(err)
	}
	if err := c.receiveWhole(draft); err != nil {
		draft.Discard()
		return c.refuse(err)
	}
	id, err := draft.Seal()
	if err != nil {
		return c.refuse(err)
	}
	return c.reply(storewire.OK, id.Bytes)
}

func (c *session) receiveWhole(draft *shelf.Draft) error {
	err := c.reply(storewire.OK, 0)
	for err == nil && !draft.Ended() {
		if len(draft.Space()) == 0 {
			err = draft.Flush()
			continue
		}
		c.readUntil(time.Now().Add(putTimeout))
		var n int
		if n, err = c.socket.Read(draft.Space()); err == nil {
			err = draft.Advance(n)
		}
	}
	return err
}
