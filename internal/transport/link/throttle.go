package link

// A *throttled* link keeps only a set number of bytes in the network, however much its peer has to send. The receiver
// limits the window that it advertises to TCP. The sender's kernel then sends one more packet for each that is
// acknowledged, so it sends at exactly the pace at which the receiver's switch port delivers. Neither program is woken
// for that (journal/one-grant-for-a-part.md).

import (
	"context"
	"net"
	"net/netip"
	"os"
	"strconv"
	"strings"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"

	"valmont.example/kestrel/internal/site"
)

// bulkBufferBytes is the room that the kernel is asked to allow at each end of a link that carries large messages. It
// is only a limit, and costs no memory while it is unused.
const bulkBufferBytes = 4 << 20

// DialToThrottle is Dial for a link on which the caller will call Throttle, unless the link is over loopback. TCP cannot
// take back a window that it has advertised, so such a link starts with a small one.
func DialToThrottle(ctx context.Context, from site.Node, addr string, key []byte) (*net.TCPConn, error) {
	return dial(ctx, from, addr, key, func(network, address string, raw syscall.RawConn) error {
		if to, err := netip.ParseAddrPort(address); err == nil && to.Addr().IsLoopback() {
			return tune(network, address, raw)
		}
		return tuneWithUsualWindow(network, address, raw)
	})
}

// Throttle limits the bytes that the peer may have on their way to this end. The kernel lifts the limit when it revises
// the size of the receive buffer, which is rare. So the caller must watch Path.WindowLimit, and call Throttle again.
func (s *Socket) Throttle(bytes int) {
	_ = s.raw.Control(func(fd uintptr) {
		if !s.throttled {
			s.throttled = true
			enlargeReceiveBuffer(fd, 4*bulkBufferBytes) // so that the kernel finds no reason to revise it
		}
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_WINDOW_CLAMP, bytes)
	})
}

// mostSendBuffer is the largest send buffer that an ordinary user may ask for, or 0 if that is not known.
var mostSendBuffer = sync.OnceValue(func() int {
	text, _ := os.ReadFile("/proc/sys/net/core/wmem_max")
	bytes, _ := strconv.Atoi(strings.TrimSpace(string(text)))
	return bytes
})

// EnlargeSendBuffer lets the socket take a large message at once. The kernel would size the buffer by the bytes in
// flight, which are few on a link that is throttled or often idle. If the machine's limit is too low, the buffer is left
// to the kernel, since a size that has been set never grows.
func (s *Socket) EnlargeSendBuffer() {
	if mostSendBuffer() >= bulkBufferBytes/2 { // the kernel doubles what it is asked for
		_ = s.SetWriteBuffer(bulkBufferBytes)
	}
}
