// Package rawio reads and writes sockets and pipes without telling Go's scheduler. That is
// sound because the calls never block. An ordinary call wakes the runtime's monitor thread,
// which then polls every 20 µs, and takes a long copy for a blocked thread and wakes two
// others. That costs more than the copy does (journal/speed.md).
package rawio

import (
	"io"
	"os"
	"sync"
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

// Writer writes conn as a Stream if it is a plain socket.
func Writer(conn io.Writer) io.Writer {
	if plain, ok := conn.(syscall.Conn); ok {
		return Of(plain)
	}
	return conn
}

// call is a read or write under way. A closure in its place would be allocated each time.
type call struct {
	bytes       []byte
	done        int
	errno       syscall.Errno
	read, write func(fd uintptr) (over bool)
}

var calls = sync.Pool{New: func() any {
	c := &call{}
	c.read = func(fd uintptr) bool {
		c.done, c.errno = Transfer(unix.SYS_READ, fd, unsafe.Pointer(&c.bytes[0]), len(c.bytes), 0)
		return c.errno != unix.EAGAIN
	}
	c.write = func(fd uintptr) bool {
		for c.errno = 0; c.errno == 0 && c.done < len(c.bytes); {
			var n int
			n, c.errno = Transfer(unix.SYS_WRITE, fd, unsafe.Pointer(&c.bytes[c.done]), len(c.bytes)-c.done, 0)
			c.done += n
		}
		return c.errno != unix.EAGAIN
	}
	return c
}}

func begin(bytes []byte) *call {
	c := calls.Get().(*call)
	c.bytes, c.done = bytes, 0
	return c
}

// end finishes the call and returns its result. err is the error, if any, from waiting for the socket.
func (c *call) end(name string, err error) (int, error) {
	defer calls.Put(c)
	if c.bytes = nil; err == nil && c.errno != 0 {
		err = os.NewSyscallError(name, c.errno)
	}
	return c.done, err
}

func (s Stream) Read(p []byte) (int, error) {
	if len(p) == 0 {
		return 0, nil
	}
	c := begin(p)
	n, err := c.end("read", s.Raw.Read(c.read))
	if n == 0 && err == nil {
		err = io.EOF
	}
	return n, err
}

func (s Stream) Write(p []byte) (int, error) {
	c := begin(p)
	return c.end("write", s.Raw.Write(c.write))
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
