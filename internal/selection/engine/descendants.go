package engine

// All that a worker has started ends with it. Once the worker is dead, no link leads from it to those processes. A process
// group would not do, since a forked worker is in its parent's, and control groups and namespaces need privileges. So each
// worker gets a random mark that its descendants inherit. The mark is its soft limit on file locks, which Linux ignores.

import (
	"math/rand/v2"
	"os"
	"strconv"

	"golang.org/x/sys/unix"
)

// mark is 0 for a process that could not be marked.
type mark uint64

func newMark(pid int) mark {
	m := 1<<62 | rand.Uint64()>>2
	if unix.Prlimit(pid, unix.RLIMIT_LOCKS, &unix.Rlimit{Cur: m, Max: unix.RLIM_INFINITY}, nil) != nil {
		return 0
	}
	return mark(m)
}

func (m mark) isOn(pid int) bool {
	var limit unix.Rlimit
	return unix.Prlimit(pid, unix.RLIMIT_LOCKS, nil, &limit) == nil && mark(limit.Cur) == m
}

// killAll kills the marked processes, and any that those start meanwhile.
func (m mark) killAll() {
	killed := map[int]bool{}
	for before := -1; m != 0 && len(killed) > before; {
		before = len(killed)
		entries, _ := os.ReadDir("/proc") // it gives all that it could read
		for _, entry := range entries {
			if pid, err := strconv.Atoi(entry.Name()); err == nil && !killed[pid] && m.isOn(pid) {
				killed[pid] = true
				m.kill(pid)
			}
		}
	}
}

func (m mark) kill(pid int) {
	p, _ := os.FindProcess(pid) // it never fails on Linux, and its handle cannot pass to another process
	if m.isOn(pid) {
		_ = p.Kill() // it fails only if the process is dead
	}
	_ = p.Release()
}
