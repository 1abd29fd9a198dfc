// Package fabric builds a small Ethernet out of network namespaces: hosts round
// one switch, some of them behind a slow port with a shallow queue. It needs root,
// ip and tc, and touches nothing outside the namespaces that it makes.
package fabric

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"time"
)

// Every shallow port runs at 1 Gbit/s with an MTU of 1500.
const (
	// HeaderBytes is what Ethernet, IP and TCP add to a packet, as the port counts it.
	HeaderBytes = 66
	// PayloadRate is the most TCP payload that a port can carry, in bytes a second.
	PayloadRate = 1e9 / 8 * 1448 / (1448 + HeaderBytes)
)

// Fabric is one switch and its hosts.
type Fabric struct {
	prefix     string
	namespaces []string
	hosts      int
}

// Host is one namespace with one address.
type Host struct {
	Address   string
	fabric    *Fabric
	namespace string
	port      string
}

// New makes the switch. Close removes it and every host.
func New() (*Fabric, error) {
	f := &Fabric{prefix: fmt.Sprintf("kestrel%d-", os.Getpid())}
	if err := f.addNamespace(f.hub()); err != nil {
		return nil, fmt.Errorf("making a network namespace, which needs root: %w", err)
	}
	if err := run("ip -n %s link add br0 up type bridge", f.hub()); err != nil {
		return nil, errors.Join(err, f.Close())
	}
	return f, nil
}

func (f *Fabric) hub() string { return f.prefix + "switch" }

func (f *Fabric) addNamespace(name string) error {
	err := run("ip netns add %s", name)
	if err == nil {
		f.namespaces = append(f.namespaces, name)
	}
	return err
}

// Add plugs in a host. With queueBytes of zero its port is as fast as the machine.
// Only what a host receives is slowed, so any one sender can overrun a port.
func (f *Fabric) Add(queueBytes int) (*Host, error) {
	f.hosts++
	h := &Host{
		Address: fmt.Sprintf("192.0.2.%d", f.hosts), fabric: f,
		namespace: fmt.Sprintf("%s%d", f.prefix, f.hosts), port: fmt.Sprintf("port%d", f.hosts),
	}
	if err := f.addNamespace(h.namespace); err != nil {
		return nil, err
	}
	err := errors.Join(
		run("ip -n %s link add %s up master br0 type veth peer name eth0 netns %s", f.hub(), h.port, h.namespace),
		run("ip -n %s addr add %s/24 dev eth0", h.namespace, h.Address),
		run("ip -n %s link set eth0 gso_max_segs 1 up", h.namespace), // so that the queue sees real packets
		run("ip -n %s link set lo up", h.namespace),
	)
	if err == nil && queueBytes > 0 {
		err = run("tc -n %s qdisc add dev %s root tbf rate 1gbit burst 32k limit %d", f.hub(), h.port, queueBytes)
	}
	return h, err
}

// Close removes the namespaces.
func (f *Fabric) Close() (err error) {
	for _, name := range f.namespaces {
		err = errors.Join(err, run("ip netns del %s", name))
	}
	return err
}

// Command is a program to run on the host. It is asked to stop when ctx ends, and dies with its parent.
func (h *Host) Command(ctx context.Context, program string, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, "ip", append([]string{"netns", "exec", h.namespace, program}, args...)...)
	// The scheduler shares the processors out by session, so a crowded host does not starve the others.
	cmd.SysProcAttr = &syscall.SysProcAttr{Setsid: true, Pdeathsig: syscall.SIGKILL}
	cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGTERM) }
	cmd.WaitDelay = 10 * time.Second
	return cmd
}

// Counts is what a host's port has delivered and dropped, and how many
// packets the host itself has sent, with how many retransmission timeouts.
type Counts struct {
	At                    time.Time
	Bytes, Packets, Drops int64
	Sent, Timeouts        int64
}

// Since is the counts after an earlier reading.
func (c Counts) Since(earlier Counts) Counts {
	return Counts{c.At, c.Bytes - earlier.Bytes, c.Packets - earlier.Packets, c.Drops - earlier.Drops, c.Sent - earlier.Sent, c.Timeouts - earlier.Timeouts}
}

// Payload is the bytes delivered, less their headers.
func (c Counts) Payload() int64 { return c.Bytes - HeaderBytes*c.Packets }

// Counts reads the host's counters. A port with no queue counts nothing.
func (h *Host) Counts() (Counts, error) {
	var queues []Counts
	before := time.Now()
	text, err := output("tc -n %s -s -j qdisc show dev %s", h.fabric.hub(), h.port)
	at := before.Add(time.Since(before) / 2)
	if err == nil {
		err = json.Unmarshal(text, &queues)
	}
	if err != nil || len(queues) == 0 {
		return Counts{}, errors.Join(fmt.Errorf("no counts for %s", h.port), err)
	}
	var tcp struct {
		Kernel struct{ TcpOutSegs, TcpExtTCPTimeouts int64 }
	}
	if text, err = output("ip netns exec %s nstat -asjz TcpOutSegs TcpExtTCPTimeouts", h.namespace); err == nil {
		err = json.Unmarshal(text, &tcp)
	}
	queues[0].At, queues[0].Sent, queues[0].Timeouts = at, tcp.Kernel.TcpOutSegs, tcp.Kernel.TcpExtTCPTimeouts
	return queues[0], err
}

func run(format string, args ...any) error {
	_, err := output(format, args...)
	return err
}

func output(format string, args ...any) ([]byte, error) {
	words := strings.Fields(fmt.Sprintf(format, args...))
	text, err := exec.Command(words[0], words[1:]...).CombinedOutput()
	if err != nil {
		return nil, fmt.Errorf("%s: %w: %s", strings.Join(words, " "), err, text)
	}
	return text, nil
}
