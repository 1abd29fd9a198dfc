package fill

import (
	"os"
	"strings"

	"github.com/prometheus/procfs"
)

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
