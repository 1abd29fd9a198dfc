package link

import (
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"

	"valmont.example/kestrel/internal/util/rawio"
)

// pipeBytes is how much is lent by one pair of system calls. By default a
// user's pipes may have 64 MiB in all.
const pipeBytes = 512 << 10

// pipe carries references to pages into a socket. It is empty between uses.
type pipe struct {
	ends    [2]int
	cleanup runtime.Cleanup
}

var (
	pipes sync.Pool
	// lendingRefused is set if the kernel, or a filter on system calls, does not allow it.
	lendingRefused atomic.Bool
)

// takePipe returns a pipe for lending, or nil if none is available.
func takePipe() *pipe {
	if lendingRefused.Load() {
		return nil
	}
	if p, ok := pipes.Get().(*pipe); ok {
		return p
	}
	p := &pipe{}
	if unix.Pipe2(p.ends[:], unix.O_NONBLOCK|unix.O_CLOEXEC) != nil {
		return nil
	}
	_, _ = unix.FcntlInt(uintptr(p.ends[0]), unix.F_SETPIPE_SZ, pipeBytes) // a small pipe only takes more calls
	p.cleanup = runtime.AddCleanup(p, closeEnds, p.ends)
	return p
}

func closeEnds(ends [2]int) { _, _ = unix.Close(ends[0]), unix.Close(ends[1]) }

// Lend is like Offer, but sends all parts except the first from their own pages, without a copy. If those pages change
// before the peer has read them, the peer receives the changed bytes, so it must be able to detect that and ask again.
// Lend reports no error: a broken connection takes no bytes, and the next Write says why.
func (s *Socket) Lend(parts [][]byte) (written int) {
	p := takePipe()
	if p == nil {
		written, _ = s.Offer(parts)
		return written
	}
	s.out.begin(parts)
	s.out.pipe = p
	_ = s.raw.Control(s.out.lend)
	s.out.pipe = nil // a pipe that the pool has dropped is closed once nothing refers to it
	p.release(s.out.pipeEmpty)
	return s.out.written
}

func (s *sending) lendTo(fd uintptr) {
	head := s.vectors[0]
	if s.written, _ = rawio.Transfer(unix.SYS_SENDTO, fd, unsafe.Pointer(head.Base), int(head.Len), unix.MSG_MORE); s.written == int(head.Len) {
		var lent int
		lent, s.pipeEmpty = s.pipe.pass(fd, s.vectors[1:])
		s.written += lent
	}
}

// release ends a use of the pipe. Only an empty one can be used again.
func (p *pipe) release(empty bool) {
	if empty {
		pipes.Put(p)
		return
	}
	p.cleanup.Stop()
	closeEnds(p.ends)
}

// drain moves up to so many bytes to a socket, and never waits.
func (p *pipe) drain(socket uintptr, bytes int, flags uintptr) (int, syscall.Errno) {
	for {
		switch n, _, errno := unix.RawSyscall6(unix.SYS_SPLICE, uintptr(p.ends[0]), 0, socket, 0, uintptr(bytes), flags|unix.SPLICE_F_NONBLOCK); errno {
		case 0:
			return int(n), 0
		case unix.EINTR:
		default:
			return 0, errno
		}
	}
}

// pass moves buffers through the pipe until the socket is full, and reports
// whether the pipe is empty again.
func (p *pipe) pass(socket uintptr, list []unix.Iovec) (passed int, empty bool) {
	for len(list) > 0 {
		in, errno := rawio.Transfer(unix.SYS_VMSPLICE, uintptr(p.ends[1]), unsafe.Pointer(&list[0]), len(list), unix.SPLICE_F_NONBLOCK)
		if errno != 0 {
			noteRefusal(errno)
			return passed, true
		}
		list = skip(list, in)
		var flags uintptr
		if len(list) > 0 {
			flags = unix.SPLICE_F_MORE
		}
		out, errno := p.drain(socket, in, flags)
		if errno != 0 {
			noteRefusal(errno)
			return passed, false
		}
		if passed += out; out < in {
			return passed, false
		}
	}
	return passed, true
}

func noteRefusal(errno syscall.Errno) {
	if errno == unix.ENOSYS || errno == unix.EPERM || errno == unix.EINVAL {
		lendingRefused.Store(true)
	}
}

// skip drops n bytes from the front of a list of buffers.
func skip(list []unix.Iovec, n int) []unix.Iovec {
	for len(list) > 0 && n >= int(list[0].Len) {
		n, list = n-int(list[0].Len), list[1:]
	}
	if len(list) > 0 {
		list[0].Base = (*byte)(unsafe.Add(unsafe.Pointer(list[0].Base), n))
		list[0].SetLen(int(list[0].Len) - n)
	}
	return list
}
