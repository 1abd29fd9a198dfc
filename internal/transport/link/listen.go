package link

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"log/slog"
	"net"
	"sync/atomic"
	"syscall"
	"time"

	"valmont.example/kestrel/internal/transport/credentials"
)

const (
	// maxPending bounds the handshakes in progress, and is twice the size of the largest farm. A further caller
	// replaces the oldest handshake, once that has run for handshakeGrace.
	maxPending     = 4096
	handshakeGrace = 500 * time.Millisecond
	// bindPatience covers a predecessor that has been killed but is still exiting.
	bindPatience = 3 * time.Second
	retryPause   = 20 * time.Millisecond
)

// Listen takes data links on addr. Accept yields a *net.TCPConn whose peer has
// proved that it holds key, and fails only once the listener is closed.
func Listen(addr string, key []byte) (net.Listener, error) {
	return ListenUnless(addr, key, func() bool { return false })
}

// ListenUnless is like Listen, but hangs up before the handshake while shut returns true. The caller's dial then fails.
func ListenUnless(addr string, key []byte, shut func() bool) (net.Listener, error) {
	if len(key) == 0 {
		return nil, errNoKey
	}
	return listen(addr, forData(tune), func(conn net.Conn) (net.Conn, error) {
		if shut() {
			return nil, context.Canceled
		}
		return conn, answer(conn, key, newHello())
	})
}

// ListenTLS takes TLS connections on addr. Accept yields a *tls.Conn whose
// handshake is complete, and fails only once the listener is closed.
func ListenTLS(addr string, config *tls.Config) (net.Listener, error) {
	users := newGuests()
	return listen(addr, tune, func(conn net.Conn) (net.Conn, error) {
		secured := tls.Server(conn, config)
		err := secured.Handshake()
		if err == nil && credentials.Peer(new(secured.ConnectionState())).Role != credentials.Node {
			users.add(conn.(*net.TCPConn))
		}
		return secured, err
	})
}

// ListenTCP takes bare connections on addr. A restarted node can call it at once:
// lingering connections do not hold the address.
func ListenTCP(addr string) (net.Listener, error) { return listenTCP(addr, tune) }

func listenTCP(addr string, setUp tuner) (net.Listener, error) {
	addr, err := resolveAddr(context.Background(), addr)
	if err != nil {
		return nil, err
	}
	config := net.ListenConfig{Control: setUp}
	config.SetMultipathTCP(false)
	for deadline := time.Now().Add(bindPatience); ; time.Sleep(retryPause) {
		l, err := config.Listen(context.Background(), "tcp", addr)
		if !errors.Is(err, syscall.EADDRINUSE) || time.Now().After(deadline) {
			return l, err
		}
	}
}

// gate is a listener that runs handshakes side by side, so that a silent peer
// delays nobody else.
type gate struct {
	net.Listener
	handshake func(net.Conn) (net.Conn, error)
	admitted  chan net.Conn
	closed    <-chan struct{}
	cancel    context.CancelFunc
	loggedAt  atomic.Int64 // Unix second of the last warning
}

func listen(addr string, setUp tuner, handshake func(net.Conn) (net.Conn, error)) (net.Listener, error) {
	inner, err := listenTCP(addr, setUp)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(context.Background())
	g := &gate{Listener: inner, handshake: handshake, admitted: make(chan net.Conn), closed: ctx.Done(), cancel: cancel}
	go g.run(ctx, share(8, maxPending))
	return g, nil
}

func (g *gate) run(ctx context.Context, mostPending int) {
	var recent []*pending // the last mostPending callers, oldest first
	for {
		conn, err := g.Listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil { // out of descriptors, most likely
			g.warn("cannot accept a connection", "err", err)
			time.Sleep(retryPause)
			continue
		}
		if len(recent) == mostPending {
			recent[0].end()
			recent = recent[1:]
		}
		limited, cancel := context.WithTimeout(ctx, handshakeTimeout)
		recent = append(recent, &pending{time.Now(), limited, cancel})
		go g.admit(limited, cancel, conn)
	}
}

// pending is a handshake, which is over when ctx ends.
type pending struct {
	began  time.Time
	ctx    context.Context
	cancel context.CancelFunc
}

// end stops the handshake if it is still going when its grace is over.
func (p *pending) end() {
	select {
	case <-p.ctx.Done():
	case <-time.After(time.Until(p.began.Add(handshakeGrace))):
	}
	p.cancel()
}

func (g *gate) admit(ctx context.Context, done context.CancelFunc, raw net.Conn) {
	defer done()
	var conn net.Conn
	err := prove(ctx, raw, func() (err error) {
		conn, err = g.handshake(raw)
		return err
	})
	if err != nil {
		// Callers hang up as a matter of course, when another peer answers first.
		hungUp := errors.Is(err, io.EOF) || errors.Is(err, syscall.ECONNRESET) || errors.Is(err, syscall.EPIPE)
		if !errors.Is(err, context.Canceled) && !hungUp {
			g.warn("refused a connection", "peer", raw.RemoteAddr(), "err", err)
		}
		return
	}
	select {
	case g.admitted <- conn:
	case <-g.closed:
		_ = raw.Close()
	}
}

// warn logs at most once a second, so that strangers cannot fill the disk.
func (g *gate) warn(message string, args ...any) {
	if now := time.Now().Unix(); g.loggedAt.Swap(now) != now {
		slog.Warn(message, append(args, "listener", g.Addr())...)
	}
}

// Accept returns the next peer that has proved itself.
func (g *gate) Accept() (net.Conn, error) {
	select {
	case conn := <-g.admitted:
		return conn, nil
	case <-g.closed:
		return nil, net.ErrClosed
	}
}

// Close stops listening and drops the handshakes in progress.
func (g *gate) Close() error {
	g.cancel()
	return g.Listener.Close()
}
