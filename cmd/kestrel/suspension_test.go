package main

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"
)

// socketsOf lists the inodes of a program's sockets.
func socketsOf(p *program) (inodes []string) {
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
func (m *machines) stopIfConnected(p *program, host int) bool {
	if len(socketsOf(p)) == 0 {
		return false
	}
	m.signal(p, syscall.SIGSTOP)
	var a, b, c int
	_, _ = fmt.Sscanf(m.net, "%d.%d.%d.", &a, &b, &c)
	table, _ := os.ReadFile("/proc/net/tcp")
	sockets := socketsOf(p)
	for line := range strings.Lines(string(table)) {
		if fields := strings.Fields(line); strings.HasPrefix(fields[2], fmt.Sprintf("%02X%02X%02X%02X:", host, c, b, a)) && slices.Contains(sockets, fields[9]) {
			return true
		}
	}
	m.signal(p, syscall.SIGCONT)
	return false
}

func TestAReaderThatWasSuspendedBlamesNoNode(t *testing.T) {
	t.Parallel()
	m := startMachines(t, small, false)
	m.do("run stop --drain")
	want := m.do("events --json")
	// Each node is stopped only until the reader is waiting for it. The reader then stays stopped past its timeout.
	for _, c := range []struct {
		node    string
		host    int
		timeout time.Duration
	}{{"store-0", 5, 3 * time.Second}, {"control-0", 7, 15 * time.Second}} {
		m.signal(m.nodes[c.node], syscall.SIGSTOP)
		reader := m.start("events --json --site site.yaml")
		m.eventually("the reader's connection", func() bool { return m.stopIfConnected(reader, c.host) })
		m.signal(m.nodes[c.node], syscall.SIGCONT)
		time.Sleep(c.timeout + time.Second/2)
		m.signal(reader, syscall.SIGCONT)
		if got := m.finish(reader, 0); got != want {
			t.Errorf("suspended while it waited for %s, the reader printed\n%s", c.node, got)
		}
	}
}
