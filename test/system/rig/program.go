package rig

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"os"
	"os/exec"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// Program is one running command.
type Program struct {
	*exec.Cmd
	mu     sync.Mutex
	output bytes.Buffer
}

// Write collects the program's standard output and standard error.
func (p *Program) Write(b []byte) (int, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.output.Write(b)
}

// String returns the program's output so far.
func (p *Program) String() string {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.output.String()
}

// Start starts `kestrel` with the arguments in line, which are split at spaces.
func (s Scratch) Start(line string) *Program {
	s.Helper()
	self, err := os.Executable()
	if err != nil {
		s.Fatal(err)
	}
	return s.StartAs(self, line)
}

// StartAs is [Scratch.Start] for another executable. The program is killed after five minutes, or when the test ends.
func (s Scratch) StartAs(executable, line string) *Program {
	s.Helper()
	ctx, cancel := context.WithTimeout(s.Context(), 5*time.Minute)
	s.Cleanup(cancel)
	p := &Program{Cmd: exec.CommandContext(ctx, executable, strings.Fields(line)...)}
	p.Dir, p.Stdout, p.Stderr = s.Dir, p, p
	p.Env = append(os.Environ(), scratchVariable+"="+s.Dir, "TMPDIR="+s.Path("tmp"), "KESTREL_DIR=", "KESTREL_SITE=", "GORACE=atexit_sleep_ms=0 halt_on_error=1")
	p.Env = append(p.Env, s.Env...)
	p.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	if err := p.Start(); err != nil {
		s.Fatal(err)
	}
	s.Cleanup(func() { s.showIfFailed(p, line) })
	return p
}

// Await returns once the program has printed text.
func (s Scratch) Await(p *Program, text string) {
	s.Helper()
	s.Eventually(text, func() bool { return strings.Contains(p.String(), text) || p.hasEnded() })
	if strings.Contains(p.String(), text) {
		return
	}
	_ = p.Wait() // this collects the rest of the output
	if !strings.Contains(p.String(), text) {
		s.Fatalf("ended (%v) without printing %q:\n%s", p.ProcessState, text, p)
	}
}

// hasEnded reports whether the program's own process has exited. The exit status can still be collected afterwards.
func (p *Program) hasEnded() bool {
	var info unix.Siginfo
	err := unix.Waitid(unix.P_PID, p.Process.Pid, &info, unix.WEXITED|unix.WNOHANG|unix.WNOWAIT, nil)
	return errors.Is(err, unix.ECHILD) || info.Signo != 0
}

// Finish returns the program's output, once it has exited with the given status. A signal gives the status -1.
func (s Scratch) Finish(p *Program, status int) string {
	s.Helper()
	_ = p.Wait() // the status tells
	if got := p.ProcessState.ExitCode(); got != status {
		s.Fatalf("%v: exit status %d, want %d\n%s", p.Args[1:], got, status, p)
	}
	return p.String()
}

// Run runs a `kestrel` command, which must exit with the given status, and returns its output.
func (s Scratch) Run(line string, status int) string {
	s.Helper()
	return s.Finish(s.Start(line), status)
}

// Signal sends a signal to the program.
func (s Scratch) Signal(p *Program, signal os.Signal) {
	s.Helper()
	if err := p.Process.Signal(signal); err != nil {
		s.Fatal(err)
	}
}

// rowsIn decodes the lines of JSON among a command's output.
func rowsIn[Row any](output string) (rows []Row) {
	for line := range strings.Lines(output) {
		var row Row
		if json.Unmarshal([]byte(line), &row) == nil {
			rows = append(rows, row)
		}
	}
	return rows
}
