package supervise

import (
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"
)

// start runs a shell script in a folder of its own, and returns the log's path.
func start(t *testing.T, script string) (*Process, string) {
	t.Helper()
	dir := t.TempDir()
	log := filepath.Join(dir, "log")
	p, err := Start(Config{Path: "/bin/sh", Args: []string{"sh", "-c", "cd " + dir + "; " + script}, Env: os.Environ(), Log: log})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { p.Close(100 * time.Millisecond) })
	return p, log
}

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(30 * time.Second); !holds(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("never saw %s", what)
		}
	}
}

func logged(log, text string, times int) func() bool {
	return func() bool {
		all, _ := os.ReadFile(log)
		return strings.Count(string(all), text) >= times
	}
}

func (p *Process) group() int {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.pid
}

func TestRestartsWhatDiesByItself(t *testing.T) {
	p, log := start(t, "echo started; exit 3")
	eventually(t, "a third start", logged(log, "started\n", 3))
	eventually(t, "its deaths", func() bool { return len(p.Deaths()) >= 2 })
	if got := p.Deaths()[0]; got != "exited with status 3" {
		t.Errorf("death: %q", got)
	}
}

func TestKillTakesChildrenAndKeepsTheirCPUTime(t *testing.T) {
	p, log := start(t, "(while :; do :; done) & echo started; wait")
	cpu := func() time.Duration {
		times, err := CPU([]*Process{p})
		if err != nil {
			t.Fatal(err)
		}
		return times[0]
	}
	eventually(t, "the child's CPU time", func() bool { return cpu() >= 100*time.Millisecond })
	group := p.group()
	first, second := p.Kill(), p.Kill()
	if err := syscall.Kill(-group, 0); err != syscall.ESRCH {
		t.Errorf("the group outlived Kill: %v", err)
	}
	if got := cpu(); got < 100*time.Millisecond {
		t.Errorf("CPU time fell to %v", got)
	}
	first()
	time.Sleep(50 * time.Millisecond)
	if p.group() != 0 {
		t.Error("restarted while a second kill was in force")
	}
	second()
	eventually(t, "a restart", logged(log, "started\n", 2))
	if deaths := p.Deaths(); len(deaths) > 0 {
		t.Errorf("a kill counted as a death: %v", deaths)
	}
}

func TestFreezeStopsAndCloseEndsAStoppedProcess(t *testing.T) {
	p, log := start(t, "trap '' TERM; echo started; while :; do :; done")
	eventually(t, "the start", logged(log, "started", 1))
	p.Freeze(30 * time.Second)
	group := p.group()
	proc, err := procfs.NewProc(group)
	if err != nil {
		t.Fatal(err)
	}
	if stat, err := proc.Stat(); err != nil || stat.State != "T" {
		t.Errorf("state %q, %v", stat.State, err)
	}
	p.Close(10 * time.Millisecond)
	if err := syscall.Kill(-group, 0); err != syscall.ESRCH {
		t.Errorf("the group outlived Close: %v", err)
	}
}

func TestFillDiskFailsWritesAndKeepsTheLog(t *testing.T) {
	p, log := start(t, "trap '' XFSZ; while :; do if echo x >>data; then echo wrote; else echo refused; fi; sleep 0.01; done")
	eventually(t, "a write", logged(log, "wrote", 1))
	undo, err := p.FillDisk()
	if err != nil {
		t.Fatal(err)
	}
	eventually(t, "a refused write", logged(log, "refused", 1))
	undo()
	eventually(t, "a write after a refused one", logged(log, "refused\nwrote", 1))
}

func TestAProcessRunsThoughItsLogCannotBeOpened(t *testing.T) {
	dir := t.TempDir()
	ran := filepath.Join(dir, "ran")
	p, err := Start(Config{Path: "/bin/sh", Args: []string{"sh", "-c", "echo yes > " + ran + "; sleep 60"}, Env: os.Environ(), Log: dir})
	if err != nil {
		t.Fatal(err)
	}
	defer p.Close(100 * time.Millisecond)
	eventually(t, "its start", logged(ran, "yes", 1))
}
