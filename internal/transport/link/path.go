package link

import (
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Path is what the kernel knows of the network behind a connection. The counts run from its start.
type Path struct {
	// SegmentBytes is the most payload that this end takes in one packet.
	SegmentBytes int
	// OutOfOrder counts the packets that came ahead of a missing one, whether that was lost or only late.
	OutOfOrder uint32
	// Lost counts the packets that this end sent again, less those that the peer then said it had already.
	Lost uint32
	// Window is the receive window that this end last advertised. It is 0 before Linux 6.2. WindowLimit is the largest
	// window that this end would advertise now.
	Window, WindowLimit int
}

// Path asks the kernel. If that will not tell, the Path is zero.
func (s *Socket) Path() Path {
	info, _ := s.tcpInfo()
	return Path{int(info.Advmss), info.Rcv_ooopack, info.Total_retrans - min(info.Total_retrans, info.Dsack_dups), int(info.Rcv_wnd), int(info.Rcv_ssthresh)}
}

// infoCall is a request for TCP_INFO. Both ends make one for each piece, and a closure in its place would be allocated each time.
type infoCall struct {
	info  unix.TCPInfo
	bytes uint32
	ask   func(fd uintptr)
}

var infoCalls = sync.Pool{New: func() any {
	c := &infoCall{}
	c.ask = func(fd uintptr) {
		_, _, _ = unix.RawSyscall6(unix.SYS_GETSOCKOPT, fd, unix.IPPROTO_TCP, unix.TCP_INFO, uintptr(unsafe.Pointer(&c.info)), uintptr(unsafe.Pointer(&c.bytes)), 0)
	}
	return c
}}

// tcpInfo also returns how many of its bytes the kernel knows of.
func (s *Socket) tcpInfo() (info unix.TCPInfo, bytes uint32) {
	c := infoCalls.Get().(*infoCall)
	defer infoCalls.Put(c)
	c.info, c.bytes = unix.TCPInfo{}, unix.SizeofTCPInfo
	_ = s.raw.Control(c.ask)
	return c.info, c.bytes
}

// Unread is the number of bytes that have arrived and have not been read.
func (s *Socket) Unread() int { return s.queued(unix.SIOCINQ) }

// Undelivered is the number of bytes that were written, and that the peer's kernel has not yet acknowledged.
func (s *Socket) Undelivered() int { return s.queued(unix.SIOCOUTQ) }

// queued is 0 for a connection that is closed.
func (s *Socket) queued(request uintptr) int {
	var bytes int32
	_ = s.raw.Control(func(fd uintptr) {
		_, _, _ = unix.RawSyscall(unix.SYS_IOCTL, fd, request, uintptr(unsafe.Pointer(&bytes)))
	})
	return int(bytes)
}
