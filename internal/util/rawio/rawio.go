// Package rawio reads and writes sockets and pipes without telling Go's scheduler. That is
// sound because the calls never block. An ordinary call wakes the runtime's monitor thread,
// which then polls every 20 µs, and takes a long copy for a blocked thread and wakes two
// others. That costs more than the copy does (journal/speed.md).
package rawio

import (
	"io"
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Stream is a non-blocking socket or pipe. Its deadlines and Close work as usual.
type Stream struct{ Raw syscall.RawConn }

// Of takes a connection, or an end of an os.Pipe, that is open.
func Of(conn syscall.Conn) Stream {
	raw, _ := conn.SyscallConn() // fails only for a zero value
	return Stream{raw}
}

// Reader reads conn as a Stream if it is a plain socket.
func Reader(conn io.Reader) io.Reader {
	if plain, ok := conn.(syscall.Conn); ok {
		return Of(plain)
	}
	return conn
}

func (s Stream) Read(p []byte) (n int, err error) {
	if len(p) == 0 {
		return 0, nil
	}
	var errno syscall.Errno
	err = s.Raw.Read(func(fd uintptr) bool {
		n, errno = Transfer(unix.SYS_READ, fd, unsafe.Pointer(&p[0]), len(p), 0)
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

func (s Stream) Write(p []byte) (written int, err error) {
	var errno syscall.Errno
	err = s.Raw.Write(func(fd uintptr) bool {
		for errno = 0; errno == 0 && written < len(p); {
			var n int
			n, errno = Transfer(unix.SYS_WRITE, fd, unsafe.Pointer(&p[written]), len(p)-written, 0)
			written += n
		}
		return errno != unix.EAGAIN
	})
	if err == nil && errno != 0 {
		err = os.NewSyscallError("write", errno)
	}
	return written, err
}

// Transfer makes a system call that moves bytes and does not block. It returns 0 with an error.
func Transfer(call, fd uintptr, at unsafe.Pointer, length int, flags uintptr) (int, syscall.Errno) {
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
