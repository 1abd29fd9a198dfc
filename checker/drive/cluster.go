package drive

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"syscall"
	"time"

	"valmont.example/kestrel-checker/record"
)

const racks = 3

const siteTemplate = `racks: 3
readout: ["%[1]s.[10-%[2]d]"]
farm: [{hosts: "%[1]s.[100-%[3]d]", workers: 1}]
store: ["%[1]s.[200-205]"]
control: ["%[1]s.[220-222]"]
scenario:
  rate: %[4]d
  detector: {boards: %[5]d, event_bytes: %[6]d}
  buffer_bytes: %[7]d
`

// A cluster is the node processes that the checker started, on loopback addresses of their own.
type cluster struct {
	binary, dir string
	images      bool // nodes have file systems of their own
	died        func(node string)

	starting  sync.Mutex // held while disks are changed
	mu        sync.Mutex
	running   map[string]*process
	downSince map[string]time.Time // of the nodes that are dead or paused
	outages   []record.Outage      // those that have ended
}

type process struct {
	pid  int
	gone chan struct{}
}

// claimSubnet finds a loopback /24 that no other checker is using. It is ours until the listener is closed.
func claimSubnet() (subnet string, claim net.Listener, err error) {
	for range 100 {
		subnet = fmt.Sprintf("127.%d.%d", 200+rand.IntN(50), rand.IntN(256))
		if claim, err = net.Listen("tcp", subnet+".1:11299"); err == nil {
			break
		}
	}
	return subnet, claim, err
}

func writeSite(path, subnet string, c Config) error {
	text := fmt.Sprintf(siteTemplate, subnet, 9+c.Readouts, 99+c.Farms, c.Rate, c.Boards, c.EventBytes, c.BufferBytes)
	if c.Drill.overloads() {
		// The cost is set so that the beam, in which seven blocks of nine are full, keeps half of the farm's workers
		// busy. The spill lasts two seconds.
		cost := time.Duration(9*c.Farms) * time.Second / time.Duration(2*7*c.Rate)
		text += fmt.Sprintf("  cost: {stage1: %v}\n  spill_bytes: %d\n", cost, 2*c.Rate*c.EventBytes/c.Readouts)
	}
	return os.WriteFile(path, []byte(text), 0o644)
}

// start starts a node in a process group of its own, unless it is running.
func (c *cluster) start(n record.Node) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.running[n.Name()] != nil {
		return nil
	}
	log, err := os.OpenFile(filepath.Join(c.dir, n.Name()+".log"), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o644)
	if err != nil {
		return err
	}
	c.noteUp(n)
	cmd := exec.Command(c.binary, n.Role, "--site", filepath.Join(c.dir, "site.yaml"), "--index", fmt.Sprint(n.Index))
	cmd.Stdout, cmd.Stderr = log, log
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	if err := cmd.Start(); err != nil {
		return errors.Join(err, log.Close())
	}
	p := &process{cmd.Process.Pid, make(chan struct{})}
	c.running[n.Name()] = p
	go func() {
		defer close(p.gone)
		err := cmd.Wait()
		c.mu.Lock()
		defer c.mu.Unlock()
		if c.running[n.Name()] == p {
			delete(c.running, n.Name())
			c.died(fmt.Sprintf("%s: %v", n.Name(), err))
		}
	}()
	return log.Close()
}

// signal signals the nodes that are running, and their children.
func (c *cluster) signal(nodes []record.Node, sig syscall.Signal) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, n := range nodes {
		if p := c.running[n.Name()]; p != nil {
			if sig == syscall.SIGCONT {
				c.noteUp(n)
			}
			_ = syscall.Kill(-p.pid, sig) // it may just have died, which start reports
			if sig == syscall.SIGSTOP {
				c.noteDown(n)
			}
		}
	}
}

// kill kills the nodes at once, and waits until they are gone.
func (c *cluster) kill(nodes []record.Node) {
	var killed []*process
	c.mu.Lock()
	for _, n := range nodes {
		if p := c.running[n.Name()]; p != nil {
			delete(c.running, n.Name())
			_ = syscall.Kill(-p.pid, syscall.SIGKILL) // it may just have died
			c.noteDown(n)
			killed = append(killed, p)
		}
	}
	c.mu.Unlock()
	for _, p := range killed {
		<-p.gone
	}
}

// noteDown and noteUp record outages. The caller holds c.mu.
func (c *cluster) noteDown(n record.Node) {
	if _, down := c.downSince[n.Name()]; !down {
		c.downSince[n.Name()] = time.Now()
	}
}

func (c *cluster) noteUp(n record.Node) {
	if since, down := c.downSince[n.Name()]; down {
		c.outages = append(c.outages, record.Outage{Node: n.Name(), From: since, Until: time.Now()})
		delete(c.downSince, n.Name())
	}
}

func (c *cluster) startAll(nodes []record.Node) (err error) {
	c.starting.Lock()
	defer c.starting.Unlock()
	for _, n := range nodes {
		err = errors.Join(err, c.start(n))
	}
	return err
}
