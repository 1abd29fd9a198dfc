package link

import (
	"errors"
	"log/slog"
	"net"
	"os"
	"sync"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// firstWindowBytes is what a new connection can receive at once. TCP sends no packet
// larger than half of that, and its usual 64 KiB grow slowly on a link that is seldom used.
const firstWindowBytes = 1 << 20

// tune sets a socket up before it connects or listens; accepted sockets inherit
// from the listener. Go itself turns Nagle's delay off. A kernel that refuses an
// option is left at its default, and checkKernel says what that costs.
func tune(network, address string, raw syscall.RawConn) error {
	return errors.Join(tuneWithUsualWindow(network, address, raw), raw.Control(func(fd uintptr) { enlargeReceiveBuffer(fd, firstWindowBytes) }))
}

// enlargeReceiveBuffer sets a high low-water mark, which makes the kernel enlarge the buffer. The buffer stays when the
// mark is lowered. SO_RCVBUF would be cut to the machine's limit, and would stop the buffer from growing.
func enlargeReceiveBuffer(fd uintptr, bytes int) {
	_ = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_RCVLOWAT, bytes)
	_ = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_RCVLOWAT, 1)
}

// tuneWithUsualWindow is tune for a connection that starts with TCP's usual receive window.
func tuneWithUsualWindow(_, _ string, raw syscall.RawConn) error {
	return raw.Control(func(fd uintptr) {
		useUnpacedController(fd)
		// Binding a source address would otherwise reserve a port against all destinations.
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_IP, unix.IP_BIND_ADDRESS_NO_PORT, 1)
	})
}

func useUnpacedController(fd uintptr) {
	// Receivers schedule the traffic, so a pacing controller such as BBR only adds timers.
	// Cubic may need privileges. Reno never does, and is as good below the granted window.
	if unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "cubic") != nil {
		_ = unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "reno")
	}
}

// LeastRetransmit is the least retransmission timeout of a data link, where TCP's own is 200 ms. Only a timeout reveals the
// loss of a message's last packet, and a slice waits for hundreds of messages. The value is just over the 40 ms for which a
// peer may delay an acknowledgement. A shorter one sends many packets twice (journal/a-lost-packet.md).
const LeastRetransmit = 50 * time.Millisecond

// forData adds a data link's least timeout to a tuner. It must be set before the handshake, whose round trip sets the first
// timeout. If it is lowered later, the timeout takes a dozen round trips to follow.
func forData(setUp tuner) tuner {
	return func(network, address string, raw syscall.RawConn) error {
		return errors.Join(setUp(network, address, raw), raw.Control(func(fd uintptr) { _ = shortenTimeout(int(fd)) }))
	}
}

func shortenTimeout(fd int) error {
	return unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_RTO_MIN_US, int(LeastRetransmit.Microseconds()))
}

// ErrSlowRetransmission says what an older kernel costs.
var ErrSlowRetransmission = errors.New("this machine's kernel cannot shorten TCP's retransmission timeout, as Linux 6.15 can, so a lost packet can hold up a slice for 200 ms instead of 50")

// CheckRetransmission returns ErrSlowRetransmission if data links on this machine cannot have LeastRetransmit.
func CheckRetransmission() error {
	fd, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return os.NewSyscallError("socket", err)
	}
	defer func() { _ = unix.Close(fd) }()
	if shortenTimeout(fd) != nil {
		return ErrSlowRetransmission
	}
	return nil
}

// kernelSupport is what a new connection shows of the kernel. Distributions
// backport too much for the version to tell.
type kernelSupport struct {
	congestion  string
	infoBytes   uint32 // of TCP_INFO
	firstWindow uint32
}

func probeKernel(conn *net.TCPConn) (k kernelSupport) {
	s := NewSocket(conn)
	info, bytes := s.tcpInfo()
	k.infoBytes, k.firstWindow = bytes, info.Rcv_ssthresh
	_ = s.raw.Control(func(fd uintptr) {
		k.congestion, _ = unix.GetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION)
	})
	return k
}

// lacks lists the kernel features that the data links must do without.
func (k kernelSupport) lacks() (list []string) {
	if k.congestion != "cubic" && k.congestion != "reno" {
		list = append(list, "the kernel allows neither cubic nor reno, so "+k.congestion+" may delay granted data")
	}
	if uintptr(k.infoBytes) <= unsafe.Offsetof(unix.TCPInfo{}.Rcv_ooopack) {
		list = append(list, "the kernel does not count packets out of order, as Linux 5.4 does, so builders cannot see loss at their switch port")
	}
	if k.firstWindow <= 64<<10 {
		list = append(list, "the kernel starts connections with a window of 64 KiB, unlike Linux 6.10, so their first slices take more round trips")
	}
	return list
}

var kernelChecked sync.Once

// checkKernel logs, at a process's first data link, what the kernel lacks.
func checkKernel(conn *net.TCPConn) {
	kernelChecked.Do(func() {
		for _, lack := range probeKernel(conn).lacks() {
			slog.Warn(lack)
		}
		if err := CheckRetransmission(); err != nil {
			slog.Warn(err.Error())
		}
	})
}
