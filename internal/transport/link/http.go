package link

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"time"
)

// ServeHTTP answers requests on a listener until ctx ends, and then closes all its connections.
// The caller sets the server's handler and its limits on reading and writing.
func ServeHTTP(ctx context.Context, server *http.Server, listener net.Listener, log *slog.Logger) error {
	server.IdleTimeout, server.MaxHeaderBytes = 2*time.Minute, 16<<10
	server.ErrorLog = slog.NewLogLogger(log.Handler(), slog.LevelDebug)
	users := newGuests()
	server.ConnState = func(conn net.Conn, state http.ConnState) {
		if bare, ok := conn.(*net.TCPConn); ok && state == http.StateNew { // ListenTLS counts its own
			users.add(bare)
		}
	}
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}
