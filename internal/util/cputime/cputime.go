// Package cputime reads the processor time that processes have used.
package cputime

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Own is the processor time that this process has used.
func Own() time.Duration { return read(unix.CLOCK_PROCESS_CPUTIME_ID) }

// Of is the processor time that a process has used, or 0 if the process is gone.
func Of(pid int) time.Duration { return read(^pid<<3 | 2) } // the number that clock_getcpuclockid(3) gives

func read(clock int) time.Duration {
	var t unix.Timespec
	_, _, _ = unix.RawSyscall(unix.SYS_CLOCK_GETTIME, uintptr(clock), uintptr(unsafe.Pointer(&t)), 0)
	return time.Duration(t.Nano())
}

// Stopwatch measures this process's time in laps, mostly without the system call that Own costs. A lap that is short by
// the wall clock can hardly have been interrupted, so only a long lap is checked.
type Stopwatch struct{ wall, cpu time.Duration }

const shortLap = 100 * time.Microsecond

var processBegan = time.Now()

// Start returns a running stopwatch.
func Start() Stopwatch { return Stopwatch{cpu: Own(), wall: time.Since(processBegan)} }

// Lap is the processor time since the last lap.
func (s *Stopwatch) Lap() time.Duration {
	wall := time.Since(processBegan) - s.wall
	used := wall
	if wall > shortLap {
		used = min(max(Own()-s.cpu, 0), wall)
	}
	s.wall, s.cpu = s.wall+wall, s.cpu+used
	return used
}
