// Package supervise keeps a node's process running, and does to it from outside
// what a fault would: kill it, stop it, or make its writes fail.
//
// The process leads a process group, and everything here applies to the whole
// group, since a farm node has children.
package supervise

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// A process that keeps dying is restarted after ever longer pauses.
const (
	firstPause = 50 * time.Millisecond
	lastPause  = 2 * time.Second
)

// Config describes one process.
type Config struct {
	// After, unless it is nil, puts off the first start until it is closed.
	After <-chan struct{}

	Path string
	Args []string // from the program's name on
	Env  []string
	Log  string // file to which its output is appended
	// TimerSlack, if set, is how late the kernel may end the timed waits of all the process's threads.
	TimerSlack time.Duration
	// Nice is how far the process's priority is below the caller's. Its children inherit that. Such a process also waits
	// for its turn when it wakes, and does not interrupt the one that woke it (journal/where-the-time-goes-on-one-machine.md).
	Nice int
	// Watch, if set, hears of each process group as it starts and ends.
	Watch func(group int, alive bool)
}

// Process is a program that runs unless a fault holds it down. Faults may
// overlap: each stays in force until its own undo is called.
type Process struct {
	config  Config
	output  *os.File // a pipe, since a limit on file size would silence a log file
	logged  chan struct{}
	closing chan struct{}
	ended   chan struct{}

	mu       sync.Mutex
	changed  sync.Cond
	pid      int // 0 while down
	killed   bool
	down     int // faults of each kind that are in force
	paused   int
	diskFull int
	spent    time.Duration // CPU time of the groups and orphans that have ended
	deaths   []string
}

// Start runs the process until Close. It makes the caller adopt orphans, so
// that the children of a killed process are reaped and their CPU time counted.
func Start(config Config) (*Process, error) {
	if err := unix.Prctl(unix.PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0); err != nil {
		return nil, fmt.Errorf("adopt orphaned processes: %w", err)
	}
	reader, writer, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	log, closeLog := openLog(config.Log)
	p := &Process{config: config, output: writer, logged: make(chan struct{}), closing: make(chan struct{}), ended: make(chan struct{})}
	p.changed.L = &p.mu
	go func() {
		defer close(p.logged)
		copyLog(log, reader)
		_ = closeLog()
	}()
	go p.run()
	return p, nil
}

func (p *Process) run() {
	// The kernel sends the parent-death signal when the starting thread ends.
	// A child inherits that thread's slack and priority too, on which only speed depends. A priority cannot be raised
	// again, so a thread that has lowered it stays locked, and ends with this goroutine.
	runtime.LockOSThread()
	_ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(p.config.TimerSlack), 0, 0, 0)
	if priority, err := unix.Getpriority(unix.PRIO_PROCESS, 0); err == nil && p.config.Nice > 0 { // it is 20 less the niceness
		_ = unix.Setpriority(unix.PRIO_PROCESS, 0, 20-priority+p.config.Nice)
		_ = unix.SchedSetAttr(0, &unix.SchedAttr{Policy: unix.SCHED_BATCH, Nice: int32(20 - priority + p.config.Nice)}, 0)
	} else {
		defer runtime.UnlockOSThread()
		defer func() { _ = unix.Prctl(unix.PR_SET_TIMERSLACK, 0, 0, 0, 0) }()
	}
	defer close(p.ended)
	if p.config.After != nil {
		select {
		case <-p.config.After:
		case <-p.closing:
			return
		}
	}
	for pause := firstPause; ; {
		pid, err := p.spawn()
		if errors.Is(err, os.ErrClosed) {
			return
		}
		started := time.Now()
		if err == nil {
			err = p.reap(pid)
		}
		if err == nil {
			continue
		}
		p.noteDeath(err)
		if time.Since(started) > lastPause {
			pause = firstPause
		}
		select {
		case <-p.closing:
		case <-time.After(pause):
		}
		pause = min(2*pause, lastPause)
	}
}

func (p *Process) isClosing() bool {
	select {
	case <-p.closing:
		return true
	default:
		return false
	}
}

// spawn starts the process once nothing holds it down, under the faults in force.
func (p *Process) spawn() (int, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for p.down > 0 && !p.isClosing() {
		p.changed.Wait()
	}
	if p.isClosing() {
		return 0, os.ErrClosed
	}
	child, err := os.StartProcess(p.config.Path, p.config.Args, &os.ProcAttr{
		Env:   p.config.Env,
		Files: []*os.File{nil, p.output, p.output},
		Sys:   &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL},
	})
	if err != nil {
		return 0, err
	}
	p.pid, p.killed = child.Pid, false
	_ = child.Release() // reap waits for the group instead
	p.watch(true)
	if p.paused > 0 {
		p.signal(unix.SIGSTOP)
	}
	if p.diskFull > 0 {
		_ = p.limitFiles() // fails only if it has died already
	}
	return p.pid, nil
}

// reap waits for the process to end, ends the rest of its group, and says how
// it died if nobody meant it to.
func (p *Process) reap(pid int) (death error) {
	// The leader stays a zombie until the lock is held, so its ID cannot be reused
	// while a fault may still signal it.
	p.reapOrphansUntilEnd(pid)
	p.mu.Lock()
	defer p.mu.Unlock()
	p.signal(unix.SIGKILL)
	for {
		var status unix.WaitStatus
		var usage unix.Rusage
		ended, err := unix.Wait4(-pid, &status, 0, &usage)
		if errors.Is(err, unix.EINTR) {
			continue
		} else if err != nil {
			break
		}
		p.spent += time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
		if ended == pid && !p.killed {
			death = describe(status)
		}
	}
	p.watch(false)
	p.pid = 0
	p.changed.Broadcast()
	return death
}

func describe(status unix.WaitStatus) error {
	if status.Signaled() {
		return fmt.Errorf("ended by %s", unix.SignalName(status.Signal()))
	}
	return fmt.Errorf("exited with status %d", status.ExitStatus())
}

func (p *Process) watch(alive bool) {
	if p.config.Watch != nil {
		p.config.Watch(p.pid, alive)
	}
}

func (p *Process) signal(sig unix.Signal) {
	if p.pid != 0 {
		_ = unix.Kill(-p.pid, sig) // a group that has just ended needs no signal
	}
}

func (p *Process) noteDeath(how error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.deaths = append(p.deaths, how.Error())
	_, _ = fmt.Fprintf(p.output, "supervisor: the process %v, and is restarted\n", how)
}

// Deaths says how the process ended each time that no fault was the cause.
func (p *Process) Deaths() []string {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.deaths[:len(p.deaths):len(p.deaths)]
}

// Close asks the process to end, kills it if it has not within grace, and
// returns when its whole group is gone.
func (p *Process) Close(grace time.Duration) {
	p.mu.Lock()
	if !p.isClosing() {
		close(p.closing)
	}
	p.killed = true
	if p.pid != 0 {
		_ = unix.Kill(p.pid, unix.SIGTERM)
	}
	p.signal(unix.SIGCONT)
	p.changed.Broadcast()
	p.mu.Unlock()
	select {
	case <-p.ended:
	case <-time.After(grace):
		p.Kill()
		<-p.ended
	}
	_ = p.output.Close()
	select {
	case <-p.logged:
	case <-time.After(grace): // something that left the group holds the pipe
	}
}
