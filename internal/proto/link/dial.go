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
	"net/netip"
	"time"

	"valmont.example/kestrel/internal/site"
)

// handshakeTimeout is how long a peer has to prove itself.
const handshakeTimeout = 10 * time.Second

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
	checkKernel(conn)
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
