package launch

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"os"
	"runtime"
	"time"

	"github.com/KimMachineGun/automemlimit/memlimit"
	"github.com/dustin/go-humanize"
	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"valmont.example/kestrel/internal/emulator/collision"
	"valmont.example/kestrel/internal/farm"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/site/sitefile"
)

// Cores is how many processors this machine lets us use, container limits included.
func Cores() int { return runtime.GOMAXPROCS(0) }

// shareOfCores is the GOMAXPROCS of a role's processes among the nodes of one machine. Threads
// beyond a process's need spin and wake each other, so the roles divide the cores, and the farm
// counts twice. The one extra lets a process take up the slack of a dead one.
// Readouts that outnumber the cores get one each: a second thread is woken for every grant.
func shareOfCores(role site.Role, cores int, nodes []site.Node) int {
	processes, parts := map[site.Role]int{}, map[site.Role]int{}
	for _, n := range nodes {
		processes[n.Role]++
		if parts[n.Role] = 1; n.Role == site.Farm {
			parts[n.Role] = 2
		}
	}
	if role == site.Readout && processes[role] >= cores {
		return 1
	}
	all := 0
	for _, n := range parts {
		all += n
	}
	return min(cores, max(2, cores*parts[role]/(all*processes[role])+1))
}

// niceness is how far a role's priority is lowered among the nodes of one machine.
func niceness(role site.Role, cores int, nodes []site.Node) int {
	if role == site.Readout && site.Crowded(nodes, cores) {
		return 5
	}
	return 0
}

// timerSlack is how late the kernel may end a node's timed waits. Every ordinary system call sets Go's monitor thread
// polling at intervals of 20 µs plus the slack, which is 50 µs by default (journal/parking-and-waking.md).
// Go's own timers count in whole milliseconds, so they lose little. On a crowded machine a thousand processes poll, and
// a thread waits for longer than this for a core anyway (journal/riding-through-faults.md).
func timerSlack(cores int, nodes []site.Node) time.Duration {
	if site.Crowded(nodes, cores) {
		return 3 * time.Millisecond
	}
	return 500 * time.Microsecond
}

// ErrMemory refuses a rate that is too high for this machine.
var ErrMemory = errors.New("not enough memory")

// processBytes is about what a node's own process needs, apart from the memory that it sets aside for events.
const processBytes = 48 << 20

// CheckMemory refuses nodes that cannot fit, before the kernel refuses them by killing something.
func CheckMemory(s *sitefile.File, nodes []site.Node, available uint64) error {
	var rings, farmBytes, libraries uint64
	var generated float64 // bytes of each event
	for _, n := range nodes {
		switch {
		case n.Role == site.Farm:
			farmBytes += farm.StartBytes(s.Site, cmp.Or(n.Workers, shareOfCores(n.Role, Cores(), nodes)))
		case n.Role == site.Readout && !boardProgramRuns(s.NodeDir(n)): // or else its memory is taken already
			rings += uint64(s.MemoryBytes(n))
			generated += s.RecordBytes(n)
		}
	}
	// The generator has a library of this machine's boards, and the audit one of all.
	// Each is held twice while it is laid out as fragments.
	if s.Synthetic() && generated > 0 {
		libraries = uint64(2 * (generated + float64(s.EventBytes())) * float64(cmp.Or(s.Scenario.Play.Events, collision.Generated())))
	}
	if need := rings + farmBytes + libraries + uint64(len(nodes))*processBytes; need > available {
		return fmt.Errorf("%w: this machine has %s free and needs %s, of which %s hold %v of beam at %s events/s, %s the farm's slices and workers, and %s the simulated collisions; lower the rate, readout_buffer, event_bytes or the number of farm nodes",
			ErrMemory, humanize.IBytes(available), humanize.IBytes(need), humanize.IBytes(rings), s.ReadoutBuffer, humanize.Commaf(math.Round(s.PeakRate*1000)/1000),
			humanize.IBytes(farmBytes), humanize.IBytes(libraries))
	}
	return nil
}

// boardProgramRuns reports whether a board program has outlived its readout. It holds a lock on the readout's folder.
func boardProgramRuns(dir string) bool {
	folder, err := os.Open(dir)
	if err != nil {
		return false
	}
	defer func() { _ = folder.Close() }() // only locked
	return errors.Is(unix.Flock(int(folder.Fd()), unix.LOCK_SH|unix.LOCK_NB), unix.EWOULDBLOCK)
}

// AvailableMemory is what the machine has free, or the limit of this process's
// control groups if that is less. It is unbounded if neither can be read.
func AvailableMemory() uint64 {
	available := ^uint64(0)
	if proc, err := procfs.NewDefaultFS(); err == nil {
		if info, err := proc.Meminfo(); err == nil && info.MemAvailableBytes != nil {
			available = *info.MemAvailableBytes
		}
	}
	if limit, err := memlimit.FromCgroup(); err == nil {
		available = min(available, limit)
	}
	return available
}
