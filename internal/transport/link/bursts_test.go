package link

import (
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"valmont.example/kestrel/internal/site"
)

func TestALinkForBurstsRetransmitsSoonFromItsFirstPacket(t *testing.T) {
	key := make([]byte, 32)
	listener, err := Listen("127.0.0.1:0", key)
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = listener.Close() }()
	conn, err := DialForBursts(t.Context(), site.Node{}, listener.Addr().String(), key)
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = conn.Close() }()
	s := NewSocket(conn)
	_ = s.raw.Control(func(fd uintptr) { _, err = unix.GetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_RTO_MIN_US) })
	if err != nil {
		t.Skip("a kernel before 6.15:", err)
	}
	// The timeout is the round trip, and on top of that its variation or the least time, whichever is more.
	info, _ := s.tcpInfo()
	if margin := time.Duration(info.Rto-info.Rtt) * time.Microsecond; margin > max(2*leastRetransmit, 5*time.Duration(info.Rttvar)*time.Microsecond) {
		t.Errorf("the timeout is %d µs, for a round trip of %d", info.Rto, info.Rtt)
	}
}
