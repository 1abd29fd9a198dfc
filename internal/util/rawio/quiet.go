package rawio

import (
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Quiet is a Unix stream socket whose process is not woken when the peer reads. Go's poller always asks to hear of room
// to write, which such a socket announces after each message that the peer takes. So the poller is given two epoll
// descriptors in place of the socket: one hears of input, and the other of room while a write lacks it.
type Quiet struct {
	socket      int
	input, room *os.File
	reads       Stream // waits for input
	writes      Stream // waits for room
	close       func() error
}

// Quieten takes over a connection's socket, and closes the connection. The peer notices nothing.
func Quieten(conn *net.UnixConn) (_ *Quiet, err error) {
	q := &Quiet{socket: -1}
	// Closing an epoll file waits for the call that uses it, so no call has the socket when that is closed.
	q.close = sync.OnceValue(func() error { return errors.Join(q.input.Close(), q.room.Close(), unix.Close(q.socket)) })
	var failures [4]error
	failures[0] = Of(conn).Raw.Control(func(fd uintptr) { q.socket, failures[1] = unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 0) })
	q.input, failures[2] = newEpoll()
	q.room, failures[3] = newEpoll()
	if err = errors.Join(errors.Join(failures[:]...), conn.Close()); err == nil {
		q.reads, q.writes = Of(q.input), Of(q.room)
		failures[0] = q.reads.Raw.Control(func(epoll uintptr) { failures[1] = q.watch(epoll, unix.EPOLL_CTL_ADD, unix.EPOLLIN) })
		err = errors.Join(failures[:]...)
	}
	if err != nil {
		_ = q.Close() // it would only add that some parts were never opened
		return nil, err
	}
	return q, nil
}

func newEpoll() (*os.File, error) {
	fd, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	err = unix.SetNonblock(fd, true) // which makes NewFile use the poller
	return os.NewFile(uintptr(fd), "epoll"), os.NewSyscallError("fcntl", err)
}

func (q *Quiet) watch(epoll uintptr, change int, events uint32) error {
	return os.NewSyscallError("epoll_ctl", unix.EpollCtl(int(epoll), change, q.socket, &unix.EpollEvent{Events: events}))
}

func (q *Quiet) Read(p []byte) (n int, err error) {
	if len(p) == 0 {
		return 0, nil
	}
	var errno unix.Errno
	switch err := q.reads.Raw.Read(func(uintptr) bool {
		n, errno = Transfer(unix.SYS_READ, uintptr(q.socket), unsafe.Pointer(&p[0]), len(p), 0)
		return errno != unix.EAGAIN
	}); {
	case err != nil:
		return 0, err
	case errno != 0:
		return 0, os.NewSyscallError("read", errno)
	case n == 0:
		return 0, io.EOF
	}
	return n, nil
}

func (q *Quiet) Write(p []byte) (done int, err error) {
	var watching bool
	waited := q.writes.Raw.Read(func(epoll uintptr) bool {
		for done < len(p) && err == nil {
			n, errno := Transfer(unix.SYS_WRITE, uintptr(q.socket), unsafe.Pointer(&p[done]), len(p)-done, 0)
			switch done += n; {
			case errno == unix.EAGAIN && watching:
				return false
			case errno == unix.EAGAIN:
				watching, err = true, q.watch(epoll, unix.EPOLL_CTL_ADD, unix.EPOLLOUT)
			case errno != 0:
				err = os.NewSyscallError("write", errno)
			}
		}
		if watching {
			err = errors.Join(err, q.watch(epoll, unix.EPOLL_CTL_DEL, 0))
		}
		return true
	})
	return done, errors.Join(waited, err)
}

// SetReadDeadline is that of a net.Conn.
func (q *Quiet) SetReadDeadline(t time.Time) error { return q.input.SetReadDeadline(t) }

// Close closes the socket, and ends any read or write that waits.
func (q *Quiet) Close() error { return q.close() }
