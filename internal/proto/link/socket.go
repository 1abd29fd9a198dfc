package link

import (
	"io"
	"net"
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Socket is a TCP connection whose reads and writes go unannounced to Go's
// scheduler. That is sound because they never block. The scheduler would take a
// long copy for a blocked thread and wake two others, which costs more than the
// copy does (journal/speed.md). Waits, deadlines and Close work as usual.
type Socket struct {
	*net.TCPConn
	raw     syscall.RawConn
	vectors []unix.Iovec // for Offer and Lend
}

// NewSocket takes over conn.
func NewSocket(conn *net.TCPConn) *Socket {
	raw, _ := conn.SyscallConn() // fails only for a zero TCPConn
	return &Socket{TCPConn: conn, raw: raw}
}

// Direct returns conn as a Socket, or unchanged if it is not plain TCP.
func Direct(conn net.Conn) net.Conn {
	if tcp, ok := conn.(*net.TCPConn); ok {
		return NewSocket(tcp)
	}
	return conn
}

func (s *Socket) Read(p []byte) (n int, err error) {
	if len(p) == 0 {
		return 0, nil
	}
	var errno syscall.Errno
	err = s.raw.Read(func(fd uintptr) bool {
		n, errno = transfer(unix.SYS_RECVFROM, fd, unsafe.Pointer(&p[0]), len(p), 0)
		return errno != unix.EAGAIN
	})
	switch {
	case err != nil:
		return 0, err
	case errno != 0:
		return 0, os.NewSyscallError("read", errno)
	case n == 0:
		return 0, io.EOF
	}
	return n, nil
}

func (s *Socket) Write(p []byte) (written int, err error) {
	var errno syscall.Errno
	err = s.raw.Write(func(fd uintptr) bool {
		for errno = 0; errno == 0 && written < len(p); {
			var n int
			n, errno = transfer(unix.SYS_SENDTO, fd, unsafe.Pointer(&p[written]), len(p)-written, 0)
			written += n
		}
		return errno != unix.EAGAIN
	})
	if err == nil && errno != 0 {
		err = os.NewSyscallError("write", errno)
	}
	return written, err
}

// maxVectors is the most buffers that one system call takes.
const maxVectors = 1024

// Offer writes as much of parts as the socket takes at once, which may be
// nothing, and never waits. Only one goroutine at a time may call it.
func (s *Socket) Offer(parts [][]byte) (written int, err error) {
	var errno syscall.Errno
	err = s.raw.Control(func(fd uintptr) {
		list := s.list(parts)
		written, errno = transfer(unix.SYS_WRITEV, fd, unsafe.Pointer(unsafe.SliceData(list)), len(list), 0)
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

// transfer makes a system call that moves bytes and does not block. It returns 0 with an error.
func transfer(call, fd uintptr, at unsafe.Pointer, length int, flags uintptr) (int, syscall.Errno) {
	for {
		switch n, _, errno := unix.RawSyscall6(call, fd, uintptr(at), uintptr(length), flags, 0, 0); errno {
		case 0:
			return int(n), 0
		case unix.EINTR:
		default:
			return 0, errno
		}
	}
}
