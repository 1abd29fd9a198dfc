package judge

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"runtime"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/util/logout"
	"valmont.example/kestrel/internal/util/pace"
	"valmont.example/kestrel/internal/util/profiler"
	"valmont.example/kestrel/internal/util/rawio"
)

const (
	restartPause = 200 * time.Millisecond // after a child that never became ready
	startLimit   = time.Minute            // for one that is frozen as it starts
	// lastWordsWait is how long a dead child's output is read, if a helper that it started holds the pipe open.
	lastWordsWait = 50 * time.Millisecond
)

// worker is the parent's side of one child process.
type worker struct {
	number   int
	process  *os.Process
	orders   *os.File
	replies  *os.File
	profiler *profiler.Helper
	exited   chan error
	job      *job  // guarded by the queue's lock
	dead     bool  // guarded by the queue's lock
	stall    stall // belongs to the watchdog
	// differences is how many children in a row have differed from a fingerprint, up to this one's death.
	differences int
	// killedAs is the reason for which the watchdog has killed the child, if it has.
	killedAs atomic.Uint32
}

func (w *worker) kill(as death) {
	w.killedAs.CompareAndSwap(uint32(alive), uint32(as))
	_ = w.process.Kill() // it fails only if the child is dead
}

// noteExit ends the wait for the child's replies. Their pipe may stay open, in a helper that the child has started.
func (w *worker) noteExit(exit error) {
	_ = w.replies.SetReadDeadline(time.Now()) // it fails only if the pipe is closed
	w.exited <- exit
}

// deathBy is how a child ended, given how it exited.
func (w *worker) deathBy(exit error) death {
	if as := death(w.killedAs.Load()); as != alive {
		return as
	}
	if e, ok := errors.AsType[*exec.ExitError](exit); ok && e.Sys().(syscall.WaitStatus).Signal() == syscall.SIGKILL {
		return killed
	}
	return crashed
}

// order sends the child a slot's number. It never blocks, since a child has at most one order. If the write fails the
// child is dead, which its supervisor will notice.
func (w *worker) order(slot int) {
	var order [2]byte
	binary.NativeEndian.PutUint16(order[:], uint16(slot))
	_, _ = rawio.Of(w.orders).Write(order[:])
}

// supervise keeps a child of that number running until the pool closes, and reports on
// started how the first one began.
func (p *Pool) supervise(number int, started chan<- error) {
	w, err := p.start(number)
	differences := 0
	for started <- err; ; w, err = p.start(number) {
		if err == nil {
			w.differences = differences
			p.serve(w)
			differences = w.differences
		} else if p.closed.Err() == nil {
			slog.Warn("cannot start a judging process", "error", err)
			pace.Sleep(p.closed, restartPause)
		}
		if p.closed.Err() != nil {
			return
		}
	}
}

// serve passes on a child's replies until it dies.
func (p *Pool) serve(w *worker) {
	reply, replies := [1]byte{replyReady}, rawio.Of(w.replies)
	for err := error(nil); err == nil; _, err = replies.Read(reply[:]) {
		p.queue.ready(w, reply[0])
	}
	exit := w.stop()
	if p.closed.Err() != nil {
		return
	}
	p.config.Metrics.Counter("judge_deaths").Add(1)
	r := result{reason: parcel.Suspect, death: w.deathBy(exit), culprit: int32(max(p.shared.states[w.number].running.Load(), noAlgorithm))}
	if p.shared.states[w.number].checking.Load() && (r.death == crashed || r.death == hung) {
		if r.death == hung || p.shared.states[w.number].passedBefore.Load() {
			w.differences = 0 // neither suggests that the algorithm keeps its first set-up
		} else {
			w.differences++
		}
		r.death, r.culprit = differed, p.shared.states[w.number].checked.Load()
		forgetFingerprints()
	} else {
		w.differences = 0
	}
	if fill, id, blamed := p.queue.died(w, r); blamed && r.death != frozen && !p.config.Quiet {
		slog.Warn("an event killed or held up its judging process", "run", fill, "id", id, "exit", exit)
	}
}

// stop returns how the child ended, once it can write no more to shared memory.
func (w *worker) stop() error {
	closeFiles(w.orders, w.replies)
	_ = w.process.Kill() // it has usually died already
	w.profiler.Close()
	return <-w.exited
}

// start returns a child that is ready, so that a failure to start is never
// blamed on an event.
func (p *Pool) start(number int) (_ *worker, err error) {
	w := &worker{number: number, exited: make(chan error, 1)}
	var orders, replies, arena, profiles *os.File // the child's ends
	if orders, w.orders, err = os.Pipe(); err == nil {
		w.replies, replies, err = os.Pipe()
	}
	if err == nil {
		arena, err = p.config.Arena.openReadOnly()
	}
	if err == nil {
		w.profiler, profiles, err = profiler.NewHelper()
	}
	if err == nil {
		files := append([]*os.File{orders, replies, arena, p.memory.file, profiles}, p.config.papers...)
		w.process, err = launch(childCommand(p.closed, number, files...), w.noteExit)
	}
	closeFiles(orders, replies, arena, profiles)
	if err != nil {
		w.profiler.Close()
		closeFiles(w.orders, w.replies)
		return nil, err
	}
	defer time.AfterFunc(startLimit, func() { w.kill(frozen) }).Stop()
	if _, err := w.replies.Read(make([]byte, 1)); err != nil {
		return nil, fmt.Errorf("it ended before it was ready: %v", w.stop())
	}
	return w, nil
}

// childCommand runs the very file that this process runs, even if it has been
// replaced on disk. The child stays in its parent's process group.
func childCommand(ctx context.Context, number int, files ...*os.File) *exec.Cmd {
	cmd := exec.CommandContext(ctx, "/proc/self/exe")
	cmd.Args = []string{os.Args[0], "(judging)"}
	// With one goroutine there is nothing to preempt it for.
	debug := strings.TrimPrefix(os.Getenv("GODEBUG")+",asyncpreemptoff=1", ",")
	cmd.Env = append(os.Environ(), childVariable+"="+strconv.Itoa(number), "GOMAXPROCS=1", "GODEBUG="+debug)
	cmd.ExtraFiles = files
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return cmd
}

// launch starts cmd and gives its end to exited. The parent-death signal is
// tied to the thread that forks, so that thread is held for the child's life.
func launch(cmd *exec.Cmd, exited func(error)) (*os.Process, error) {
	// A child that wrote to the log itself would sleep whenever the log did, and that would count as a hang.
	printout := logout.NewPrintout()
	cmd.Stdout, cmd.Stderr, cmd.WaitDelay = printout, printout, lastWordsWait
	started := make(chan error)
	go func() {
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		err := cmd.Start()
		if started <- err; err == nil {
			exit := cmd.Wait()
			_ = printout.Close() // it never fails
			exited(exit)
		}
	}()
	err := <-started
	return cmd.Process, err
}

// closeFiles closes pipes and mappings' descriptors, where a failure loses
// nothing. Any may be nil.
func closeFiles(files ...*os.File) {
	for _, f := range files {
		_ = f.Close()
	}
}
