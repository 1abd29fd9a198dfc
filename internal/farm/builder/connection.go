package builder

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"valmont.example/kestrel/internal/farm/fetch"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/wire"
	"valmont.example/kestrel/internal/selection/judge"
	"valmont.example/kestrel/internal/site"
)

// connection puts a Session on a socket.
type connection struct {
	*Builder
	out        *wire.Outbox
	offering   atomic.Bool // whether its last report offered credit
	standingBy atomic.Bool // whether it offered none although the node is fit
	prober     prober

	ended   bool
	setup   *setup        // nil until there is one
	refused []string      // those of its menus that this node cannot run
	waiting []wire.Assign // for their menus to be read
}

func (b *Builder) hello() wire.Hello {
	return wire.Hello{Purpose: wire.ForSlices, SliceBytes: b.limits.SliceBytes}
}

// after is the readout to ask for the dispatcher once a node has failed this builder.
func (b *Builder) after(failed site.Node) site.Node {
	if failed.Role == site.Farm { // a readout sent the builder there, and may itself be cut off from the rest
		return b.fetcher.Address(rand.N(len(b.readouts)))
	}
	return b.fetcher.Address((failed.Index + 1) % len(b.readouts))
}

// workFor dials a node, works for it if it dispatches, and returns the node to try next.
func (b *Builder) workFor(ctx context.Context, host site.Node, attempts *sync.WaitGroup) site.Node {
	conn, err := b.Dial(ctx, host, b.hello())
	if err != nil {
		return b.after(host)
	}
	return b.serve(ctx, host, conn, wire.NewReader(conn), attempts)
}

// serve works for the dispatcher on a connection, and returns the node to try next.
func (b *Builder) serve(ctx context.Context, host site.Node, conn net.Conn, in *wire.Reader, attempts *sync.WaitGroup) site.Node {
	following := b.after(host)
	next, silent := following, new(atomic.Bool)
	c := &connection{Builder: b, out: wire.NewOutbox(ctx, conn)}
	link := Link{
		Able: c.able, BufferFill: b.writer.Fill, BufferBytes: b.writer.BufferBytes, Last: &b.last, Builders: b.builders, Laggards: b.fetcher.Laggards,
		Close: func() { silent.Store(true); c.out.Close() },
		Obstacles: func() wire.Obstacles {
			return wire.Obstacles{Menus: c.lackingMenus(), Unreached: b.fetcher.Unreached()}
		},
		Hinder:   func(o wire.Obstacles) { c.out.Post(wire.JSON(wire.KindObstacles, o)) },
		Ping:     func() { c.out.Post(wire.JSON(wire.KindPing, 0)) },
		HandOver: func(h wire.Handover) { c.out.Post(h.Append(nil)) },
		Send: func(r wire.Report) {
			c.offering.Store(r.Credit > 0)
			c.standingBy.Store(r.Credit == 0 && c.fit())
			c.out.Post(r.Append(nil))
		},
	}
	c.locked(func(now time.Duration) { c.session.Connect(now, link) })
	defer c.disconnect()
	b.current.Store(c)
	defer b.current.Store(nil)
	attempts.Go(func() { c.keepTime(ctx) })
	for ; ; next = host {
		kind, body, err := in.Next()
		if silent.Load() { // to dial it again would take until the timeout
			return following
		} else if err != nil {
			return next
		}
		if kind == wire.KindRedirect {
			if err := json.Unmarshal(body, &host); err != nil || host.Index < 0 {
				return next
			}
			return host
		}
		if err := c.receive(ctx, kind, body, attempts); err != nil {
			b.Log.Error("left the dispatcher", "error", err)
			return next
		}
	}
}

// disconnect leaves the attempts running, for the next dispatcher to take over.
func (c *connection) disconnect() {
	c.locked(func(now time.Duration) {
		c.ended = true
		c.session.Disconnect(now)
	})
	time.AfterFunc(c.limits.Timing.KeptFor(), func() { c.locked(c.session.Tick) })
}

func (c *connection) able() bool { return c.fit() && c.fetcher.Connected(c.setup.Skipped) }

// fit reports whether nothing on this node keeps it from taking slices.
func (c *connection) fit() bool {
	lacking := len(c.lackingMenus())
	return c.setup != nil && (lacking == 0 || lacking < len(c.setup.Menus)) &&
		MayTake(c.orders.Load(), c.Node.Index, c.setup.Fill)
}

func (b *Builder) locked(do func(now time.Duration)) {
	b.mu.Lock()
	defer b.mu.Unlock()
	do(b.now())
}

func (c *connection) receive(ctx context.Context, kind wire.Kind, body []byte, attempts *sync.WaitGroup) error {
	c.locked(c.session.Heard)
	switch kind {
	case wire.KindPing:
		return nil
	case wire.KindEpoch: // the dispatcher's orders are older than those that this node named
		c.out.Post(wire.JSON(wire.KindOrders, c.orders.Load()))
		return nil
	case wire.KindSetup:
		return c.takeSetup(ctx, body, attempts)
	case wire.KindCancel:
		var number uint64
		err := json.Unmarshal(body, &number)
		c.locked(func(time.Duration) { c.session.Cancel(number) })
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
	if c.setup != nil && c.setup.unread && c.setup.menus[assign.Setting.Menu] == nil {
		c.waiting = append(c.waiting, assign)
		return
	}
	if c.setup == nil || !c.setup.menus[assign.Setting.Menu].ready() && !assign.Dead {
		c.session.Report(now, wire.Result{Attempt: assign.Attempt, Ending: wire.Dropped})
		return
	}
	w := &work{Builder: c.Builder, Attempt: c.limits.NewAttempt(now, assign, &c.setup.Setup, c.setup.readouts), menuText: c.setup.Menus[assign.Setting.Menu]}
	w.prober, w.probe = &c.prober, c.probeBeside(ctx, &w.Job)
	c.noteAge(assign.Age)
	wanted, abandon := context.WithCancel(c.life)
	building, cancel := context.WithCancel(wanted)
	w.Cancel, w.Abandon = cancel, abandon
	c.session.Open(now, w.Attempt)
	attempts.Go(func() {
		defer abandon()
		err := w.run(wanted, building, func(stage wire.Stage) {
			c.locked(func(now time.Duration) { c.session.Enter(now, w.Attempt, stage) })
		})
		if w.record(err); errors.Is(err, fetch.ErrDeposed) {
			c.out.Close()
		} else if errors.As(err, new(judge.CannotRunError)) { // the next connection sets the menus up again
			c.menus.Store(nil)
			if current := c.current.Load(); current != nil {
				current.out.Close()
			}
		}
	})
}

func (c *connection) keepTime(ctx context.Context) {
	ticker := time.NewTicker(TickEvery)
	defer ticker.Stop()
	for named := (*model.Orders)(nil); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
			c.locked(c.session.Tick)
			if orders := c.orders.Load(); orders != named { // control may not reach the dispatcher, or any readout that it calls
				named = orders
				c.out.Post(wire.JSON(wire.KindEpoch, orders.Epoch()))
			}
		}
	}
}
