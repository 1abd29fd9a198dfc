package link

import (
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"valmont.example/kestrel/internal/util/rawio"
)

// Span is part of a file that the kernel has read, and holds in its cache for a socket. Unlike sendfile,
// it shows whether the disk can be read before any of the bytes, or a word about them, have been sent.
type Span struct {
	pipe  *pipe
	bytes int // that are still in the pipe
}

// ReadSpan returns nil unless it got all of the bytes. An ordinary read then gets them, or tells why not.
// A Span must be closed.
func ReadSpan(file syscall.Conn, offset int64, bytes int) *Span {
	if bytes > pipeBytes-os.Getpagesize() { // a pipe counts pages, and the first may be partial
		return nil
	}
	s := &Span{pipe: takePipe()}
	if s.pipe == nil {
		return nil
	}
	_ = rawio.Of(file).Raw.Control(func(fd uintptr) {
		for s.bytes < bytes {
			n, _ := unix.Splice(int(fd), &offset, s.pipe.ends[1], nil, bytes-s.bytes, unix.SPLICE_F_NONBLOCK)
			if n <= 0 {
				return
			}
			s.bytes += int(n)
		}
	})
	if s.bytes < bytes {
		s.Close()
		return nil
	}
	return s
}

// Close lets go of whatever has not been sent.
func (s *Span) Close() { s.pipe.release(s.bytes == 0) }

// WriteSpan writes head and then the span, which it does not copy. It fails if the peer takes nothing for as long as patience.
func (s *Socket) WriteSpan(head []byte, span *Span, patience time.Duration) error {
	return WriteSteadily(s, patience, func() (int, error) {
		before := len(head) + span.bytes
		var err error
		head, err = s.writeSpan(head, span)
		return before - len(head) - span.bytes, err
	})
}

// writeSpan waits like Write, and returns what is left of head.
func (s *Socket) writeSpan(head []byte, span *Span) ([]byte, error) {
	var errno syscall.Errno
	err := s.raw.Write(func(fd uintptr) (over bool) {
		for errno = 0; errno == 0 && len(head)+span.bytes > 0; {
			var n int
			if len(head) > 0 {
				n, errno = rawio.Transfer(unix.SYS_SENDTO, fd, unsafe.Pointer(&head[0]), len(head), uintptr(min(span.bytes, 1))*unix.MSG_MORE)
				head = head[n:]
			} else {
				n, errno = span.pipe.drain(fd, span.bytes, 0)
				span.bytes -= n
			}
		}
		return errno != unix.EAGAIN
	})
	if err == nil && errno != 0 {
		err = os.NewSyscallError("splice", errno)
	}
	return head, err
}
