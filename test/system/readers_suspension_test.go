package system

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"valmont.example/kestrel/test/system/rig"
)

// socketsOf lists the inodes of a program's sockets.
func socketsOf(p *rig.Program) (inodes []string) {
	files, _ := filepath.Glob(fmt.Sprint("/proc/", p.Process.Pid, "/fd/*"))
	for _, file := range files {
		if target, _ := os.Readlink(file); strings.HasPrefix(target, "socket:[") {
			inodes = append(inodes, strings.Trim(target, "socket:[]"))
		}
	}
	return inodes
}

// stopIfConnected stops the program if it has a connection to a machine's last byte of address.
// The program is stopped during the look too, since a busy machine takes longer to list its connections than this one lasts.
func stopIfConnected(m *rig.Machines, p *rig.Program, host int) bool {
	if len(socketsOf(p)) == 0 {
		return false
	}
	m.Signal(p, syscall.SIGSTOP)
	var a, b, c int
	_, _ = fmt.Sscanf(m.Net, "%d.%d.%d.", &a, &b, &c)
	table, _ := os.ReadFile("/proc/net/tcp")
	sockets := socketsOf(p)
	for line := range strings.Lines(string(table)) {
		if fields := strings.Fields(line); strings.HasPrefix(fields[2], fmt.Sprintf("%02X%02X%02X%02X:", host, c, b, a)) && slices.Contains(sockets, fields[9]) {
			return true
		}
	}
	m.Signal(p, syscall.SIGCONT)
	return false
}

func TestAReaderThatWasSuspendedBlamesNoNode(t *testing.T) {
	t.Parallel()
	m := rig.StartMachines(t, rig.Small, false)
	m.Do("run stop --drain")
	want := m.Do("events --json")
	// Each node is stopped only until the reader is waiting for it. The reader then stays stopped past its timeout.
	for _, c := range []struct {
		node    string
		host    int
		timeout time.Duration
	}{{"store-0", 5, 3 * time.Second}, {"control-0", 7, 15 * time.Second}} {
		m.Signal(m.Programs[c.node], syscall.SIGSTOP)
		reader := m.Start("events --json --site site.yaml")
		m.Eventually("the reader's connection", func() bool { return stopIfConnected(m, reader, c.host) })
		m.Signal(m.Programs[c.node], syscall.SIGCONT)
		time.Sleep(c.timeout + time.Second/2)
		m.Signal(reader, syscall.SIGCONT)
		if got := m.Finish(reader, 0); got != want {
			t.Errorf("suspended while it waited for %s, the reader printed\n%s", c.node, got)
		}
	}
}
