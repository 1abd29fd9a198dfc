// Package link opens connections on which both ends have proved that they belong
// to the cluster. Data links do so by a challenge on a shared key and are plain
// TCP afterwards, so the hot path pays nothing; all else uses mutual TLS.
//
// Invariant: Dial, DialTLS and the listeners of Listen and ListenTLS yield a connection only after the peer has proved
// itself. Only ListenTCP gives bare connections.
package link

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"syscall"
	"time"

	"valmont.example/kestrel/internal/site"
)

// handshakeTimeout is how long a peer has to prove itself.
const handshakeTimeout = 10 * time.Second

var errNoKey = errors.New("link: no key; data links need a node's credentials")

// Dial opens a data link to addr from the node's own address.
func Dial(ctx context.Context, from site.Node, addr string, key []byte) (*net.TCPConn, error) {
	return dial(ctx, from, addr, key, tune)
}

// tuner sets a socket up before it connects or listens.
type tuner = func(network, address string, raw syscall.RawConn) error

func dial(ctx context.Context, from site.Node, addr string, key []byte, setUp tuner) (*net.TCPConn, error) {
	if len(key) == 0 {
		return nil, errNoKey
	}
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	conn, err := dialTCP(ctx, from, addr, net.Dialer{Control: forData(setUp)})
	if err != nil {
		return nil, err
	}
	checkKernel(conn)
	if err := Introduce(ctx, conn, func() error { return call(conn, key, newHello()) }); err != nil {
		return nil, fmt.Errorf("link to %s: %w", addr, err)
	}
	return conn, nil
}

// Introduce runs one of the exchanges with which a caller opens a data link. It closes conn if the exchange fails, or if
// ctx ends first.
func Introduce(ctx context.Context, conn net.Conn, exchange func() error) error {
	if err := prove(ctx, conn, exchange); err != nil {
		return handshakeError{err}
	}
	return nil
}

// handshakeError is the failure of a link whose TCP connection had been made.
type handshakeError struct{ error }

func (e handshakeError) Unwrap() error { return e.error }

// MachineAnswered reports whether an error of Dial shows that the other machine can be reached, though its process is dead or stopped.
func MachineAnswered(err error) bool {
	_, connected := errors.AsType[handshakeError](err)
	return connected || errors.Is(err, syscall.ECONNREFUSED)
}

// DialTLS opens a TLS connection to addr from the node's own address.
func DialTLS(ctx context.Context, from site.Node, addr string, config *tls.Config) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	conn, err := dialTCP(ctx, from, addr, net.Dialer{Control: tune})
	if err != nil {
		return nil, err
	}
	return secure(ctx, conn, addr, config)
}

// secure runs the caller's side of a TLS handshake.
func secure(ctx context.Context, conn net.Conn, addr string, config *tls.Config) (net.Conn, error) {
	secured := tls.Client(conn, config)
	if err := prove(ctx, conn, secured.Handshake); err != nil {
		return nil, fmt.Errorf("TLS to %s: %w", addr, err)
	}
	return secured, nil
}

// dialTCP opens a bare connection. With the zero Node, as for a user, the kernel chooses the source address.
func dialTCP(ctx context.Context, from site.Node, addr string, dialer net.Dialer) (*net.TCPConn, error) {
	if from.Host != "" {
		local, err := Resolve(ctx, from.Host)
		if err != nil {
			return nil, err
		}
		dialer.LocalAddr = net.TCPAddrFromAddrPort(netip.AddrPortFrom(local, 0))
	}
	addr, err := resolveAddr(ctx, addr)
	if err != nil {
		return nil, err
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
