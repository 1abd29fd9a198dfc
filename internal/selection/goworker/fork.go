package goworker

// Go does not support fork, since the copy has only the thread that made it. But a worker runs all its goroutines on one
// thread at a time, so its copy can nearly always go on for one event. If the copy needs a thread that it lacks, it hangs. Kestrel
// therefore uses copies only to repeat a panic, and blames no event for a copy's death. See [engine.Engine.StartCopy].

import (
	"errors"
	"runtime"

	"golang.org/x/sys/unix"

	"valmont.example/kestrel/internal/selection/boundary"
)

// runtimesOwnCalls is how often the Go runtime calls C code by itself.
const runtimesOwnCalls = 1

// fork returns in both processes. The copy has the given socket in place of the original's.
func fork(socket int) (isCopy bool, err error) {
	defer func() { err = errors.Join(err, unix.Close(socket)) }()
	if runtime.NumCgoCall() > runtimesOwnCalls {
		return false, errors.New("it has called C code, which may fail in a copy")
	}
	for ended := 1; ended > 0; { // the earlier copies
		ended, _ = unix.Wait4(-1, nil, unix.WNOHANG, nil)
	}
	if pid, _, errno := unix.RawSyscall6(unix.SYS_CLONE, uintptr(unix.SIGCHLD), 0, 0, 0, 0, 0); errno != 0 {
		return false, errno
	} else if pid != 0 {
		return false, nil
	}
	return true, errors.Join(unix.Prctl(unix.PR_SET_PDEATHSIG, uintptr(unix.SIGKILL), 0, 0, 0), unix.Dup3(socket, boundary.SocketFD, unix.O_CLOEXEC))
}
