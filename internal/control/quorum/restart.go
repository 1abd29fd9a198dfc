package quorum

// etcd treats a failed write as fatal, and its goroutines then go on holding the database, so no second server can start
// in the same process. If the cause is a full disk, the process therefore replaces itself with a fresh copy of the
// program, under the same process ID. That copy raises the alarm, waits for room, and rejoins as after any crash.

import (
	"fmt"
	"os"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"time"
	"unsafe"

	"go.uber.org/zap/zapcore"
	"golang.org/x/sys/unix"
)

// restartPause keeps a disk that takes small writes and refuses large ones from causing a tight loop of restarts.
const restartPause = time.Second

// isDiskFull reports whether an error says that a write lacked room. It goes by the text, because etcd and bbolt wrap
// some errors as text.
func isDiskFull(err error) bool {
	says := func(cause error) bool { return strings.Contains(err.Error(), cause.Error()) }
	return err != nil && slices.ContainsFunc([]error{syscall.ENOSPC, syscall.EDQUOT, syscall.EFBIG}, says)
}

// restartIfFull is called in place of the exit or panic that follows one of etcd's fatal log lines.
type restartIfFull struct{ otherwise zapcore.CheckWriteHook }

func (h restartIfFull) OnWrite(entry *zapcore.CheckedEntry, fields []zapcore.Field) {
	for _, field := range fields {
		if err, ok := field.Interface.(error); ok && isDiskFull(err) {
			_ = restartProcess() // if that fails, the process ends as etcd intended
		}
	}
	h.otherwise.OnWrite(entry, fields)
}

var (
	processBegan = time.Now()
	// parentDeathSignal is the signal that this process is to get when its parent ends, or 0. The kernel keeps it only
	// for the main thread, on which Go initialises packages.
	parentDeathSignal = func() uintptr {
		signal := new(int32)
		_, _, _ = unix.Syscall(unix.SYS_PRCTL, unix.PR_GET_PDEATHSIG, uintptr(unsafe.Pointer(signal)), 0)
		return uintptr(*signal)
	}()
)

// restartProcess returns only if it fails.
func restartProcess() error {
	time.Sleep(restartPause - time.Since(processBegan))
	runtime.LockOSThread() // this thread becomes the main thread of the fresh copy
	defer runtime.UnlockOSThread()
	program, err := os.Executable()
	if err == nil {
		err = unix.Prctl(unix.PR_SET_PDEATHSIG, parentDeathSignal, 0, 0, 0)
	}
	if err == nil {
		err = syscall.Exec(program, os.Args, os.Environ())
	}
	return fmt.Errorf("restarting the process: %w", err)
}
