package readout

import (
	"context"
	"errors"
	"net"
	"time"

	"valmont.example/kestrel/internal/proto/wire"
	"valmont.example/kestrel/internal/readout/succession"
	"valmont.example/kestrel/internal/site"
)

const redialAfter = 30 * time.Millisecond

// call keeps one readout in step with this dispatcher, until the connection fails.
func (d *duty) call(ctx context.Context, peer int) error {
	ctx, hangUp := context.WithCancel(ctx)
	defer hangUp()
	var to site.Node
	d.act(func(n *succession.Node, _ time.Time) { to = n.Address(peer) })
	giveUp := time.AfterFunc(succession.AnswerWithin, hangUp)
	conn, err := wire.Dial(ctx, d.Node, to, d.Credentials.DataKey, wire.Hello{Purpose: wire.ForCalls})
	if giveUp.Stop(); err != nil {
		return err
	}
	in, next := wire.NewReader(conn), time.NewTimer(0)
	defer next.Stop()
	for {
		var call succession.Call
		var period time.Duration
		var due bool
		if d.act(func(n *succession.Node, now time.Time) {
			call, period, due = n.CallFor(now, peer)
			due = due && n.Address(peer) == to
		}); !due {
			return nil
		}
		next.Reset(period)
		if err := errors.Join(wire.Send(conn, wire.JSON(wire.KindCall, call), succession.AnswerWithin), conn.SetReadDeadline(time.Now().Add(succession.AnswerWithin))); err != nil {
			return err
		}
		status, err := wire.ReadJSON[succession.Status](in, wire.KindStatus)
		if err != nil {
			return err
		}
		d.act(func(n *succession.Node, now time.Time) { n.Hear(now, peer, status) })
		select {
		case <-ctx.Done():
			return nil
		case <-next.C:
		case <-d.callDue[peer]:
		}
	}
}

// answerCalls is the connection from a dispatcher.
func (d *duty) answerCalls(conn net.Conn, in *wire.Reader) error {
	for {
		call, err := wire.ReadJSON[succession.Call](in, wire.KindCall)
		if err != nil {
			return err
		}
		var status succession.Status
		d.act(func(n *succession.Node, now time.Time) { status = n.Answer(now, call) })
		if err := wire.Send(conn, wire.JSON(wire.KindStatus, status), callTimeout); err != nil {
			return err
		}
	}
}
