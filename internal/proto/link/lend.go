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

// takePipe returns nil if there is none to be had.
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

// Lend is Offer without the copy: all parts but the first are sent from their own
// pages. If those change before the peer has read them, it gets the changed bytes,
// so it must be able to tell, and to ask again. Lend reports no error: a broken
// connection takes nothing, and says why at the next Write.
func (s *Socket) Lend(parts [][]byte) (written int) {
	p := takePipe()
	if p == nil {
		written, _ = s.Offer(parts)
		return written
	}
	empty := true
	_ = s.raw.Control(func(fd uintptr) {
		head := parts[0]
		written, _ = rawio.Transfer(unix.SYS_SENDTO, fd, unsafe.Pointer(unsafe.SliceData(head)), len(head), unix.MSG_MORE)
		if written == len(head) {
			var lent int
			lent, empty = p.pass(fd, s.list(parts[1:]))
			written += lent
		}
	})
	if empty {
		pipes.Put(p)
	} else {
		p.cleanup.Stop()
		closeEnds(p.ends)
	}
	return written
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
		flags := uintptr(unix.SPLICE_F_NONBLOCK)
		if len(list) > 0 {
			flags |= unix.SPLICE_F_MORE
		}
		out, _, errno := unix.RawSyscall6(unix.SYS_SPLICE, uintptr(p.ends[0]), 0, socket, 0, uintptr(in), flags)
		if errno != 0 {
			noteRefusal(errno)
			return passed, false
		}
		if passed += int(out); int(out) < in {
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
