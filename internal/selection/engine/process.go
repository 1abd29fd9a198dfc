package engine

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"valmont.example/kestrel/internal/selection/boundary"
	"valmont.example/kestrel/internal/selection/goworker"
	"valmont.example/kestrel/internal/selection/release"
	"valmont.example/kestrel/internal/selection/sandbox"
	"valmont.example/kestrel/internal/util/profiler"
)

// lastWordsWait is how long a dead process's output is read, if a helper that it started holds the pipe open.
const lastWordsWait = 50 * time.Millisecond

var childMainCalled atomic.Bool

// ChildMain must be called first in main, and in TestMain, by any program that runs algorithms. It returns at once,
// unless an engine has started this process.
func ChildMain() {
	sandbox.Main()
	release.Main()
	goworker.Main()
	childMainCalled.Store(true)
}

// process is Kestrel's side of one process that speaks package boundary's protocol.
type process struct {
	*os.Process
	socket   *net.UnixConn
	profiler *profiler.Helper // nil unless the process runs this very executable
	output   *output          // nil if the process was forked
	began    time.Time
	exited   chan struct{}
	exit     error         // how it ended, if that is known; set before exited is closed
	killedAs atomic.Uint32 // the Death for which Kestrel has killed it, if Kestrel has
	watch    watch
	signals  sandbox.Signals // a fork has its parent's
	// scopesForks means that its forks will have Landlock scopes of their own.
	scopesForks bool
}

func (p *process) kill(as Death) {
	p.killedAs.CompareAndSwap(uint32(Alive), uint32(as))
	_ = p.Kill() // it fails only if the process is dead
}

func (p *process) hasExited() bool {
	select {
	case <-p.exited:
		return true
	default:
		return false
	}
}

// death waits for a process that has stopped answering to end, and says how it did.
func (p *process) death() Death {
	_ = p.Kill() // it has usually died already, and then keeps its own exit status
	<-p.exited
	if as := Death(p.killedAs.Load()); as != Alive {
		return as
	}
	if e, ok := errors.AsType[*exec.ExitError](p.exit); ok && e.Sys().(syscall.WaitStatus).Signal() == syscall.SIGKILL {
		return Killed
	}
	return Crashed
}

// close ends the process, and returns once it can write no more to shared memory.
func (p *process) close() {
	p.profiler.Close() // while the process lives to give its part of a profile
	p.kill(Dismissed)
	<-p.exited
	_ = p.socket.Close() // nothing is lost
}

// newSocket returns the two ends of a process's socket. The kernel tells Kestrel's end who sent each message.
func newSocket() (own *net.UnixConn, other *os.File, err error) {
	ends, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_SEQPACKET|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, nil, err
	}
	file, other := os.NewFile(uintptr(ends[0]), "commands"), os.NewFile(uintptr(ends[1]), "commands")
	defer closeFiles(file)
	var conn net.Conn
	if err = unix.SetsockoptInt(ends[0], unix.SOL_SOCKET, unix.SO_PASSCRED, 1); err == nil {
		conn, err = net.FileConn(file)
	}
	if err != nil {
		closeFiles(other)
		return nil, nil, err
	}
	return conn.(*net.UnixConn), other, nil
}

// launch starts the engine's program, and returns once the program has said hello.
func (e *Engine) launch(ctx context.Context) (_ *process, err error) {
	if !childMainCalled.Load() {
		return nil, errors.New("the program must call cli.Main or judge.ChildMain before it can judge events")
	}
	p := &process{began: time.Now(), exited: make(chan struct{})}
	if p.signals, err = e.signals(); err != nil {
		return nil, err
	}
	defer func() {
		if p.Process == nil { // otherwise they are closed when it has ended
			p.signals.Referrals.Close()
		}
	}()
	cmd, err := e.command(p.signals)
	if err != nil {
		return nil, err
	}
	if p.socket, cmd.ExtraFiles[0], err = newSocket(); err != nil {
		return nil, err
	}
	passed := cmd.ExtraFiles[:1]
	if e.copy == nil {
		p.profiler, cmd.ExtraFiles[1], err = profiler.NewHelper()
		passed = cmd.ExtraFiles
	}
	if err == nil {
		err = p.start(cmd, e.copy != nil)
	}
	if closeFiles(passed...); err != nil {
		p.profiler.Close()
		return nil, errors.Join(err, p.socket.Close())
	}
	// If memory runs out, the kernel should end a worker and not the node.
	_ = os.WriteFile(fmt.Sprintf("/proc/%d/oom_score_adj", p.Pid), []byte("1000"), 0)
	hello, err := p.await(ctx, e.limits.SetUp)
	if err != nil {
		err = fmt.Errorf("the program did not call kestrel_main or cli.Main: %w", e.explain(err))
	} else if p.scopesForks = hello == boundary.ScopedHello; !p.scopesForks && hello != boundary.Hello {
		err = fmt.Errorf("the program speaks %.40q, and this version of Kestrel speaks %q", hello, boundary.Hello)
	} else if limit := uint64(e.limits.Memory); limit > 0 {
		err = unix.Prlimit(p.Pid, unix.RLIMIT_DATA, &unix.Rlimit{Cur: limit, Max: limit}, nil)
	}
	if err == nil && e.copy != nil {
		err = giveStack(p.Pid)
	}
	if err != nil {
		p.close()
		e.wasInterrupted(p)
		return nil, err
	}
	return p, nil
}

// command prepares the engine's program. The program stays in the node's process group.
func (e *Engine) command(signals sandbox.Signals) (*exec.Cmd, error) {
	const title = "(judging)"
	// A Go worker has one goroutine, so there is nothing to preempt it for.
	const oneThread, noPreemption = "GOMAXPROCS=1", "asyncpreemptoff=1"
	if e.copy != nil {
		environment := []string{boundary.Variable + "=release", oneThread, "GODEBUG=" + noPreemption}
		if signals.Scoped {
			environment = append(environment, boundary.ScopedVariable+"=1")
		}
		return e.copy.Command(e.life, signals, environment, title)
	}
	cmd := exec.CommandContext(e.life, "/proc/self/exe") // the very file that this process runs, even if it has been replaced
	cmd.Args, cmd.ExtraFiles = []string{os.Args[0], title}, make([]*os.File, 2)
	debug := strings.TrimPrefix(os.Getenv("GODEBUG")+","+noPreemption, ",")
	cmd.Env = append(os.Environ(), boundary.Variable+"="+boundary.Profiled, oneThread, "GODEBUG="+debug)
	return cmd, nil
}

// start runs cmd. The parent-death signal is tied to the thread that forks, so that thread is held for the process's life.
func (p *process) start(cmd *exec.Cmd, isRelease bool) error {
	descendants, err := sandbox.NewMark()
	if err == nil && isRelease { // the built-in algorithms start no process
		err = descendants.KillAllAtExit()
	}
	if err != nil {
		return err
	}
	descendants.PutOnCommand(cmd)
	p.output = newOutput()
	cmd.Stdout, cmd.Stderr, cmd.WaitDelay = p.output, p.output, lastWordsWait
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	cmd.Cancel = func() error {
		p.killedAs.CompareAndSwap(uint32(Alive), uint32(Dismissed))
		return cmd.Process.Kill()
	}
	started := make(chan error)
	go func() {
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		err := cmd.Start()
		if p.Process = cmd.Process; err == nil {
			_ = descendants.PutOn(p.Pid) // for a program that has no sandbox to do it
		}
		if started <- err; err == nil {
			watchdog.during(p, func() { p.exit = cmd.Wait() })
			descendants.KillAll()
			p.signals.Referrals.Close()
			p.output.close()
			close(p.exited)
		}
	}()
	return <-started
}

// fork returns a copy of the process, which ends when life does.
func (p *process) fork(life context.Context, limit time.Duration) (_ *process, err error) {
	descendants, err := sandbox.NewMark()
	if err != nil {
		return nil, err
	}
	socket, other, err := newSocket()
	if err != nil {
		return nil, err
	}
	err = p.command(life, limit, boundary.Fork, 0, other)
	closeFiles(other)
	child := &process{socket: socket, signals: p.signals, began: time.Now(), exited: make(chan struct{})}
	var pid, handle int
	if err == nil {
		_ = socket.SetReadDeadline(time.Now().Add(max(limit, leastHelloLimit))) // the watchdog does not know the child yet
		stop := context.AfterFunc(life, func() { _ = socket.SetReadDeadline(time.Now()) })
		_, pid, err = receive(socket)
		stop()
		_ = socket.SetReadDeadline(time.Time{})
	}
	if err == nil {
		child.Process, _ = os.FindProcess(pid) // it never fails on Linux
		handle, err = unix.PidfdOpen(pid, 0)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("cannot fork a worker: %w", err), socket.Close())
	}
	_ = descendants.PutOn(pid) // if that fails, it has its parent's mark
	go func() {
		watchdog.during(child, func() { awaitExit(handle) })
		descendants.KillAll()
		if life.Err() != nil { // the child has ended with its parent
			child.killedAs.Store(uint32(Dismissed))
		}
		close(child.exited)
	}()
	return child, nil
}

// command sends a command, and waits for its answer.
func (p *process) command(ctx context.Context, limit time.Duration, command boundary.Command, number int, files ...*os.File) error {
	var descriptors []int
	for _, f := range files {
		descriptors = append(descriptors, int(f.Fd()))
	}
	message := binary.NativeEndian.AppendUint32([]byte{byte(command)}, uint32(number))
	if _, _, err := p.socket.WriteMsgUnix(message, unix.UnixRights(descriptors...), nil); err != nil {
		return p.whyItEnded(limit)
	}
	answer, err := p.await(ctx, limit)
	if err == nil && answer[0] != boundary.Done {
		err = errors.New(strings.ToValidUTF8(answer[1:], "?"))
	}
	return err
}

// await returns the process's next message. It ends the process if that takes too long, or if ctx ends.
func (p *process) await(ctx context.Context, limit time.Duration) (string, error) {
	p.watch.begin(func() task { return task{hangsAt: limit} }, nil)
	defer p.watch.end()
	answered := make(chan struct{})
	defer close(answered)
	go func() {
		select {
		case <-answered:
		case <-p.exited: // a helper of the process may hold the socket open
			_ = p.socket.SetReadDeadline(time.Now())
		}
	}()
	defer context.AfterFunc(ctx, func() { p.kill(Dismissed) })()
	message, _, err := receive(p.socket)
	if err != nil {
		return "", p.whyItEnded(limit)
	}
	return message, nil
}

// receive returns the next message on a socket, and the ID of the process that sent it.
func receive(socket *net.UnixConn) (message string, sender int, err error) {
	text, control := make([]byte, boundary.MaxMessageBytes), make([]byte, unix.CmsgSpace(unix.SizeofUcred))
	length, controlLength, _, _, err := socket.ReadMsgUnix(text, control)
	if err != nil || length == 0 {
		return "", 0, cmp.Or(err, io.EOF)
	}
	header, data, _, err := unix.ParseOneSocketControlMessage(control[:controlLength])
	if err != nil {
		return "", 0, err
	}
	credentials, err := unix.ParseUnixCredentials(&unix.SocketControlMessage{Header: header, Data: data})
	if err != nil {
		return "", 0, err
	}
	return string(text[:length]), int(credentials.Pid), nil
}

func (p *process) whyItEnded(limit time.Duration) error {
	if p.death() == Hung {
		return fmt.Errorf("it took longer than its limit of %v for a set-up", limit)
	}
	cause := "it ended the process"
	if p.exit != nil {
		cause += fmt.Sprintf(" (%v)", p.exit)
	}
	if words := p.output.lastWords(); words != "" {
		cause += fmt.Sprintf(", and printed %q", words)
	}
	return errors.New(cause)
}
