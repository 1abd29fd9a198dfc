package supervise

import (
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// Kill sends SIGKILL and returns when the group is gone. The process stays
// down until undo.
func (p *Process) Kill() (undo func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.down++
	p.killed = true
	p.signal(unix.SIGKILL)
	for p.pid != 0 {
		p.changed.Wait()
	}
	return func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.down--
		p.changed.Broadcast()
	}
}

// Pause sends SIGSTOP, and undo SIGCONT.
func (p *Process) Pause() (undo func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.paused++
	p.signal(unix.SIGSTOP)
	return func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		if p.paused--; p.paused == 0 {
			p.signal(unix.SIGCONT)
		}
	}
}

// Freeze is Pause that returns only when every thread has stopped, so that the
// process's files stand still. It gives up waiting after patience.
func (p *Process) Freeze(patience time.Duration) (undo func()) {
	undo = p.Pause()
	for deadline := time.Now().Add(patience); !p.stopped() && time.Now().Before(deadline); {
		time.Sleep(200 * time.Microsecond)
	}
	return undo
}

func (p *Process) stopped() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	threads, _ := procfs.AllThreads(p.pid) // none if it is down
	for _, thread := range threads {
		if stat, err := thread.Stat(); err == nil && stat.State != "T" && stat.State != "Z" {
			return false
		}
	}
	return true
}

// FillDisk makes every write to a file fail, as on a full disk, by setting the
// process's limit on file size to zero. That needs no privilege.
func (p *Process) FillDisk() (undo func(), err error) {
	change := func(by int) error {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.diskFull = max(0, p.diskFull+by)
		return p.limitFiles()
	}
	return func() { _ = change(-1) }, change(+1)
}

// FreeDisk undoes every FillDisk in force.
func (p *Process) FreeDisk() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.diskFull = 0
	_ = p.limitFiles() // it succeeded when the limit was set
}

func (p *Process) limitFiles() error {
	var limit unix.Rlimit
	if err := unix.Getrlimit(unix.RLIMIT_FSIZE, &limit); err != nil || p.pid == 0 {
		return err
	}
	if p.diskFull > 0 {
		limit.Cur = 0
	}
	if err := unix.Prlimit(p.pid, unix.RLIMIT_FSIZE, &limit, nil); err != nil && !errors.Is(err, unix.ESRCH) {
		return os.NewSyscallError("prlimit", err)
	}
	return nil
}

// clockTick is the unit of CPU times in /proc, the same on all Linux ports of Go.
const clockTick = 10 * time.Millisecond

func cpuOf(s procfs.ProcStat) time.Duration {
	return time.Duration(int(s.UTime+s.STime)+s.CUTime+s.CSTime) * clockTick
}

// CPU returns the CPU time that each process has used since Start, with its
// children and its earlier lives.
func CPU(processes []*Process) ([]time.Duration, error) {
	groups, spent := make([]int, len(processes)), make([]time.Duration, len(processes))
	for i, p := range processes {
		p.mu.Lock()
		groups[i], spent[i] = p.pid, p.spent
		p.mu.Unlock()
	}
	all, err := procfs.AllProcs()
	if err != nil {
		return nil, fmt.Errorf("list processes: %w", err)
	}
	living := map[int]time.Duration{}
	for _, proc := range all {
		if s, err := proc.Stat(); err == nil && s.PGRP != 0 {
			living[s.PGRP] += cpuOf(s)
		}
	}
	for i, p := range processes {
		p.mu.Lock()
		spent[i] = max(spent[i]+living[groups[i]], p.spent) // it may have ended meanwhile
		p.mu.Unlock()
	}
	return spent, nil
}
