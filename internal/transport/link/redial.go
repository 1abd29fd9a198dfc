package link

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"valmont.example/kestrel/internal/site"
)

// TCP doubles its wait after each packet that gets no answer. It sends data again after about 0.2, 0.6, 1.4, 3.0 and
// 6.2 s, so a cut of 3.5 s keeps a connection silent for over 6 s. Before Linux 6.5, the first packet of a new
// connection backs off in the same way. These constants bound both waits, on any kernel.
const (
	// unacknowledgedLimit is how long sent bytes may go unacknowledged before the connection fails. The peer's kernel
	// acknowledges bytes even while its process is slow or paused, so a slow peer keeps its connections.
	unacknowledgedLimit = 1500 * time.Millisecond
	// connectEvery is the time between the starts of two attempts to connect.
	connectEvery = 400 * time.Millisecond
	// connectLimit is how long one attempt lasts. Attempts overlap, so a link with a long round trip still connects.
	connectLimit = 3 * time.Second
)

// DialTLSWithoutBackoff is DialTLS for a caller that must be heard soon after a cut in the network has ended. The
// connection fails once the network has lost its packets for 1.5 s, and the caller is expected to dial again.
func DialTLSWithoutBackoff(ctx context.Context, from site.Node, addr string, config *tls.Config) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	conn, err := firstToConnect(ctx, func(ctx context.Context) (*net.TCPConn, error) {
		return dialTCP(ctx, from, addr, net.Dialer{Control: tuneWithoutBackoff, Timeout: connectLimit})
	})
	if err != nil {
		return nil, err
	}
	return secure(ctx, conn, addr, config)
}

func tuneWithoutBackoff(network, address string, raw syscall.RawConn) error {
	return errors.Join(tune(network, address, raw), raw.Control(func(fd uintptr) {
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(unacknowledgedLimit.Milliseconds()))
	}))
}

// firstToConnect starts a new attempt every connectEvery. It returns the outcome of the first that does not time out.
func firstToConnect(ctx context.Context, attempt func(context.Context) (*net.TCPConn, error)) (*net.TCPConn, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type outcome struct {
		conn *net.TCPConn
		err  error
	}
	ended := make(chan outcome)
	for {
		go func() {
			conn, err := attempt(ctx)
			if os.IsTimeout(err) {
				return
			}
			select {
			case ended <- outcome{conn, err}:
			case <-ctx.Done():
				if err == nil {
					_ = conn.Close()
				}
			}
		}()
		select {
		case first := <-ended:
			return first.conn, first.err
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-time.After(connectEvery):
		}
	}
}
