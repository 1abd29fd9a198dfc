package link

import (
	"net"
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"

	"valmont.example/kestrel/internal/util/rawio"
)

// Socket is a TCP connection whose reads and writes are those of a [rawio.Stream].
type Socket struct {
	*net.TCPConn
	raw syscall.RawConn
	out sending

	throttled bool
}

// sending is an Offer or Lend that is under way. A closure in its place would be allocated each time.
type sending struct {
	vectors     []unix.Iovec
	pipe        *pipe
	written     int
	errno       syscall.Errno
	pipeEmpty   bool
	offer, lend func(fd uintptr)
}

// NewSocket takes over conn.
func NewSocket(conn *net.TCPConn) *Socket {
	s := &Socket{TCPConn: conn, raw: rawio.Of(conn).Raw}
	s.out.offer, s.out.lend = s.out.offerTo, s.out.lendTo
	return s
}

// Direct returns conn in the form that is cheapest for bulk data: a Socket if it is plain TCP.
func Direct(conn net.Conn) net.Conn {
	switch c := conn.(type) {
	case *net.TCPConn:
		return NewSocket(c)
	case interface{ NetConn() net.Conn }:
		if tcp, ok := c.NetConn().(*net.TCPConn); ok {
			return corked{conn, rawio.Of(tcp).Raw}
		}
	}
	return conn
}

// tlsRecordBytes is the most that TLS writes at a time.
const tlsRecordBytes = 16 << 10

// corked is a TLS connection that sends a long write in full packets. Otherwise each record is a packet, and wakes the peer.
type corked struct {
	net.Conn
	raw syscall.RawConn
}

func (c corked) Write(p []byte) (int, error) {
	if len(p) > tlsRecordBytes {
		c.cork(1)
		defer c.cork(0)
	}
	return c.Conn.Write(p)
}

// cork fails only on a closed connection, and then so does the write.
func (c corked) cork(on int) {
	_ = c.raw.Control(func(fd uintptr) { _ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_CORK, on) })
}

func (s *Socket) Read(p []byte) (int, error)  { return rawio.Stream{Raw: s.raw}.Read(p) }
func (s *Socket) Write(p []byte) (int, error) { return rawio.Stream{Raw: s.raw}.Write(p) }

// Local reports whether the peer is on this machine.
func (s *Socket) Local() bool {
	own, peer := s.LocalAddr().(*net.TCPAddr).IP, s.RemoteAddr().(*net.TCPAddr).IP
	return peer.IsLoopback() || peer.Equal(own)
}

// maxVectors is the most buffers that one system call takes.
const maxVectors = 1024

// Offer writes as much of parts as the socket takes at once, which may be
// nothing, and never waits. Only one goroutine at a time may call it.
func (s *Socket) Offer(parts [][]byte) (written int, err error) {
	if worthGathering(parts) {
		return s.offerGathered(parts)
	}
	return s.offerVectors(parts)
}

func (s *Socket) offerVectors(parts [][]byte) (written int, err error) {
	s.out.begin(parts)
	if err = s.raw.Control(s.out.offer); err == nil && s.out.errno != 0 && s.out.errno != unix.EAGAIN {
		err = os.NewSyscallError("writev", s.out.errno)
	}
	return s.out.written, err
}

func (s *sending) offerTo(fd uintptr) {
	s.written, s.errno = rawio.Transfer(unix.SYS_WRITEV, fd, unsafe.Pointer(unsafe.SliceData(s.vectors)), len(s.vectors), 0)
}

// begin lists parts as the kernel takes them, up to maxVectors.
func (s *sending) begin(parts [][]byte) {
	s.vectors, s.written, s.pipeEmpty = s.vectors[:0], 0, true
	for i, part := range parts[:min(len(parts), maxVectors)] {
		s.vectors = append(s.vectors, unix.Iovec{Base: unsafe.SliceData(part)})
		s.vectors[i].SetLen(len(part))
	}
}
