package link

import (
	"context"
	"net"
	"runtime"
	"testing"

	"golang.org/x/sys/unix"
)

func TestAnUnprivilegedNodeGetsAControllerThatDoesNotPace(t *testing.T) {
	l, err := Listen("127.0.0.1:0", key)
	must(t, err)
	addr := greet(t, l)
	runtime.LockOSThread() // never unlocked, so the thread ends with the test
	must(t, unix.Capset(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, &new([2]unix.CapUserData)[0]))
	conn, err := dialTCP(t.Context(), caller, addr, net.Dialer{Control: tune})
	must(t, err)
	defer func() { _ = conn.Close() }()
	if k := probeKernel(conn); k.congestion != "cubic" && k.congestion != "reno" || k.infoBytes == 0 || k.firstWindow == 0 {
		t.Errorf("got %+v", k)
	} else {
		t.Logf("%+v lacks %q", k, k.lacks())
	}
}

func TestWhatAKernelLacksIsNamed(t *testing.T) {
	for k, want := range map[kernelSupport]int{
		{"cubic", 248, 1 << 19}: 0, // Linux 6.10
		{"reno", 232, 64088}:    1, // 5.4
		{"cubic", 224, 64088}:   2, // 4.19
		{"bbr", 248, 1 << 19}:   1,
	} {
		if got := k.lacks(); len(got) != want {
			t.Errorf("%+v lacks %q", k, got)
		}
	}
}

func TestSilentCallersGiveWayToOneThatSpeaks(t *testing.T) {
	l, err := Listen("127.0.0.1:0", key)
	must(t, err)
	addr := greet(t, l)
	ctx, cancel := context.WithTimeout(t.Context(), handshakeTimeout) // ends before any of theirs
	defer cancel()
	for range maxPending + 100 {
		silent, err := net.Dial("tcp", addr)
		must(t, err)
		defer func() { _ = silent.Close() }()
	}
	conn, err := Dial(ctx, caller, addr, key)
	must(t, err)
	expectGreeting(t, conn, nil)
}
