package rawio

import (
	"os"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Clock makes short waits with a kernel timer. Go's own timers also wake the runtime's monitor thread, which is a
// noticeable cost in a process that works briefly and often.
type Clock struct {
	fd   uintptr
	file *os.File
	due  Stream
}

// NewClock returns a clock for which one goroutine may wait.
func NewClock() (*Clock, error) {
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("timerfd_create", err)
	}
	file := os.NewFile(uintptr(fd), "timer")
	return &Clock{fd: uintptr(fd), file: file, due: Of(file)}, nil
}

// leastSleep is long enough for the calling goroutine to be parked. While the runtime's monitor thread sleeps, nothing
// else would let the other goroutines run, or poll their sockets.
const leastSleep = 50 * time.Microsecond

// Sleep waits for d, and always for a moment. Nothing interrupts it.
func (c *Clock) Sleep(d time.Duration) error {
	if err := c.Set(d); err != nil {
		return err
	}
	return c.Wait()
}

// Set makes the clock due after d, in place of any earlier setting. Another goroutine may be in Wait, and is not woken.
// Set must not be called after Close.
func (c *Clock) Set(d time.Duration) error {
	once := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(max(d, leastSleep)))}
	if _, _, errno := unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, c.fd, 0, uintptr(unsafe.Pointer(&once)), 0, 0, 0); errno != 0 {
		return os.NewSyscallError("timerfd_settime", errno)
	}
	return nil
}

// Wait returns when the clock is due, or with an error when it is closed.
func (c *Clock) Wait() error {
	var expiries [8]byte
	_, err := c.due.Read(expiries[:])
	return err
}

// Close frees the timer.
func (c *Clock) Close() error { return c.file.Close() }
