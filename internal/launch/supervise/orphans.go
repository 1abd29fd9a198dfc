package supervise

import (
	"errors"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// childInfo is the start of the kernel's siginfo_t for a child. unix.Siginfo hides the child's ID.
type childInfo struct {
	_   [3]int32
	_   [0]uintptr // aligns what follows
	pid int32
}

// reapOrphansUntilEnd returns when a group's leader has ended, and leaves the leader unreaped. Meanwhile it reaps the
// members whose parent has died, as a release's workers' does whenever a farm node puts that release away. Each would
// otherwise keep its process ID for as long as the node runs.
func (p *Process) reapOrphansUntilEnd(leader int) {
	for {
		var info unix.Siginfo
		err := unix.Waitid(unix.P_PGID, leader, &info, unix.WEXITED|unix.WNOWAIT, nil)
		ended := int((*childInfo)(unsafe.Pointer(&info)).pid)
		if errors.Is(err, unix.EINTR) {
			continue
		} else if err != nil || ended == leader {
			return
		}
		var usage unix.Rusage
		p.mu.Lock()
		_, _ = unix.Wait4(ended, nil, 0, &usage) // after a failure, the next round finds the orphan again
		p.spent += time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
		p.mu.Unlock()
	}
}
