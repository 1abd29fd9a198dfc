// Package link opens connections on which both ends have proved that they belong
// to the cluster. Data links do so by a challenge on a shared key and are plain
// TCP afterwards, so the hot path pays nothing; all else uses mutual TLS.
package link

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"valmont.example/kestrel/internal/site"
)

const (
	// handshakeTimeout is how long a peer has to prove itself.
	handshakeTimeout = 10 * time.Second
	// firstWindowBytes is what a new connection can receive at once. TCP sends no packet
	// larger than half of that, and its usual 64 KiB grow slowly on a link that is seldom used.
	firstWindowBytes = 1 << 20
)

var errNoKey = errors.New("link: no key; data links need a node's credentials")

// Dial opens a data link to addr from the node's own address.
func Dial(ctx context.Context, from site.Node, addr string, key []byte) (*net.TCPConn, error) {
	if len(key) == 0 {
		return nil, errNoKey
	}
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	conn, err := DialTCP(ctx, from, addr)
	if err != nil {
		return nil, err
	}
	if err := prove(ctx, conn, func() error { return call(conn, key, newHello()) }); err != nil {
		return nil, fmt.Errorf("link to %s: %w", addr, err)
	}
	return conn, nil
}

// DialTLS opens a TLS connection to addr from the node's own address.
func DialTLS(ctx context.Context, from site.Node, addr string, config *tls.Config) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	conn, err := DialTCP(ctx, from, addr)
	if err != nil {
		return nil, err
	}
	secured := tls.Client(conn, config)
	if err := prove(ctx, conn, secured.Handshake); err != nil {
		return nil, fmt.Errorf("TLS to %s: %w", addr, err)
	}
	return secured, nil
}

// DialTCP opens a bare connection, for callers that bring their own TLS. With the
// zero Node, as for a user, the kernel chooses the source address.
func DialTCP(ctx context.Context, from site.Node, addr string) (*net.TCPConn, error) {
	dialer := net.Dialer{Control: tune}
	if from.Host != "" {
		local, err := net.ResolveTCPAddr("tcp", net.JoinHostPort(from.Host, "0"))
		if err != nil {
			return nil, err
		}
		dialer.LocalAddr = local
	}
	conn, err := dialer.DialContext(ctx, "tcp", addr)
	if err != nil {
		return nil, err
	}
	return conn.(*net.TCPConn), nil
}

// prove runs a handshake, and closes conn if it fails or ctx ends first.
func prove(ctx context.Context, conn net.Conn, handshake func() error) error {
	stop := context.AfterFunc(ctx, func() { _ = conn.Close() })
	err := handshake()
	if !stop() {
		return ctx.Err()
	}
	if err != nil {
		_ = conn.Close()
	}
	return err
}

// tune sets a socket up before it connects or listens; accepted sockets inherit
// from the listener. Go itself turns Nagle's delay off. All the options
// are optimisations, so a kernel that refuses one is left at its default.
func tune(_, _ string, raw syscall.RawConn) error {
	return raw.Control(func(fd uintptr) {
		// Receivers schedule the traffic, so a pacing controller such as BBR only adds timers.
		_ = unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "cubic")
		// Binding a source address would otherwise reserve a port against all destinations.
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_IP, unix.IP_BIND_ADDRESS_NO_PORT, 1)
		// A high mark makes the kernel enlarge the buffer, which stays when the mark is lowered.
		// SO_RCVBUF would be cut to the machine's limit, and would stop the buffer from growing.
		_ = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_RCVLOWAT, firstWindowBytes)
		_ = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_RCVLOWAT, 1)
	})
}
