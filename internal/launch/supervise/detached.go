package supervise

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// Detached follows the programs that nodes start in process groups of their own, and that
// outlive them. Each is known by the folder that it works in.
type Detached struct {
	folders []string
	cpu     map[life]time.Duration // as last seen
}

// life identifies a process, and tells it from a later one with the same ID.
type life struct {
	pid     int
	started uint64
}

// Add follows the programs in a folder, which exists.
func (d *Detached) Add(folder string) {
	if path, err := filepath.EvalSymlinks(folder); err == nil {
		d.folders, d.cpu = append(d.folders, path), map[life]time.Duration{}
	}
}

// running lists the group leaders that work in one of the folders and hold a lock on it. A user's shell that has merely
// changed to the folder holds none, and nor does a command that reads it.
func (d *Detached) running() (found []procfs.ProcStat) {
	all, _ := procfs.AllProcs() // none without /proc
	for _, proc := range all {
		if folder, _ := proc.Cwd(); slices.Contains(d.folders, folder) {
			if stat, err := proc.Stat(); err == nil && stat.PGRP == stat.PID && locks(proc.PID, folder) {
				found = append(found, stat)
			}
		}
	}
	return found
}

// locks reports whether a process has a folder open with a lock.
func locks(pid int, folder string) bool {
	descriptors, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", pid))
	return slices.ContainsFunc(descriptors, func(descriptor string) bool {
		if target, _ := os.Readlink(descriptor); target != folder {
			return false
		}
		info, _ := os.ReadFile(strings.Replace(descriptor, "/fd/", "/fdinfo/", 1))
		return bytes.Contains(info, []byte("FLOCK"))
	})
}

// CPU is the time that the programs have used. One that has ended counts as last seen.
func (d *Detached) CPU() (spent time.Duration) {
	for _, s := range d.running() {
		d.cpu[life{s.PID, s.Starttime}] = cpuOf(s)
	}
	for _, t := range d.cpu {
		spent += t
	}
	return spent
}

// Kill ends the programs. It waits for those that the caller has adopted, which happens once their nodes are gone, so
// their memory is free when it returns.
func (d *Detached) Kill() {
	programs := d.running()
	for _, s := range programs {
		_ = unix.Kill(-s.PID, unix.SIGKILL) // it may be gone already
	}
	for _, s := range programs {
		_, _ = unix.Wait4(s.PID, nil, 0, nil)
	}
}
