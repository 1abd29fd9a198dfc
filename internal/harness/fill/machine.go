package fill

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"strings"

	"github.com/KimMachineGun/automemlimit/memlimit"
	"github.com/dustin/go-humanize"
	"github.com/prometheus/procfs"

	"valmont.example/kestrel/internal/emulator/collision"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/site/sitefile"
)

// cores is how many processors this machine lets us use, container limits included.
func cores() int { return runtime.GOMAXPROCS(0) }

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

// ErrMemory refuses a rate that is too high for this machine.
var ErrMemory = errors.New("not enough memory")

// processBytes is about what a node needs apart from a readout's buffer.
const processBytes = 48 << 20

// checkMemory refuses a fill whose readout buffers cannot fit, before the kernel
// refuses it by killing something.
func checkMemory(s *sitefile.File, nodes []site.Node, available uint64) error {
	sc, boardBytes := s.Scenario, s.Scenario.BoardBytes()
	var eventBytes float64
	for _, n := range nodes {
		for _, bytes := range boardBytes[n.FirstBoard : n.FirstBoard+n.Boards] {
			eventBytes += bytes
		}
	}
	buffers := uint64(eventBytes * sc.PeakRate() * sc.ReadoutBuffer.Seconds())
	// The generator has a library of this machine's boards, and the audit one of all.
	// Each is held twice while it is laid out as fragments.
	var libraries uint64
	if eventBytes > 0 {
		libraries = uint64(2 * (eventBytes + float64(sc.Detector.EventBytes)) * float64(collision.Generated()))
	}
	if need := buffers + libraries + uint64(len(nodes))*processBytes; need > available {
		return fmt.Errorf("%w: this machine has %s free and needs %s, of which %s hold %v of beam at %s events/s and %s the simulated collisions; lower the rate, readout_buffer or event_bytes",
			ErrMemory, humanize.IBytes(available), humanize.IBytes(need), humanize.IBytes(buffers), sc.ReadoutBuffer, humanize.Commaf(round(sc.PeakRate())), humanize.IBytes(libraries))
	}
	return nil
}

// availableMemory is what the machine has free, or the limit of this process's
// control groups if that is less. It is unbounded if neither can be read.
func availableMemory() uint64 {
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

// tcpCounts is the kernel's tally for a whole network namespace, other programs'
// connections included.
type tcpCounts struct {
	Namespace   string `json:"namespace"` // so that hosts which share one are counted once
	Retransmits uint64 `json:"retransmits"`
	Timeouts    uint64 `json:"timeouts"`
}

// readTCPCounts gives zero for what the kernel does not tell.
func readTCPCounts() tcpCounts {
	boot, _ := os.ReadFile("/proc/sys/kernel/random/boot_id")
	namespace, _ := os.Readlink("/proc/self/ns/net")
	hostname, _ := os.Hostname() // machines cloned while running have one boot ID
	counts := tcpCounts{Namespace: hostname + " " + strings.TrimSpace(string(boot)) + " " + namespace}
	self, err := procfs.Self()
	if err != nil {
		return counts
	}
	if snmp, err := self.Snmp(); err == nil && snmp.RetransSegs != nil {
		counts.Retransmits = uint64(*snmp.RetransSegs)
	}
	if netstat, err := self.Netstat(); err == nil && netstat.TCPTimeouts != nil {
		counts.Timeouts = uint64(*netstat.TCPTimeouts)
	}
	return counts
}
