package storeclient

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"sync"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/storewire"
	"valmont.example/kestrel/internal/storeclient/placement"
	"valmont.example/kestrel/internal/util/pace"
)

// minPieceBytes keeps a tiny window from turning a read into thousands of exchanges.
const minPieceBytes = 4 << 10

// ErrUnanswered marks a failure to ask a store or to hear it out, which says nothing of what the store holds.
var ErrUnanswered = errors.New("the store did not answer")

// Sheets returns all the sheets of a segment, in the order written. Like every read, it asks only the named stores,
// verifies what they send, and takes each record from whichever has it intact. The error wraps segment.ErrDamaged only
// if all the stores answered and none has an intact copy.
func (c *Client) Sheets(ctx context.Context, id segment.ID, stores []string) ([]parcel.Sheet, error) {
	return c.SheetsWithin(ctx, id, stores, segment.Everything)
}

// SheetsWithin is Sheets with only the verdicts that overlap want.
func (c *Client) SheetsWithin(ctx context.Context, id segment.ID, stores []string, want ids.Range) (sheets []parcel.Sheet, err error) {
	err = c.Read(ctx, id, stores, func(r *segment.Reader) error {
		sheets, err = r.Sheets(want)
		return err
	})
	return sheets, err
}

// Cursors returns, in the order written and still encoded, the sheets that have verdicts in want.
func (c *Client) Cursors(ctx context.Context, id segment.ID, stores []string, want ids.Range) (cursors []parcel.Cursor, err error) {
	err = c.Read(ctx, id, stores, func(r *segment.Reader) error {
		cursors, err = r.Cursors(want)
		return err
	})
	return cursors, err
}

// Scan calls fn, in the order written, for each event in want, or for all if want
// is nil. No other event is read. The event's Data is valid only during fn.
func (c *Client) Scan(ctx context.Context, id segment.ID, stores []string, want ids.Set, fn func(fill ids.Fill, e parcel.Stored) error) error {
	return c.Read(ctx, id, stores, func(r *segment.Reader) error { return r.Scan(want, fn) })
}

var windows = sync.Pool{New: func() any { return new([]byte) }}

// Read calls use with a reader of the copies on the named stores, and use may append further copies. A store that sends
// bad bytes is told so, and checks its copy.
func (c *Client) Read(ctx context.Context, id segment.ID, stores []string, use func(*segment.Reader) error) error {
	stores = c.doubtedLast(stores)
	window := windows.Get().(*[]byte)
	defer windows.Put(window)
	r := &segment.Reader{ID: id, Window: *window}
	for _, name := range stores {
		r.Copies = append(r.Copies, remoteCopy{ctx, c, name, id})
	}
	told := make([]bool, len(stores))
	r.OnDamage = func(i int) {
		if i < len(told) && !told[i] {
			told[i] = true
			// If this is lost, the next reader or the scrub finds the damage.
			_ = c.exchange(ctx, stores[i], func(store *conn) error {
				return store.SendRequest(storewire.Request{Op: storewire.Check, Segment: id})
			})
		}
	}
	err := use(r)
	*window = r.Window
	return err
}

// remoteCopy is a segment's bytes on one store, for the length of one call.
type remoteCopy struct {
	ctx    context.Context
	client *Client
	store  string
	id     segment.ID
}

func (r remoteCopy) ReadAt(p []byte, offset int64) (int, error) {
	for n := 0; n < len(p); {
		size := min(len(p)-n, storewire.MaxReadBytes)
		if limit := r.client.config.PieceBytes; limit != nil {
			size = min(size, max(limit(), minPieceBytes))
		}
		if err := r.piece(p[n:n+size], offset+int64(n)); err != nil {
			return n, fmt.Errorf("%s: %w", r.store, err)
		}
		n += size
	}
	return len(p), nil
}

func (r remoteCopy) piece(p []byte, offset int64) error {
	// Admission comes after the dial, so that a dead store holds none of the window.
	return r.client.exchange(r.ctx, r.store, func(store *conn) error {
		if admit := r.client.config.Admit; admit != nil {
			done, err := admit(r.ctx, len(p))
			if err != nil {
				return err
			}
			// A store that has stopped is sending nothing, and must not keep the beam's window.
			done = sync.OnceFunc(done)
			defer done()
			defer time.AfterFunc(placement.MinPatience, done).Stop()
			store.allow(answerTimeout)
		}
		op := storewire.Read
		if r.client.config.ForRepair {
			op = storewire.Copy
		}
		if err := store.SendRequest(storewire.Request{Op: op, Segment: r.id, Offset: offset, Length: len(p)}); err != nil {
			return err
		}
		reply, err := store.Reply()
		if err != nil {
			return err
		}
		if reply.Bytes != int64(len(p)) {
			return fmt.Errorf("%w: %d bytes for a read of %d", storewire.ErrMalformed, reply.Bytes, len(p))
		}
		for step := range slices.Chunk(p, storewire.StepBytes) { // a slow link is not a silent store
			store.allow(answerTimeout)
			if _, err := io.ReadFull(store.socket, step); err != nil {
				return err
			}
		}
		return nil
	})
}

// exchange runs talk on a connection to a store. It retries on a new connection if an idle one turns out to be closed,
// since the store may only have restarted. It also retries after a failure during which this process was suspended.
func (c *Client) exchange(ctx context.Context, name string, talk func(*conn) error) error {
	for ctx.Err() == nil {
		began := c.config.Clock.Now()
		store, err := c.borrow(ctx, name)
		if err == nil {
			stop := store.clock.AfterFunc(ctx, store.close)
			store.allow(answerTimeout)
			err = talk(store)
			if answered := err == nil || errors.Is(err, storewire.NotHere); stop() && answered {
				asked := store.store
				// Another disk may answer at the store's old address.
				if c.giveBack(store); err != nil && c.lookAgain(ctx, name, asked) {
					continue
				}
				return err
			}
			store.close()
			if !store.usedAt.IsZero() && !errors.Is(err, os.ErrDeadlineExceeded) {
				continue
			}
		}
		if ctx.Err() == nil && !pace.SuspendedSince(began) {
			if c.doubt(name); errors.As(err, new(storewire.Status)) {
				return err
			}
			return fmt.Errorf("%w: %w", ErrUnanswered, err)
		}
	}
	return ctx.Err()
}
