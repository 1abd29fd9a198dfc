package engine

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"regexp"
	"strconv"

	"golang.org/x/sys/unix"

	"valmont.example/kestrel/internal/selection/boundary"
)

// idleNice gives a worker about 3% of a core that ordinary work wants in full.
// SCHED_IDLE would give 0.3%, too little for the only thing that frees the buffer.
const idleNice = 15

// Priority says when a worker yields nearly all of a core to other work.
type Priority int

const (
	// Ordinary workers never do.
	Ordinary Priority = iota
	// IdleOnceSetUp suits a worker for whose set-up a menu or a task may be waiting.
	IdleOnceSetUp
	// AlwaysIdle also covers any set-up that only this worker needs.
	AlwaysIdle
)

// LowerPriority lowers each of a process's threads, since Linux keeps a priority for each. New threads inherit it, and the
// second pass finds any that began during the first.
func LowerPriority(pid int) error {
	for range 2 {
		for _, thread := range threadsOf(pid) {
			// EACCES means that the priority is lower still, and ESRCH that the thread ended.
			if err := unix.Setpriority(unix.PRIO_PROCESS, thread, idleNice); err != nil && !errors.Is(err, unix.EACCES) && !errors.Is(err, unix.ESRCH) {
				return fmt.Errorf("lower a worker's priority: %w", err)
			}
		}
	}
	return nil
}

// threadsOf lists a process's threads. A process that is gone has none.
func threadsOf(pid int) (threads []int) {
	entries, _ := os.ReadDir(fmt.Sprintf("/proc/%d/task", pid))
	for _, entry := range entries {
		if id, err := strconv.Atoi(entry.Name()); err == nil {
			threads = append(threads, id)
		}
	}
	return threads
}

// hasOwnFiles reports whether a process may have any file open, besides its standard streams and its socket.
func hasOwnFiles(pid int) bool {
	open, err := os.ReadDir(fmt.Sprintf("/proc/%d/fd", pid))
	return err != nil || len(open) > boundary.SocketFD+1
}

// mayWriteShared matches the flags of a shared mapping that is writable, or can be made so.
var mayWriteShared = regexp.MustCompile(`(?m)^VmFlags:.* mw .*ms `)

// hasSharedMemory reports whether a process may have memory in which its forks would see each other's writes.
func hasSharedMemory(pid int) bool {
	mappings, err := os.ReadFile(fmt.Sprintf("/proc/%d/smaps", pid))
	return err != nil || mayWriteShared.Match(mappings)
}

// awaitExit returns once the process of a pidfd has ended, and closes the pidfd.
func awaitExit(pidfd int) {
	for ready := 0; ready < 1; { // a signal can interrupt the call
		ready, _ = unix.Poll([]unix.PollFd{{Fd: int32(pidfd), Events: unix.POLLIN}}, -1)
	}
	_ = unix.Close(pidfd) // nothing is lost
}

// processState is why a process gets no CPU.
type processState uint8

const (
	runnable processState = iota // short of a core, waiting for a disk, or gone
	asleep                       // all its threads wait by their own choice
	stopped                      // by a signal or a debugger
)

func stateOf(pid int) processState {
	threads, sleepers := threadsOf(pid), 0
	for _, thread := range threads {
		stat, _ := os.ReadFile(fmt.Sprintf("/proc/%d/task/%d/stat", pid, thread)) // a thread that has ended counts as not asleep
		switch fields := stat[bytes.LastIndexByte(stat, ')')+1:]; string(fields[:min(len(fields), 2)]) {
		case " T", " t":
			return stopped
		case " S":
			sleepers++
		}
	}
	if sleepers > 0 && sleepers == len(threads) {
		return asleep
	}
	return runnable
}
