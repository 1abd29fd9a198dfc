package store

import (
	"context"
	"errors"
	"io"
	"os"
	"time"

	"valmont.example/kestrel/internal/proto/storewire"
	"valmont.example/kestrel/internal/store/segfiles"
)

const (
	// syncGap is the least time between two syncs of one segment, unless
	// syncBytes come first. Parcels that come meanwhile share the next sync.
	syncGap   = 20 * time.Millisecond
	syncBytes = 2 << 20
	// progressGap is the longest that part of a parcel goes unacknowledged, so that
	// a large one on a slow link does not look like silence.
	progressGap = 50 * time.Millisecond
	// sealGrace is extra time that a segment gets when its life is over. A store that was paused can then acknowledge
	// what had queued up, and the writer need not send it again.
	sealGrace = 250 * time.Millisecond
	// putTimeout bounds a pause in a Put, whose writer judges events as it goes.
	putTimeout = 10 * time.Minute
)

// append takes a builder's segment, and seals it however the connection ends.
func (c *session) append(request storewire.Request) error {
	if _, room := c.files.Offer(); room < int64(request.Length) || c.beginsNoSegment() {
		return c.refuse(segfiles.ErrFull)
	}
	done := c.health.writes.begin()
	open, err := c.files.Create(request.Segment.Kind, request.Segment.Name, segfiles.Live)
	done()
	if err != nil {
		return c.refuse(err)
	}
	fences := c.syncState.Fences()
	if err = c.reply(storewire.OK, 0); err == nil {
		a := appender{session: c, open: open, life: request.Life, fences: fences, idleFrom: c.Clock.Now()}
		err = c.refuse(a.run())
	}
	defer c.health.writes.begin()()
	if _, err := open.Seal(); err != nil && !errors.Is(err, segfiles.ErrEmpty) {
		c.Log.Warn("a segment could not be sealed, and will be salvaged", "error", err)
	}
	return err
}

// appender is the group commit of one segment.
type appender struct {
	*session
	open   *segfiles.OpenSegment
	life   time.Duration // from the first byte
	endsAt time.Time     // zero until that has come
	graced bool
	// extended means that the segment's life is over and its first parcel is still arriving. It then ends with that
	// parcel, at a fence, or when no byte has come for as long as its life. It has no whole parcel, so nothing waits for it.
	extended bool
	fences   uint64 // how many the store had had when the writer was told of the segment

	acked    int64
	syncedAt time.Time // when the last sync began
	idleFrom time.Time // when it ended
	dirtyAt  time.Time // when the oldest unacknowledged byte came
}

// run receives and syncs parcels, and returns the reason why the segment ended.
func (a *appender) run() error {
	deadline := time.Time{}
	a.readUntil(deadline)
	for {
		n, lost := a.socket.Read(a.open.Space())
		now := a.Clock.Now()
		if lost != nil && !errors.Is(lost, os.ErrDeadlineExceeded) {
			return storewire.Ended
		}
		end := a.take(now, n)
		due, gathering := a.syncDue(), false
		switch forced := end != nil || a.open.Taken()-a.acked >= syncBytes; {
		case due.IsZero(), !forced && now.Before(due):
		case !forced && a.moreIsWaiting():
			gathering = true
		default:
			if err := a.sync(now); err != nil {
				return err
			}
		}
		if end == nil && len(a.open.Space()) == 0 {
			end = a.open.Flush()
		}
		if end != nil {
			return end
		}
		next := a.syncDue()
		if next.IsZero() || gathering {
			next = a.endsAt
		}
		if !next.Equal(deadline) {
			deadline = next
			a.readUntil(deadline)
		}
	}
}

// moreIsWaiting reports whether bytes have arrived that are not yet read. Those join a sync that is due. A disk whose
// syncs take longer than syncGap would otherwise get one sync for each parcel, just when it can least afford them.
func (a *appender) moreIsWaiting() bool {
	socket, can := a.socket.(interface{ Unread() int })
	return can && socket.Unread() > 0
}

// take accounts for n new bytes, and returns an error if the segment must end.
func (a *appender) take(now time.Time, n int) error {
	if a.endsAt.IsZero() || a.extended {
		a.open.Announce() // so a round that begins after the check waits for the segment
		// A retired store may already have told the ledger that it is empty, and a fenced one that it has offered all.
		if a.syncState.Retired() || a.syncState.Fences() != a.fences {
			return storewire.Ended
		}
	}
	if a.open.Taken() == a.acked {
		a.dirtyAt = now
	}
	if err := a.open.Advance(n); err != nil {
		return err
	}
	switch over := !now.Before(a.endsAt); {
	case a.open.Ended(), a.extended && a.open.Committed() > 0:
		return storewire.Ended
	case a.endsAt.IsZero(), a.extended && n > 0:
		a.endsAt, a.graced = now.Add(a.life), false
	case !over:
	case !a.graced:
		a.endsAt, a.graced = now.Add(sealGrace), true
	case a.extended, a.open.Committed() > 0:
		return storewire.Ended
	default:
		a.endsAt, a.graced, a.extended = now.Add(a.life), false, true
	}
	if a.extended {
		a.open.Withdraw()
	}
	return nil
}

// syncDue is when the next sync should begin, or zero if there is nothing to sync.
func (a *appender) syncDue() time.Time {
	switch {
	case a.open.Committed() > a.acked:
		return a.syncedAt.Add(syncGap)
	case a.open.Taken() > a.acked:
		return a.dirtyAt.Add(progressGap)
	}
	return time.Time{}
}

func (a *appender) sync(now time.Time) error {
	done := a.health.writes.begin()
	if err := a.open.Sync(); err != nil {
		done()
		return err
	}
	done()
	ended := a.Clock.Now()
	a.throttle.liveSync(a.idleFrom, now, ended)
	a.acked, a.syncedAt, a.idleFrom = a.open.Taken(), now, ended
	return a.reply(storewire.OK, a.acked)
}

// put takes a whole segment, and keeps it only if its end mark comes.
func (c *session) put(ctx context.Context, request storewire.Request) error {
	trusted := c.isNode || c.user().CanOperate()
	if c.beginsNoSegment() || !trusted && !c.files.RoomForCalibrators() {
		return c.refuse(segfiles.ErrFull)
	}
	done := c.health.writes.begin()
	open, err := c.files.Create(request.Segment.Kind, request.Segment.Name, segfiles.Whole)
	done()
	if err != nil {
		return c.refuse(err)
	}
	if trusted {
		err = c.receiveWhole(ctx, open, c.socket)
	} else {
		err = c.receivePayload(ctx, open)
	}
	if err != nil {
		open.Discard()
		return c.refuse(err)
	}
	done = c.health.writes.begin()
	id, err := open.Seal()
	done()
	if err != nil {
		return c.refuse(err)
	}
	return c.reply(storewire.OK, id.Bytes)
}

func (c *session) receiveWhole(ctx context.Context, open *segfiles.OpenSegment, from io.Reader) error {
	steps := stepwise{throttle: c.throttle, urgency: archiving, open: open}
	err := c.reply(storewire.OK, c.files.Spare())
	for err == nil && !open.Ended() {
		if len(open.Space()) == 0 {
			err = steps.flush(ctx)
			continue
		}
		c.readUntil(c.Clock.Now().Add(putTimeout))
		var n int
		if n, err = from.Read(open.Space()); err == nil {
			err = open.Advance(n)
		}
	}
	return err
}
