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

// serveBuilder is the connection from a builder that wants slices. Unless this readout dispatches, it is sent on.
func (d *duty) serveBuilder(ctx context.Context, conn net.Conn, in *wire.Reader, hello wire.Hello) error {
	ctx, stop := context.WithCancel(ctx)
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
		out = wire.NewOutbox(ctx, conn)
		d.outboxes[builder] = out
	})
	if builder == nil {
		return wire.Send(conn, wire.JSON(wire.KindRedirect, instead), callTimeout)
	}
	defer d.act(func(n *succession.Node, now time.Time) {
		n.Leave(now, builder)
		delete(d.outboxes, builder)
	})
	for {
		kind, body, err := in.Next()
		if err == nil {
			err = d.hearBuilder(builder, out, kind, body)
		}
		if err != nil {
			return err
		}
	}
}

func (d *duty) hearBuilder(builder *dispatch.Builder, out *wire.Outbox, kind wire.Kind, body []byte) error {
	switch kind {
	case wire.KindPing:
		out.Post(wire.JSON(wire.KindPing, 0))
		return nil
	case wire.KindReport:
		report, err := wire.DecodeReport(body)
		if err == nil {
			d.act(func(n *succession.Node, now time.Time) { n.Report(now, builder, report) })
		}
		return err
	case wire.KindObstacles:
		var obstacles wire.Obstacles
		err := json.Unmarshal(body, &obstacles)
		if err == nil {
			d.act(func(n *succession.Node, _ time.Time) { n.Hinder(builder, obstacles) })
		}
		return err
	}
	return fmt.Errorf("%w: kind %d from a builder", wire.ErrMalformed, kind)
}

// post sends a message to its builder. The caller holds the lock.
func (d *duty) post(m *succession.Message) {
	switch out := d.outboxes[m.To]; {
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
