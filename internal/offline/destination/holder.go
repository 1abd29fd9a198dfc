package destination

import (
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// lockName is the file that says who is writing.
const lockName = ".lock"

// holder is the content of a lock. A bucket's lock is released by writing one with no Token, since a bucket may forbid deleting.
type holder struct {
	Token string `json:"token,omitempty"` // drawn for each time that the lock is taken
	Beat  uint64 `json:"beat"`            // rises each time that the holder shows that it lives
	Asked bool   `json:"asked,omitempty"` // another writer wants to know whether the holder lives
	Turn  Turn   `json:"turn,omitzero"`
	Host  string `json:"host,omitempty"`
	// Machine, Process and Started let a writer on the same machine see at once whether the holder still exists.
	Machine string `json:"machine,omitempty"` // the boot, and the namespace of process IDs
	Process int    `json:"process,omitempty"`
	Started uint64 `json:"started,omitempty"` // in clock ticks since the boot
}

// thisProcess describes this process as a lock's holder. It leaves out whatever it cannot learn, which only makes a
// successor wait longer.
func thisProcess() holder {
	h := holder{Token: rand.Text(), Process: os.Getpid()}
	h.Host, _ = os.Hostname()
	boot, noBoot := os.ReadFile("/proc/sys/kernel/random/boot_id")
	namespace, noNamespace := os.Readlink("/proc/self/ns/pid")
	if stat, err := processStat(procfs.DefaultMountPoint, h.Process); errors.Join(err, noBoot, noNamespace) == nil {
		h.Machine, h.Started = strings.TrimSpace(string(boot))+" "+namespace, stat.Starttime
	}
	return h
}

func processStat(proc string, pid int) (procfs.ProcStat, error) {
	all, err := procfs.NewFS(proc)
	if err != nil {
		return procfs.ProcStat{}, err
	}
	process, err := all.Proc(pid)
	if err != nil {
		return procfs.ProcStat{}, err
	}
	return process.Stat()
}

// fate is what a writer can tell of a lock's holder without asking it.
type fate int

const (
	unknown fate = iota
	lives
	ended
)

// fateOf says whether the process of another holder has ended.
func (h holder) fateOf(other holder) fate {
	if other.Machine == "" || other.Machine != h.Machine {
		return unknown
	}
	return other.fateIn(procfs.DefaultMountPoint)
}

// fateIn looks for the holder in a proc file system. That may hide other users' processes, so only the kernel's answer
// to the null signal shows that there is no such process.
func (h holder) fateIn(proc string) fate {
	switch stat, err := processStat(proc, h.Process); {
	case err == nil && stat.Starttime == h.Started && stat.State != "Z":
		return lives
	case err == nil || errors.Is(unix.Kill(h.Process, 0), unix.ESRCH):
		return ended
	}
	return unknown
}

// busy is the refusal that a second writer gets.
func (h holder) busy(place string) error {
	who := "another command"
	if h.Process != 0 {
		who = fmt.Sprintf("process %d on %s", h.Process, h.Host)
	}
	return fmt.Errorf("%s is being written by %s, and %w; wait for that to end, or choose another folder", place, who, ErrBusy)
}

func lockLost(place string) error {
	return fmt.Errorf("the lock of %s has vanished or was taken over, and %w; run the command again to check what is there", place, ErrBusy)
}
