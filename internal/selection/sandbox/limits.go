package sandbox

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// threadStackBytes is the limit on the stack with which a program starts. The C library gives that much to each new thread.
const threadStackBytes = 8 << 20

// resetLimits keeps the soft resource limits of whoever started Kestrel from reaching the program.
func resetLimits() error {
	for _, resource := range []int{unix.RLIMIT_STACK, unix.RLIMIT_AS, unix.RLIMIT_DATA, unix.RLIMIT_FSIZE, unix.RLIMIT_CPU, unix.RLIMIT_NPROC, unix.RLIMIT_NOFILE} {
		var limit syscall.Rlimit
		if err := syscall.Getrlimit(resource, &limit); err != nil {
			return err
		}
		if limit.Cur = limit.Max; resource == unix.RLIMIT_STACK {
			limit.Cur = min(limit.Max, threadStackBytes)
		}
		if err := syscall.Setrlimit(resource, &limit); err != nil {
			return err
		}
	}
	return nil
}
