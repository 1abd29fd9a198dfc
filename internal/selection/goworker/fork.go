package goworker

// Go does not support fork, since the copy has only the thread that made it. But a worker runs all its goroutines on one
// thread at a time, so its copy can nearly always go on for one event. If the copy needs a thread that it lacks, it hangs. Kestrel
// therefore uses copies only to repeat a panic, and blames no event for a copy's death. See [engine.Engine.StartCopy].
//
// A copy also lacks the thread that makes goroutines take turns, so it gives no answer if the program has a second goroutine.

import (
	"errors"
	"runtime"
	"runtime/metrics"
	"sync"

	"golang.org/x/sys/unix"

	"valmont.example/kestrel/internal/selection/boundary"
)

// runtimesOwnCalls is how often the Go runtime calls C code by itself.
const runtimesOwnCalls = 1

// goroutinesAtFork is how many goroutines had been started when this process was copied. It is 0 in any other process.
var goroutinesAtFork uint64

// startCollector has the collector start its goroutines, so that no copy has to.
var startCollector = sync.OnceFunc(runtime.GC)

func goroutinesStarted() uint64 {
	sample := []metrics.Sample{{Name: "/sched/goroutines-created:goroutines"}}
	metrics.Read(sample)
	return sample[0].Value.Uint64()
}

// checkCopy fails if this process is a copy whose answers may differ from a fresh worker's.
func checkCopy() error {
	if goroutinesAtFork != 0 && goroutinesStarted() != goroutinesAtFork {
		return errors.New("a copy of a worker has started a goroutine, so a fresh worker takes its event")
	}
	return nil
}

// fork returns in both processes. The copy has the given socket in place of the original's.
func fork(socket int) (isCopy bool, err error) {
	defer func() { err = errors.Join(err, unix.Close(socket)) }()
	if runtime.NumCgoCall() > runtimesOwnCalls {
		return false, errors.New("it has called C code, which may fail in a copy")
	} else if runtime.NumGoroutine() > 1 {
		return false, errors.New("it has goroutines, which may not run in a copy")
	}
	startCollector()
	started := goroutinesStarted()
	for ended := 1; ended > 0; { // the earlier copies
		ended, _ = unix.Wait4(-1, nil, unix.WNOHANG, nil)
	}
	if pid, _, errno := unix.RawSyscall6(unix.SYS_CLONE, uintptr(unix.SIGCHLD), 0, 0, 0, 0, 0); errno != 0 {
		return false, errno
	} else if pid != 0 {
		return false, nil
	}
	goroutinesAtFork = started
	return true, errors.Join(unix.Prctl(unix.PR_SET_PDEATHSIG, uintptr(unix.SIGKILL), 0, 0, 0), unix.Dup3(socket, boundary.SocketFD, unix.O_CLOEXEC))
}
