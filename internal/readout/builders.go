package readout

import (
	"context"
	"encoding/json"
	"fmt"
	"net"
	"time"

	"valmont.example/kestrel/internal/proto/wire"
	"valmont.example/kestrel/internal/readout/dispatch"
	"valmont.example/kestrel/internal/readout/succession"
	"valmont.example/kestrel/internal/site"
)

// heardQueue is how many of the builders' words may wait for the node, and the most that it takes at once.
const heardQueue = 1024

// hear passes the builders' words to the node until ctx ends, as many at a time as are waiting.
// Were each connection to take the lock itself, thousands of them would spend their time handing it over.
func (d *duty) hear(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case word := <-d.heard:
			d.act(func(n *succession.Node, now time.Time) {
				word(n, now)
				for range len(d.heard) {
					(<-d.heard)(n, now)
				}
			})
		}
	}
}

func (d *duty) tell(ctx context.Context, word func(*succession.Node, time.Time)) {
	select {
	case d.heard <- word:
	case <-ctx.Done():
	}
}

// serveBuilder is the connection from a builder that wants slices. Unless this readout dispatches, it is sent on.
func (d *duty) serveBuilder(ctx context.Context, conn net.Conn, in *wire.Reader, hello wire.Hello) error {
	connected, stop := context.WithCancel(ctx)
	defer stop()
	var (
		builder *dispatch.Builder
		out     *wire.Outbox
		instead site.Node
	)
	d.act(func(n *succession.Node, now time.Time) {
		if builder = n.Join(now, hello.From, hello.SliceBytes); builder == nil {
			instead = n.Address(n.Dispatcher(now))
			return
		}
		out = wire.NewOutbox(connected, conn)
		d.outboxes[builder] = out
	})
	if builder == nil {
		return wire.Send(conn, wire.JSON(wire.KindRedirect, instead), callTimeout)
	}
	defer d.tell(ctx, func(n *succession.Node, now time.Time) {
		n.Leave(now, builder)
		delete(d.outboxes, builder)
	})
	for {
		kind, body, err := in.Next()
		if err == nil {
			err = d.hearBuilder(ctx, builder, out, kind, body)
		}
		if err != nil {
			return err
		}
	}
}

func (d *duty) hearBuilder(ctx context.Context, builder *dispatch.Builder, out *wire.Outbox, kind wire.Kind, body []byte) error {
	switch kind {
	case wire.KindPing:
		out.Post(wire.JSON(wire.KindPing, 0))
		return nil
	case wire.KindReport:
		report, err := wire.DecodeReport(body)
		if err == nil {
			d.tell(ctx, func(n *succession.Node, now time.Time) { n.Report(now, builder, report) })
		}
		return err
	case wire.KindObstacles:
		var obstacles wire.Obstacles
		err := json.Unmarshal(body, &obstacles)
		if err == nil {
			d.tell(ctx, func(n *succession.Node, _ time.Time) { n.Hinder(builder, obstacles) })
		}
		return err
	}
	return fmt.Errorf("%w: kind %d from a builder", wire.ErrMalformed, kind)
}

// post sends a message to its builder. The caller holds the lock.
func (d *duty) post(m *succession.Message) {
	switch out := d.outboxes[m.To]; {
	case out == nil: // it has left since
	case m.Close:
		out.Close()
	case m.Setup != nil:
		if m.Setup != d.setup {
			d.setup, d.setupFrame = m.Setup, wire.JSON(wire.KindSetup, m.Setup)
		}
		out.Post(d.setupFrame)
	case m.Cancel:
		out.Post(wire.JSON(wire.KindCancel, m.Attempt))
	default:
		out.Post(m.Append(nil))
	}
}
