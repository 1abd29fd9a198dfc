package link

import (
	"errors"
	"net"
	"os"
	"testing"
	"time"

	"valmont.example/kestrel/internal/transport/credentials"
)

func hungUpWithin(t *testing.T, conn net.Conn, patience time.Duration) bool {
	must(t, conn.SetReadDeadline(time.Now().Add(patience)))
	_, err := conn.Read(make([]byte, 1))
	return !errors.Is(err, os.ErrDeadlineExceeded)
}

func TestStrangersAndUsersHoldOnlyTheirShareOfDescriptors(t *testing.T) {
	dir := t.TempDir()
	must(t, credentials.Create(dir))
	node, err := credentials.Load(dir, credentials.Node)
	must(t, err)
	user, err := credentials.Load(dir, credentials.Operator)
	must(t, err)
	Spare(8) // for one handshake and two users
	l, err := ListenTLS("127.0.0.1:0", node.ServerTLS())
	Spare(0)
	must(t, err)
	defer func() { _ = l.Close() }()

	stranger, err := net.Dial("tcp", l.Addr().String())
	must(t, err)
	defer func() { _ = stranger.Close() }()
	var conns []net.Conn
	for _, creds := range []*credentials.Set{node, user, user, user} {
		conn, err := DialTLS(t.Context(), caller, l.Addr().String(), creds.ClientTLS())
		must(t, err)
		served, err := l.Accept()
		must(t, err)
		defer func() { _ = errors.Join(conn.Close(), served.Close()) }()
		conns = append(conns, conn)
	}
	if !hungUpWithin(t, stranger, handshakeTimeout/2) || !hungUpWithin(t, conns[1], time.Minute) {
		t.Error("the stranger or the oldest user is still connected")
	}
	if hungUpWithin(t, conns[0], 50*time.Millisecond) || hungUpWithin(t, conns[3], 50*time.Millisecond) {
		t.Error("the node or the newest user was dropped")
	}
}
