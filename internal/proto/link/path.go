package link

import "golang.org/x/sys/unix"

// Path is what the kernel knows of the network behind a connection. The counts run from its start.
type Path struct {
	// SegmentBytes is the most payload that this end takes in one packet.
	SegmentBytes int
	// OutOfOrder counts the packets that came ahead of a missing one, whether that was lost or only late.
	OutOfOrder uint32
	// Lost counts the packets that this end sent again, less those that the peer then said it had already.
	Lost uint32
}

// Path asks the kernel. If that will not tell, the Path is zero.
func (s *Socket) Path() (p Path) {
	_ = s.raw.Control(func(fd uintptr) {
		if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			p = Path{int(info.Advmss), info.Rcv_ooopack, info.Total_retrans - min(info.Total_retrans, info.Dsack_dups)}
		}
	})
	return p
}
