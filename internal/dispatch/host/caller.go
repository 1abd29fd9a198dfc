package host

import (
	"context"
	"time"

	"valmont.example/kestrel/internal/proto/wire"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/transport/link"
	"valmont.example/kestrel/internal/util/pace"
)

// redialAfter is the time between two of a dispatcher's attempts to reach a readout. A watcher tries only when a call is due.
const redialAfter = 30 * time.Millisecond

// caller makes the calls to one readout, over a connection that it opens when it needs one.
type caller struct {
	*Server
	readout int
	due     *time.Timer

	to     site.Node
	conn   *link.Socket // nil while there is none
	in     *wire.Reader
	hangUp context.CancelFunc
	frame  []byte
	// unanswered means that the last exchange failed. The readout may have taken its orders all the same, and only been too slow.
	unanswered bool
}

// keepCalling makes a call to one readout whenever the timer fires, for as long as the node has any.
func (s *Server) keepCalling(ctx context.Context, readout int, due *time.Timer) {
	c := caller{Server: s, readout: readout, due: due}
	defer c.close()
	defer context.AfterFunc(ctx, func() { s.act(func(*Node, time.Time) { due.Reset(0) }) })()
	for <-due.C; c.call(ctx); <-due.C {
	}
}

// call makes one call, and sets the timer for the next. It reports false once the node has no more for this readout.
func (c *caller) call(ctx context.Context) (wanted bool) {
	var call wire.Call
	var to site.Node
	c.act(func(n *Node, now time.Time) {
		var next time.Duration
		if call, next, wanted = n.CallFor(now, c.readout); !wanted || ctx.Err() != nil {
			c.callDue[c.readout], wanted = nil, false
			return
		}
		c.due.Reset(next) // under the lock, so that no news is missed
		to = n.Address(c.readout)
	})
	if !wanted {
		return false
	}
	var status wire.Status
	var err error
	switch {
	case c.local != nil && c.readout == c.Node.Index && to.DataAddr() == c.Node.DataAddr():
		status = c.local(&call)
	case c.conn != nil && c.to == to:
		status, err = c.exchange(&call)
	default:
		if err = c.dial(ctx, to); err == nil {
			c.act(func(n *Node, _ time.Time) { n.Reconnected(c.readout) })
			c.due.Reset(0) // the call has grown old meanwhile
			return true
		}
		c.act(func(n *Node, _ time.Time) { n.Unanswered(c.readout, link.MachineAnswered(err)) })
	}
	if err != nil {
		if c.close(); call.Standing != wire.Watching {
			pace.Sleep(ctx, redialAfter)
			c.due.Reset(0)
		}
	} else if c.act(func(n *Node, now time.Time) { n.Hear(now, c.readout, &status) }).CallAgain {
		c.due.Reset(0)
	}
	return true
}

func (c *caller) dial(ctx context.Context, to site.Node) (err error) {
	c.close()
	if c.conn, c.hangUp, err = c.connect(ctx, to, wire.ForCalls); err == nil {
		c.to, c.in = to, wire.NewReader(c.conn)
	}
	return err
}

// connect opens a connection within AnswerWithin. Unless it fails, the caller must call hangUp.
func (s *Server) connect(ctx context.Context, to site.Node, purpose wire.Purpose) (conn *link.Socket, hangUp context.CancelFunc, err error) {
	ctx, hangUp = context.WithCancel(ctx)
	defer time.AfterFunc(AnswerWithin, hangUp).Stop()
	if conn, err = s.Dial(ctx, to, wire.Hello{Purpose: purpose}); err != nil {
		hangUp()
	}
	return conn, hangUp, err
}

func (c *caller) exchange(call *wire.Call) (status wire.Status, err error) {
	if c.unanswered { // large orders that were sent again and again would keep it from ever saying so
		call.Orders = nil
	}
	defer func() { c.unanswered = err != nil }()
	c.frame = call.Append(c.frame[:0])
	const timePerByte = time.Microsecond
	if err := c.conn.SetDeadline(time.Now().Add(AnswerWithin + time.Duration(len(c.frame))*timePerByte)); err != nil {
		return status, err
	}
	if _, err := c.conn.Write(c.frame); err != nil {
		return status, err
	}
	body, err := c.in.Expect(wire.KindStatus)
	if err != nil {
		return status, err
	}
	return wire.DecodeStatus(body)
}

func (c *caller) close() {
	if c.conn != nil {
		c.hangUp()
		c.conn = nil
	}
}
