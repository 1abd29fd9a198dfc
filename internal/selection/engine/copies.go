package engine

// Only a process that has run no event can show that an event causes a failure. A Go program cannot be forked for the beam, and
// takes tens of milliseconds to start, besides its set-up. When it panics on most events, copies of one fresh process take the
// place of those starts.

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"valmont.example/kestrel/internal/selection/boundary"
)

// copyLimit is the time for a copy to start. One that takes longer waits for a thread that it lacks.
const copyLimit = 500 * time.Millisecond

// leastHelloLimit is the least time that a fork has to say hello. It is time by the clock, so it allows for crowded cores.
const leastHelloLimit = 5 * time.Second

var errNoCopies = errors.New("the program cannot be copied")

// StartCopy is Start for a release in Go. The worker has the memory of a fresh one, but only one of its threads. So it may
// hang or die for no fault of its event. It shares no file, device or C library's state with another process, so an answer
// that it does give is that of a fresh worker.
func (e *Engine) StartCopy(ctx context.Context, arena *Arena, priority Priority) (*Worker, error) {
	return e.start(ctx, arena, priority, e.copyProcess)
}

func (e *Engine) copyProcess(ctx context.Context, _ Priority) (*process, error) {
	select {
	case e.copying <- struct{}{}:
		defer func() { <-e.copying }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	if e.noCopies || e.copy == nil || !e.inGo {
		return nil, errNoCopies
	}
	if e.original != nil && !e.original.hasExited() {
		p, err := e.original.fork(e.life, copyLimit)
		if errors.Is(err, os.ErrDeadlineExceeded) {
			e.original.kill(Dismissed) // which also ends the copy that hangs
		}
		return p, err
	}
	p, err := e.launch(ctx)
	if err != nil {
		return nil, err
	}
	if err = e.setUp(ctx, p); err != nil {
		p.close()
		return nil, err
	}
	if !hasOwnGoFiles(p.Pid) && !hasSharedMemory(p.Pid) {
		if first, err := p.fork(e.life, copyLimit); err == nil {
			e.original = p
			e.closeAtExit(p)
			return first, nil
		}
	}
	p.close() // it may also have called C code or started a goroutine, or have been built with an earlier Kestrel
	e.noCopies = true
	return nil, errNoCopies
}

// hasOwnGoFiles is hasOwnFiles, but leaves out the two that the Go runtime opens for its timers.
func hasOwnGoFiles(pid int) bool {
	open, err := os.ReadDir(fmt.Sprintf("/proc/%d/fd", pid))
	open = slices.DeleteFunc(open, func(fd os.DirEntry) bool {
		target, _ := os.Readlink(fmt.Sprintf("/proc/%d/fd/%s", pid, fd.Name()))
		return target == "anon_inode:[eventpoll]" || target == "anon_inode:[eventfd]"
	})
	return err != nil || len(open) > boundary.SocketFD+1
}
