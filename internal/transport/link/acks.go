package link

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// Acknowledge acknowledges all that has arrived, and has the kernel delay its acknowledgements from then on. Call it
// before waiting for each large message.
//
// On a link that has been idle, Linux would acknowledge every packet by itself. Each acknowledgement costs both ends
// a trip through the network code, and on loopback it also pushes out the part of a packet that the sender has
// written so far (journal/a-readouts-packets.md). Without this call's own acknowledgement, that of a message's last packet
// would wait for a timer, which is nearly as long as the sender's timeout.
func (s *Socket) Acknowledge() { _ = s.raw.Control(acknowledge) }

func acknowledge(fd uintptr) {
	for _, quick := range [...]int32{1, 0} {
		_, _, _ = unix.RawSyscall6(unix.SYS_SETSOCKOPT, fd, unix.IPPROTO_TCP, unix.TCP_QUICKACK, uintptr(unsafe.Pointer(&quick)), unsafe.Sizeof(quick), 0)
	}
}
