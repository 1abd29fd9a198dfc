package judge

import (
	"context"
	"encoding/binary"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"runtime"
	"strconv"
	"strings"
	"syscall"
	"time"

	"valmont.example/kestrel/internal/util/pace"
)

const restartPause = 200 * time.Millisecond // after a child that never became ready

// worker is the parent's side of one child process.
type worker struct {
	seat    int
	process *os.Process
	orders  *os.File
	replies *os.File
	exited  chan error
	job     *job  // guarded by the queue's lock
	stall   stall // belongs to the watchdog
}

// order never blocks, as a child has at most one order. If it fails the child
// is dead, which its supervisor will see.
func (w *worker) order(docket int) {
	var order [2]byte
	binary.NativeEndian.PutUint16(order[:], uint16(docket))
	_, _ = w.orders.Write(order[:])
}

// supervise keeps a child in a seat until the pool closes, and reports on
// started how the first one began.
func (p *Pool) supervise(seat int, started chan<- error) {
	w, err := p.start(seat)
	for started <- err; ; w, err = p.start(seat) {
		if err == nil {
			p.serve(w)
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
	reply := [1]byte{replyReady}
	for err := error(nil); err == nil; _, err = w.replies.Read(reply[:]) {
		p.queue.ready(w, reply[0])
	}
	exit := w.stop()
	if p.closed.Err() != nil {
		return
	}
	p.config.Metrics.Counter("judge_deaths").Add(1)
	if run, id, blamed := p.queue.died(w); blamed && !p.config.Quiet {
		slog.Warn("an event killed or hung its judging process", "run", run, "id", id, "exit", exit)
	}
}

// stop returns how the child ended, once it can write no more to the desk.
func (w *worker) stop() error {
	closeFiles(w.orders, w.replies)
	_ = w.process.Kill() // it has usually died already
	return <-w.exited
}

// start returns a child that is ready, so that a failure to start is never
// blamed on an event.
func (p *Pool) start(seat int) (w *worker, err error) {
	w = &worker{seat: seat, exited: make(chan error, 1)}
	var orders, replies, arena *os.File // the child's ends
	if orders, w.orders, err = os.Pipe(); err == nil {
		w.replies, replies, err = os.Pipe()
	}
	if err == nil {
		arena, err = p.config.Arena.openReadOnly()
	}
	if err == nil {
		w.process, err = launch(childCommand(p.closed, seat, orders, replies, arena, p.shared.file), w.exited)
	}
	closeFiles(orders, replies, arena)
	if err != nil {
		closeFiles(w.orders, w.replies)
		return nil, err
	}
	if _, err := w.replies.Read(make([]byte, 1)); err != nil {
		return nil, fmt.Errorf("it ended before it was ready: %v", w.stop())
	}
	return w, nil
}

// childCommand runs the very file that this process runs, even if it has been
// replaced on disk. The child stays in its parent's process group.
func childCommand(ctx context.Context, seat int, files ...*os.File) *exec.Cmd {
	cmd := exec.CommandContext(ctx, "/proc/self/exe")
	cmd.Args = []string{os.Args[0], "(judging)"}
	// With one goroutine there is nothing to preempt it for.
	debug := strings.TrimPrefix(os.Getenv("GODEBUG")+",asyncpreemptoff=1", ",")
	cmd.Env = append(os.Environ(), seatVariable+"="+strconv.Itoa(seat), "GOMAXPROCS=1", "GODEBUG="+debug)
	cmd.Stdout, cmd.Stderr, cmd.ExtraFiles = os.Stderr, os.Stderr, files
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return cmd
}

// launch starts cmd and sends its end to exited. The parent-death signal is
// tied to the thread that forks, so that thread is held for the child's life.
func launch(cmd *exec.Cmd, exited chan<- error) (*os.Process, error) {
	started := make(chan error)
	go func() {
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		err := cmd.Start()
		if started <- err; err == nil {
			exited <- cmd.Wait()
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
