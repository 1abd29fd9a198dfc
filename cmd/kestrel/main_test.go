package main

import (
	"bytes"
	"context"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"
)

// These tests use the program as a user does. The test binary stands in for it
// when this variable is set, which every process that it starts inherits.
const scratchVariable = "KESTREL_TEST_SCRATCH"

// coresPerSite is the processors that each test gets. Most start a site of a dozen processes, which runs by the clock.
const coresPerSite = 4

func TestMain(m *testing.M) {
	if os.Getenv(scratchVariable) != "" {
		main()
	}
	// This is only the default, since the command line is parsed later.
	if err := flag.Set("test.parallel", strconv.Itoa(max(1, runtime.GOMAXPROCS(0)/coresPerSite))); err != nil {
		panic(err)
	}
	m.Run()
}

// small is a detector and cluster that a loaded 2-core machine can run under the
// race detector. Speed is not what these tests check, so residence is free.
const small = `
rate: 200
detector: {boards: 24, event_bytes: 8000}
busy: {fraction: 0}
menu: {stage1_pass: 0.1, saved: 0.03}
readout_buffer: 2m
block: 500ms
cluster: {readout: 2, farm: 2, store: 3, control: 1}
expect: {max_residence: 2m, spill: allowed}
`

// scratch is a working folder. No process started in it may outlive the test.
type scratch struct {
	*testing.T
	dir string
	env []string // for the programs that it starts
}

func newScratch(t *testing.T) scratch {
	s := scratch{T: t, dir: t.TempDir()}
	if err := os.Mkdir(s.path("tmp"), 0o700); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(s.awaitNoProcess)
	return s
}

func (s scratch) path(name string) string { return filepath.Join(s.dir, name) }

// newTape makes a folder for transferred runs. The scratch folder may be in memory, and runs are freed only to a disk.
func (s scratch) newTape() string {
	s.Helper()
	tape, err := os.MkdirTemp("/var/tmp", "kestrel-tape-")
	if err != nil {
		s.Fatal(err)
	}
	s.Cleanup(func() { _ = os.RemoveAll(tape) })
	return tape
}

func (s scratch) write(name, text string) {
	s.Helper()
	if err := os.WriteFile(s.path(name), []byte(text), 0o600); err != nil {
		s.Fatal(err)
	}
}

// states returns the state of each living process that was started here.
func (s scratch) states() (states []string) {
	all, err := procfs.AllProcs()
	if err != nil {
		s.Fatal(err)
	}
	for _, proc := range all {
		environment, _ := proc.Environ()
		if stat, err := proc.Stat(); err == nil && slices.Contains(environment, scratchVariable+"="+s.dir) {
			states = append(states, stat.State)
		}
	}
	return states
}

func (s scratch) awaitNoProcess() {
	s.eventually("every process gone", func() bool { return len(s.states()) == 0 })
}

func (s scratch) eventually(what string, holds func() bool) {
	s.Helper()
	for deadline := time.Now().Add(2 * time.Minute); !holds(); time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			s.Fatalf("never saw %s", what)
		}
	}
}

// program is one running command, with its output so far.
type program struct {
	*exec.Cmd
	mu     sync.Mutex
	output bytes.Buffer
}

func (p *program) Write(b []byte) (int, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.output.Write(b)
}

func (p *program) String() string {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.output.String()
}

func (s scratch) start(line string) *program {
	s.Helper()
	self, err := os.Executable()
	if err != nil {
		s.Fatal(err)
	}
	return s.startAs(self, line)
}

func (s scratch) startAs(self, line string) *program {
	s.Helper()
	ctx, cancel := context.WithTimeout(s.Context(), 5*time.Minute)
	s.Cleanup(cancel)
	p := &program{Cmd: exec.CommandContext(ctx, self, strings.Fields(line)...)}
	p.Dir, p.Stdout, p.Stderr = s.dir, p, p
	p.Env = append(os.Environ(), scratchVariable+"="+s.dir, "TMPDIR="+s.path("tmp"), "KESTREL_DIR=", "KESTREL_SITE=", "GORACE=atexit_sleep_ms=0 halt_on_error=1")
	p.Env = append(p.Env, s.env...)
	p.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	if err := p.Start(); err != nil {
		s.Fatal(err)
	}
	return p
}

// await returns once the program has printed text.
func (s scratch) await(p *program, text string) {
	s.Helper()
	s.eventually(text, func() bool { return strings.Contains(p.String(), text) || len(s.states()) == 0 })
	if !strings.Contains(p.String(), text) {
		s.Fatalf("ended without printing %q:\n%s", text, p)
	}
}

// finish returns the program's output, once it has exited with the given status.
func (s scratch) finish(p *program, status int) string {
	s.Helper()
	_ = p.Wait()
	if got := p.ProcessState.ExitCode(); got != status {
		s.Fatalf("%v: exit status %d, want %d\n%s", p.Args[1:], got, status, p)
	}
	return p.String()
}

func (s scratch) run(line string, status int) string {
	s.Helper()
	return s.finish(s.start(line), status)
}

func (s scratch) signal(p *program, signal os.Signal) {
	s.Helper()
	if err := p.Process.Signal(signal); err != nil {
		s.Fatal(err)
	}
}
