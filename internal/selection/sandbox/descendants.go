package sandbox

// All that a worker has started ends with it. Once the worker is dead, no link leads from it to those processes. A process
// group would not do, since a forked worker is in its parent's, and control groups and namespaces need privileges. So each
// worker gets a mark of its own that its descendants inherit. The mark is a soft resource limit that is too high to matter.

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// markVariable carries a Mark from PutOnCommand to Main.
const markVariable = "KESTREL_MARK"

// markResources are the limits that can hold a mark. A confined program cannot change them.
var markResources = []int{unix.RLIMIT_LOCKS, unix.RLIMIT_RSS, unix.RLIMIT_RTTIME}

// Mark tells one process and its descendants from all others.
type Mark struct {
	resource int
	value    uint64
	// ignored has the bits of the value that do not matter.
	ignored uint64
	// made is when the mark was made, and before is the newest process at that time.
	made   time.Time
	before int
}

// The numbers of processes cannot go all the way round in youngFor. So a younger mark can be only on those after its before,
// and if there are no more than fewPids of those, trying each is faster than listing the machine's processes.
const youngFor, fewPids = 500 * time.Millisecond, 1000

// serialBits are the bits in which the marks that one process makes differ.
const serialBits = 1<<26 - 1

var (
	family    = (1<<62 | rand.Uint64()>>2) &^ serialBits
	marksMade atomic.Uint64
)

// NewMark returns a mark that no process has.
func NewMark() (Mark, error) {
	for _, resource := range markResources {
		var limit unix.Rlimit
		if unix.Getrlimit(resource, &limit) == nil && limit.Max == unix.RLIM_INFINITY {
			return Mark{resource: resource, value: family | marksMade.Add(1)&serialBits, made: time.Now(), before: newestPid()}, nil
		}
	}
	return Mark{}, errors.New("to find the processes that algorithms start, Kestrel needs one of `ulimit -Hx`, `ulimit -Hm` and `ulimit -HR` to be unlimited")
}

// PutOn marks a process that has no descendants yet. It fails only if the process is dead, or is not confined.
func (m Mark) PutOn(pid int) error {
	return unix.Prlimit(pid, m.resource, &unix.Rlimit{Cur: m.value, Max: unix.RLIM_INFINITY}, nil)
}

// PutOnCommand has a result of Command mark itself before its program begins.
func (m Mark) PutOnCommand(cmd *exec.Cmd) {
	cmd.Env = append(cmd.Env, fmt.Sprint(markVariable, "=", m.resource, m.value))
}

func takeMark() error {
	text, given := os.LookupEnv(markVariable)
	if !given {
		return nil
	}
	var m Mark
	if _, err := fmt.Sscan(text, &m.resource, &m.value); err != nil {
		return err
	}
	return m.PutOn(0)
}

func (m Mark) isOn(pid int) bool {
	var limit unix.Rlimit
	return unix.Prlimit(pid, m.resource, nil, &limit) == nil && (limit.Cur^m.value)&^m.ignored == 0
}

// haveOneMark reports whether two processes or threads belong to the same marked family.
func haveOneMark(first, second int) bool {
	return slices.ContainsFunc(markResources, func(resource int) bool {
		var limit unix.Rlimit
		isMark := unix.Prlimit(second, resource, nil, &limit) == nil && limit.Cur>>62 == 1
		return isMark && first > 0 && Mark{resource: resource, value: limit.Cur}.isOn(first)
	})
}

// KillAll kills the marked processes, and any that those start meanwhile.
func (m Mark) KillAll() {
	killed := map[int]bool{}
	visit := func(pid int) {
		if !killed[pid] && m.isOn(pid) {
			killed[pid] = true
			m.kill(pid)
		}
	}
	for again := true; again; {
		before, pid := len(killed), newestPid()
		var entries []os.DirEntry
		if time.Since(m.made) < youngFor && pid > m.before && pid-m.before <= fewPids {
			pid = m.before
		} else {
			entries, _ = os.ReadDir("/proc") // it gives all that it could read
		}
		for _, entry := range entries {
			if listed, err := strconv.Atoi(entry.Name()); err == nil {
				visit(listed)
			}
		}
		// A process that has forked and ended since the listing has left a child with a later number.
		newest := newestPid()
		for ; pid < newest; newest = newestPid() {
			for ; pid < newest; pid++ {
				visit(pid + 1)
			}
		}
		again = len(killed) > before || newest < pid // the numbers have wrapped around
	}
}

func newestPid() int {
	text, _ := os.ReadFile("/proc/loadavg") // without it, only the listings count
	line := strings.TrimSpace(string(text))
	pid, _ := strconv.Atoi(line[strings.LastIndexByte(line, ' ')+1:])
	return pid
}

func (m Mark) kill(pid int) {
	p, _ := os.FindProcess(pid) // it never fails on Linux, and its handle cannot pass to another process
	if m.isOn(pid) {
		_ = p.Kill() // it fails only if the process is dead
	}
	_ = p.Release()
}
