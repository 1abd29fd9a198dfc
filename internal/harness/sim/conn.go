package sim

import (
	"context"
	"io"
	"net"
	"os"
	"slices"
	"time"

	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/storeclient"
)

// conn is a net.Conn on a simulated socket. A read blocks its thread, and a write never does.
type conn struct {
	net.Conn // nil: nothing asks for the addresses
	socket   *socket
	far      *conn
	unread   []byte
	reader   *thread // that waits
	deadline time.Time
}

func (p *process) dial(to *machine) *conn {
	near, far := &conn{}, &conn{}
	near.far, far.far = far, near
	near.attach(p.connect(to, func(s *socket) {
		far.attach(s)
		s.owner.listener.arrive(far)
	}))
	return near
}

func (p *process) storeClient() *storeclient.Client {
	dial := func(_ context.Context, store site.Node) (net.Conn, error) {
		if p.dead {
			return nil, net.ErrClosed
		}
		return p.dial(p.stores[store.Index]), nil
	}
	return storeclient.New(storeclient.Config{Dial: dial, Stores: nodesOf(p.stores), Clock: p})
}

func (c *conn) attach(s *socket) { c.socket, s.onClosed = s, c.wake }

func (c *conn) wake() {
	if t := c.reader; t != nil && t != c.socket.owner.current {
		t.wake()
	}
}

func (c *conn) Read(b []byte) (int, error) {
	p := c.socket.owner
	late := func() bool { return !c.deadline.IsZero() && !p.wallClock().Before(c.deadline) }
	ready := func() bool { return len(c.unread) > 0 || c.socket.closed || late() }
	if !ready() && !c.deadline.IsZero() {
		p.after(c.deadline.Sub(p.wallClock()), c.wake)
	}
	c.reader = p.current
	alive := p.until(ready)
	switch c.reader = nil; {
	case !alive:
		return 0, net.ErrClosed
	case late():
		return 0, os.ErrDeadlineExceeded
	case len(c.unread) == 0:
		return 0, io.EOF
	}
	n := copy(b, c.unread)
	c.unread = c.unread[n:]
	return n, nil
}

// Write now and then delivers its bytes in two parts, of which the second may never come.
func (c *conn) Write(b []byte) (int, error) {
	p := c.socket.owner
	if p.dead || c.socket.closed {
		return 0, net.ErrClosed
	}
	rest := slices.Clone(b)
	if len(b) > 1 && p.oneIn(8) {
		cut := 1 + p.random.IntN(len(b)-1)
		c.send(rest[:cut])
		rest = rest[cut:]
	}
	c.send(rest)
	return len(b), nil
}

func (c *conn) send(part []byte) {
	c.socket.send(func() {
		c.far.unread = append(c.far.unread, part...)
		c.far.wake()
	})
}

func (c *conn) Close() error {
	if s := c.socket; !s.owner.dead && !s.closed {
		s.hangUp()
		if c.unread = nil; c.reader != nil {
			s.owner.soon(c.wake)
		}
	}
	return nil
}

func (c *conn) SetDeadline(t time.Time) error     { return c.SetReadDeadline(t) }
func (c *conn) SetReadDeadline(t time.Time) error { c.deadline = t; return nil }
func (c *conn) SetWriteDeadline(time.Time) error  { return nil }

// listener is a net.Listener for dial.
type listener struct {
	net.Listener // nil: it is never closed while its process lives
	process      *process
	waiting      []*conn
	acceptor     *thread
}

func (l *listener) arrive(c *conn) {
	if l.waiting = append(l.waiting, c); l.acceptor != nil {
		l.acceptor.wake()
	}
}

func (l *listener) Accept() (net.Conn, error) {
	if l.acceptor = l.process.current; !l.process.until(func() bool { return len(l.waiting) > 0 }) {
		return nil, net.ErrClosed
	}
	c := l.waiting[0]
	l.waiting = l.waiting[1:]
	return c, nil
}
