package wire

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"

	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/transport/link"
)

// Handler serves a connection that has said hello. The connection is closed when it returns.
type Handler func(ctx context.Context, conn *link.Socket, in *Reader, hello Hello) error

// Serve passes each connection from a link.Listen to the handler of its purpose, until ctx ends. It then closes the listener.
// It refuses a connection that is meant for another node than self, or whose hello fails one of the checks.
func Serve(ctx context.Context, l net.Listener, self site.Node, log *slog.Logger, handlers map[Purpose]Handler, checks ...func(Hello) error) {
	context.AfterFunc(ctx, func() { _ = l.Close() })
	for conn, err := l.Accept(); err == nil; conn, err = l.Accept() {
		go func(conn *link.Socket) {
			defer func() { _ = conn.Close() }()
			defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
			if err := handle(ctx, conn, self, handlers, checks); errors.Is(err, ErrMalformed) {
				log.Warn("dropped a connection", "from", conn.RemoteAddr(), "error", err)
			}
		}(link.NewSocket(conn.(*net.TCPConn)))
	}
}

func handle(ctx context.Context, conn *link.Socket, self site.Node, handlers map[Purpose]Handler, checks []func(Hello) error) error {
	in := NewReader(conn)
	hello, err := ReadJSON[Hello](in, KindHello)
	switch {
	case err != nil:
		return err
	case hello.Version != Version:
		return fmt.Errorf("%w: %s speaks version %d, and this node %d", ErrMalformed, hello.From, hello.Version, Version)
	case handlers[hello.Purpose] == nil:
		return fmt.Errorf("%w: unknown purpose %q", ErrMalformed, hello.Purpose)
	}
	for _, check := range checks {
		if err := check(hello); err != nil {
			return err
		}
	}
	if err := Send(conn, JSON(KindGreeting, self), dialTimeout); err != nil {
		return err
	}
	if hello.To != self.Name() {
		return WrongPeerError{hello.To, self}
	}
	return handlers[hello.Purpose](ctx, conn, in, hello)
}
