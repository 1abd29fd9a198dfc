package judge

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// idleNice gives a child about 3% of a core that ordinary work wants in full.
// SCHED_IDLE would give 0.3%, too little for the only thing that frees the buffer.
const idleNice = 15

// lowerPriority lowers each of this process's threads, since Linux keeps a
// priority for each. New threads inherit it, and the second pass finds any that
// began during the first.
func lowerPriority() error {
	for range 2 {
		threads, err := os.ReadDir("/proc/self/task")
		if err != nil {
			return err
		}
		for _, thread := range threads {
			id, err := strconv.Atoi(thread.Name())
			if err == nil {
				err = unix.Setpriority(unix.PRIO_PROCESS, id, idleNice)
			}
			// EACCES means that the priority is lower still, and ESRCH that the thread ended.
			if err != nil && !errors.Is(err, unix.EACCES) && !errors.Is(err, unix.ESRCH) {
				return err
			}
		}
	}
	return nil
}

// ownCPU is the CPU time that this process has used.
func ownCPU() time.Duration { return readClock(unix.CLOCK_PROCESS_CPUTIME_ID) }

// stopwatch measures CPU time in laps, mostly without the system call that the
// CPU clock costs. A lap that is short by the wall clock can hardly have been
// interrupted, so only a long one is checked.
type stopwatch struct{ wall, cpu time.Duration }

const shortLap = 100 * time.Microsecond

var processBegan = time.Now()

func startStopwatch() stopwatch { return stopwatch{cpu: ownCPU(), wall: time.Since(processBegan)} }

// lap is the CPU time since the last lap.
func (s *stopwatch) lap() time.Duration {
	wall := time.Since(processBegan) - s.wall
	used := wall
	if wall > shortLap {
		used = min(max(ownCPU()-s.cpu, 0), wall)
	}
	s.wall, s.cpu = s.wall+wall, s.cpu+used
	return used
}

// cpuOf is the CPU time that a process has used, or 0 if it is gone. The
// clock's number is what clock_getcpuclockid(3) gives.
func cpuOf(pid int) time.Duration { return readClock(^pid<<3 | 2) }

func readClock(clock int) time.Duration {
	var t unix.Timespec
	_, _, _ = unix.RawSyscall(unix.SYS_CLOCK_GETTIME, uintptr(clock), uintptr(unsafe.Pointer(&t)), 0)
	return time.Duration(t.Nano())
}

// processState is why a process gets no CPU.
type processState uint8

const (
	runnable processState = iota // short of a core, waiting for a disk, or gone
	asleep                       // all its threads wait by their own choice
	stopped                      // by a signal or a debugger
)

func stateOf(pid int) processState {
	threads, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/stat", pid))
	sleepers := 0
	for _, path := range threads {
		stat, _ := os.ReadFile(path) // a thread that has ended counts as not asleep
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
