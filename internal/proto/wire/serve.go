package wire

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"

	"valmont.example/kestrel/internal/transport/link"
)

// Handler serves a connection that has said hello. The connection is closed when it returns.
type Handler func(ctx context.Context, conn *link.Socket, in *Reader, hello Hello) error

// Serve passes each connection from a link.Listen to the handler of its purpose, until ctx ends. It then closes the listener.
func Serve(ctx context.Context, l net.Listener, log *slog.Logger, handlers map[Purpose]Handler) {
	context.AfterFunc(ctx, func() { _ = l.Close() })
	for conn, err := l.Accept(); err == nil; conn, err = l.Accept() {
		go func(conn *link.Socket) {
			defer func() { _ = conn.Close() }()
			defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
			if err := handle(ctx, conn, handlers); errors.Is(err, ErrMalformed) {
				log.Warn("dropped a connection", "from", conn.RemoteAddr(), "error", err)
			}
		}(link.NewSocket(conn.(*net.TCPConn)))
	}
}

func handle(ctx context.Context, conn *link.Socket, handlers map[Purpose]Handler) error {
	in := NewReader(conn)
	switch hello, err := ReadJSON[Hello](in, KindHello); {
	case err != nil:
		return err
	case hello.Version != Version:
		return fmt.Errorf("%w: %s speaks version %d, and this node %d", ErrMalformed, hello.From, hello.Version, Version)
	case handlers[hello.Purpose] == nil:
		return fmt.Errorf("%w: unknown purpose %q", ErrMalformed, hello.Purpose)
	default:
		return handlers[hello.Purpose](ctx, conn, in, hello)
	}
}
