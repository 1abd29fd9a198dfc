package builder

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"valmont.example/kestrel/internal/farm/fetch"
	"valmont.example/kestrel/internal/proto/wire"
	"valmont.example/kestrel/internal/site"
)

// connection puts a Session on a socket.
type connection struct {
	*Builder
	out *wire.Outbox

	mu      sync.Mutex
	session *Session
	setup   *setup   // nil until there is one that this node can follow
	refused []string // the menus that keep it from following the last one
	cancels map[uint64]context.CancelFunc
}

// workFor serves the dispatcher at the given readout, and returns the readout to try next.
func (b *Builder) workFor(ctx context.Context, readout site.Node, attempts *sync.WaitGroup) site.Node {
	following := b.fetcher.Address((readout.Index + 1) % len(b.readouts))
	next, silent := following, new(atomic.Bool)
	hello := wire.Hello{Purpose: wire.ForSlices, SliceBytes: b.limits.SliceBytes}
	conn, err := wire.Dial(ctx, b.Node, readout, b.Credentials.DataKey, hello)
	if err != nil {
		return next
	}
	c := &connection{Builder: b, out: wire.NewOutbox(ctx, conn), cancels: map[uint64]context.CancelFunc{}}
	c.session = NewSession(b.now(), b.limits.Timing, Link{
		Able: c.able, BufferFill: b.writer.Fill,
		Close:     func() { silent.Store(true); c.out.Close() },
		Obstacles: func() wire.Obstacles { return wire.Obstacles{Menus: c.refused, Unreached: b.fetcher.Unreached()} },
		Hinder:    func(o wire.Obstacles) { c.out.Post(wire.JSON(wire.KindObstacles, o)) },
		Ping:      func() { c.out.Post(wire.JSON(wire.KindPing, 0)) },
		Send: func(r wire.Report) {
			b.ready.Store(r.Credit > 0)
			c.out.Post(r.Append(nil))
		},
	})
	attempts.Go(func() { c.keepTime(ctx) })
	for in := wire.NewReader(conn); ; next = readout {
		kind, body, err := in.Next()
		if silent.Load() { // to dial it again would take until the timeout
			return following
		} else if err != nil {
			return next
		}
		if kind == wire.KindRedirect {
			if err := json.Unmarshal(body, &readout); err != nil || readout.Index < 0 {
				return next
			}
			return readout
		}
		if err := c.receive(ctx, kind, body, attempts); err != nil {
			b.Log.Error("left the dispatcher", "error", err)
			return next
		}
	}
}

func (c *connection) able() bool {
	return c.setup != nil && MayTake(c.orders.Load(), c.Node.Index, c.setup.Run) && c.fetcher.Connected(c.setup.Skipped)
}

func (c *connection) locked(do func(now time.Duration)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	do(c.now())
}

func (c *connection) receive(ctx context.Context, kind wire.Kind, body []byte, attempts *sync.WaitGroup) error {
	c.locked(c.session.Heard)
	switch kind {
	case wire.KindPing:
		return nil
	case wire.KindSetup:
		s, refused, err := c.prepare(ctx, body)
		c.locked(func(now time.Duration) {
			c.setup, c.refused = s, refused
			c.session.Report(now)
		})
		return err
	case wire.KindCancel:
		var number uint64
		err := json.Unmarshal(body, &number)
		c.locked(func(time.Duration) {
			if cancel := c.cancels[number]; cancel != nil {
				cancel()
			}
		})
		return err
	case wire.KindAssign:
		assign, err := wire.DecodeAssign(body)
		if err != nil || slices.ContainsFunc(assign.Skip, func(readout int) bool { return readout >= len(c.readouts) }) {
			return fmt.Errorf("%w: an assignment that does not fit this site", wire.ErrMalformed)
		}
		c.locked(func(now time.Duration) { c.begin(ctx, now, assign, attempts) })
		return nil
	}
	return fmt.Errorf("%w: kind %d from the dispatcher", wire.ErrMalformed, kind)
}

func (c *connection) begin(ctx context.Context, now time.Duration, assign wire.Assign, attempts *sync.WaitGroup) {
	if c.setup == nil || c.setup.menus[assign.Setting.Menu] == nil {
		c.session.Report(now, wire.Result{Attempt: assign.Attempt, Ending: wire.Dropped})
		return
	}
	w := &work{Builder: c.Builder, Attempt: c.limits.NewAttempt(now, assign, &c.setup.Setup, c.setup.readouts), menu: c.setup.menus[assign.Setting.Menu]}
	building, cancel := context.WithCancel(ctx)
	c.cancels[assign.Attempt] = cancel
	c.session.Open(now, w.Attempt)
	attempts.Go(func() {
		defer cancel()
		err := w.run(ctx, building, func(stage wire.Stage) {
			c.locked(func(now time.Duration) { c.session.Enter(now, w.Attempt, stage) })
		})
		c.locked(func(time.Duration) { delete(c.cancels, assign.Attempt) })
		if w.record(err); errors.Is(err, fetch.ErrDeposed) {
			c.out.Close()
		}
	})
}

func (c *connection) keepTime(ctx context.Context) {
	ticker := time.NewTicker(c.limits.Timing.NoteEvery() / 3)
	defer ticker.Stop()
	defer c.ready.Store(false)
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
			c.locked(c.session.Tick)
		}
	}
}
