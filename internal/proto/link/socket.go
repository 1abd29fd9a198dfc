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
	raw     syscall.RawConn
	vectors []unix.Iovec // for Offer and Lend
}

// NewSocket takes over conn.
func NewSocket(conn *net.TCPConn) *Socket { return &Socket{TCPConn: conn, raw: rawio.Of(conn).Raw} }

// Direct returns conn as a Socket, or unchanged if it is not plain TCP.
func Direct(conn net.Conn) net.Conn {
	if tcp, ok := conn.(*net.TCPConn); ok {
		return NewSocket(tcp)
	}
	return conn
}

func (s *Socket) Read(p []byte) (int, error)  { return rawio.Stream{Raw: s.raw}.Read(p) }
func (s *Socket) Write(p []byte) (int, error) { return rawio.Stream{Raw: s.raw}.Write(p) }

// maxVectors is the most buffers that one system call takes.
const maxVectors = 1024

// Offer writes as much of parts as the socket takes at once, which may be
// nothing, and never waits. Only one goroutine at a time may call it.
func (s *Socket) Offer(parts [][]byte) (written int, err error) {
	var errno syscall.Errno
	err = s.raw.Control(func(fd uintptr) {
		list := s.list(parts)
		written, errno = rawio.Transfer(unix.SYS_WRITEV, fd, unsafe.Pointer(unsafe.SliceData(list)), len(list), 0)
	})
	if err == nil && errno != 0 && errno != unix.EAGAIN {
		err = os.NewSyscallError("writev", errno)
	}
	return written, err
}

// list is parts as the kernel takes them, up to maxVectors.
func (s *Socket) list(parts [][]byte) []unix.Iovec {
	s.vectors = s.vectors[:0]
	for i, part := range parts[:min(len(parts), maxVectors)] {
		s.vectors = append(s.vectors, unix.Iovec{Base: unsafe.SliceData(part)})
		s.vectors[i].SetLen(len(part))
	}
	return s.vectors
}
