package link

import (
	"errors"
	"net"
	"runtime"
	"testing"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"valmont.example/kestrel/internal/site"
)

func TestBothEndsOfADataLinkRetransmitSoonFromTheirFirstPacket(t *testing.T) {
	skipOnAnOlderKernel(t)
	must(t, CheckRetransmission())
	listener, err := Listen("127.0.0.1:0", key)
	must(t, err)
	defer func() { _ = listener.Close() }()
	dialled, err := Dial(t.Context(), site.Node{}, listener.Addr().String(), key)
	must(t, err)
	defer func() { _ = dialled.Close() }()
	accepted, err := listener.Accept()
	must(t, err)
	defer func() { _ = accepted.Close() }()
	throttled, err := DialToThrottle(t.Context(), site.Node{}, listener.Addr().String(), key)
	must(t, err)
	defer func() { _ = throttled.Close() }()
	for end, conn := range map[string]*net.TCPConn{"dialled": dialled, "throttled": throttled, "accepted": accepted.(*net.TCPConn)} {
		// The timeout is the round trip, and on top of that its variation or the least time, whichever is more.
		info, _ := NewSocket(conn).tcpInfo()
		if margin := time.Duration(info.Rto-info.Rtt) * time.Microsecond; margin > max(2*LeastRetransmit, 5*time.Duration(info.Rttvar)*time.Microsecond) {
			t.Errorf("the %s end's timeout is %d µs, for a round trip of %d", end, info.Rto, info.Rtt)
		}
	}
}

// skipOnAnOlderKernel asks the kernel itself, so that a bug in CheckRetransmission cannot switch a test off.
func skipOnAnOlderKernel(t *testing.T) {
	fd, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	must(t, err)
	defer func() { _ = unix.Close(fd) }()
	if _, err := unix.GetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_RTO_MIN_US); err != nil {
		t.Skip("a kernel before 6.15:", err)
	}
}

// A filter makes this thread's kernel answer as one before 6.15 does.
func TestAnOlderKernelIsNamedAndItsLinksStillWork(t *testing.T) {
	runtime.LockOSThread() // never unlocked, so the thread ends with the test
	const (
		load, equals, answer = unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, unix.BPF_RET | unix.BPF_K
		callAt, optionAt     = 0, 32 // in the kernel's seccomp_data
	)
	filter := []unix.SockFilter{
		{Code: load, K: callAt},
		{Code: equals, K: unix.SYS_SETSOCKOPT, Jf: 3},
		{Code: load, K: optionAt},
		{Code: equals, K: unix.TCP_RTO_MIN_US, Jf: 1},
		{Code: answer, K: unix.SECCOMP_RET_ERRNO | uint32(unix.ENOPROTOOPT)},
		{Code: answer, K: unix.SECCOMP_RET_ALLOW},
	}
	must(t, unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0))
	program := &unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
	if _, _, errno := unix.Syscall(unix.SYS_PRCTL, unix.PR_SET_SECCOMP, unix.SECCOMP_MODE_FILTER, uintptr(unsafe.Pointer(program))); errno != 0 {
		t.Skip("the kernel has no filters of system calls:", errno)
	}
	if err := CheckRetransmission(); !errors.Is(err, ErrSlowRetransmission) {
		t.Errorf("got %v", err)
	}
	listener, err := Listen("127.0.0.1:0", key)
	must(t, err)
	conn, err := Dial(t.Context(), caller, greet(t, listener), key)
	must(t, err)
	expectGreeting(t, conn, nil)
}
