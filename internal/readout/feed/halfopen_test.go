package feed

import (
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestAFeederWhoseMachineHasVanishedDoesNotCount(t *testing.T) {
	t.Parallel()
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	l, err := net.Listen("tcp", "127.0.0.1:0")
	must(err)
	defer func() { _ = l.Close() }()
	connect := func() (*Server, *net.TCPConn) {
		feeder, err := net.Dial("tcp", l.Addr().String())
		must(err)
		conn, err := l.Accept()
		must(err)
		t.Cleanup(func() { _, _ = feeder.Close(), conn.Close() })
		s := NewServer(Config{Boards: 1})
		t.Cleanup(s.noteRemote(conn))
		return s, feeder.(*net.TCPConn)
	}
	idle, _ := connect()
	halfOpen, feeder := connect()
	raw, err := feeder.SyscallConn()
	must(err)
	must(raw.Control(func(fd uintptr) {
		dropAll := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
		must(unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &dropAll))
	}))
	time.Sleep(vanishedAfter + time.Second/2)
	if !idle.FedOverTCP() || halfOpen.FedOverTCP() {
		t.Errorf("an idle feeder counts: %v; one that has vanished does: %v", idle.FedOverTCP(), halfOpen.FedOverTCP())
	}
}
