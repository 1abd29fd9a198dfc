package supervise

import (
	"path/filepath"
	"slices"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// Detached follows the programs that nodes start in sessions of their own, and that
// outlive them. Each is known by the folder that it works in.
type Detached struct {
	folders []string
	cpu     map[life]time.Duration // as last seen
}

// life tells a process from a later one with its ID.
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

// running lists the leaders of sessions that work in the folders and hold them open.
// A user's shell that has merely gone there does not.
func (d *Detached) running() (found []procfs.ProcStat) {
	all, _ := procfs.AllProcs() // none without /proc
	for _, proc := range all {
		if folder, _ := proc.Cwd(); slices.Contains(d.folders, folder) {
			open, _ := proc.FileDescriptorTargets()
			if stat, err := proc.Stat(); err == nil && stat.Session == stat.PID && slices.Contains(open, folder) {
				found = append(found, stat)
			}
		}
	}
	return found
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

// Kill ends the programs. It waits for those that the caller has adopted, as it has
// once their nodes are gone, so that their memory is free when it returns.
func (d *Detached) Kill() {
	programs := d.running()
	for _, s := range programs {
		_ = unix.Kill(-s.PID, unix.SIGKILL) // it may be gone already
	}
	for _, s := range programs {
		_, _ = unix.Wait4(s.PID, nil, 0, nil)
	}
}
