// Package site describes where a cluster's nodes run: their hosts, ports, racks
// and boards. Every machine reads the same file and derives the same table, so
// nodes can start in any order.
package site

import (
	"fmt"
	"net"
	"path/filepath"
	"slices"
	"strconv"
)

// Role is the job of one process.
type Role string

// The roles. Every site has the first four, and only one with a transfer policy has movers.
const (
	Readout Role = "readout"
	Farm    Role = "farm"
	Store   Role = "store"
	Control Role = "control"
	Mover   Role = "mover"
)

// Roles lists the roles that every site has, in the order in which data meets them. AllRoles adds the optional ones.
var (
	Roles    = []Role{Readout, Farm, Store, Control}
	AllRoles = append(slices.Clone(Roles), Mover)
)

// FileName is the name of the site file in a local cluster's folder.
const FileName = "site.yaml"

// PortsPerNode is how many consecutive ports a node owns, from Node.Port.
const PortsPerNode = 4

// DefaultPort is the first port of a role on each host. All lie below the
// kernel's ephemeral range, so that no outgoing connection can take the port of
// a node that is restarting.
var DefaultPort = map[Role]int{Mover: 11200, Control: 11300, Store: 11400, Readout: 12000, Farm: 14000}

// Node is one process, or one disk of a process that serves several stores. It listens on Host's address only, and dials from it.
type Node struct {
	Role  Role   `json:"role"`
	Index int    `json:"index"`
	Host  string `json:"host"`
	Port  int    `json:"port"`
	Rack  int    `json:"rack"`
	// RackByTurn means that a store's site file states no rack for it. Rack then shifts with its place in the file,
	// so control's word on it counts.
	RackByTurn bool `json:"rack_by_turn,omitempty"`
	// Workers is how many events a farm node judges at once; 0 means its cores.
	Workers int `json:"workers,omitempty"`
	// FirstBoard and Boards are the run of boards that a readout serves.
	FirstBoard int `json:"first_board,omitempty"`
	Boards     int `json:"boards,omitempty"`
	// Dispatcher puts a farm node or a readout ahead of the others of its role in the order of succession.
	Dispatcher bool `json:"dispatcher,omitempty"`
}

// Name identifies the node in logs, folders and the ledger, as in "farm-3".
func (n Node) Name() string { return string(n.Role) + "-" + strconv.Itoa(n.Index) }

// DataAddr is where the node takes data links.
func (n Node) DataAddr() string { return n.addr(0) }

// TLSAddr is where the node takes mutual TLS: control's API, or a store's readers.
func (n Node) TLSAddr() string { return n.addr(1) }

// ExtraAddr is a readout's board feed, or a control member's etcd peer port.
func (n Node) ExtraAddr() string { return n.addr(2) }

// WebAddr is where a control member serves the control room.
func (n Node) WebAddr() string { return n.addr(3) }

func (n Node) addr(offset int) string {
	return net.JoinHostPort(n.Host, strconv.Itoa(n.Port+offset))
}

// SameAddress reports whether two nodes of one role have the same host and ports.
func (n Node) SameAddress(o Node) bool {
	return n.Role == o.Role && n.Host == o.Host && n.Port == o.Port
}

// Loopback reports whether the node can be reached from its own machine only.
func (n Node) Loopback() bool { return IsLoopback(n.Host) }

// IsLoopback reports whether host is "localhost" or a loopback address. It looks
// up no names, so every machine gives the same answer.
func IsLoopback(host string) bool {
	return host == "localhost" || net.ParseIP(host).IsLoopback()
}

// Site is a whole cluster. It is not changed once loaded.
type Site struct {
	// Nodes is ordered by role, as in AllRoles, and then by index.
	Nodes []Node
	Config
	// ScenarioText is the YAML that makes a synthetic detector's events. Control records it with each run.
	ScenarioText string
	// GivesScenario is false if the file has no such key, and so has not asked for the toy detector's menu.
	GivesScenario bool
	// Path is the file that the site was read from, if any.
	Path string
	// Dir holds one folder for each node on this machine.
	Dir string
	// Disks has, by DataAddr, the stores of whose disks the site file says something.
	Disks map[string]Disk
	// Credentials is the folder of certificates and keys.
	Credentials string
}

// HasDefaultMenu reports whether the toy detector's menu may be put in force although nobody has chosen it.
func (s *Site) HasDefaultMenu() bool { return s.Synthetic() || s.GivesScenario }

// Of returns the nodes of a role, by index.
func (s *Site) Of(role Role) []Node {
	return s.where(func(n Node) bool { return n.Role == role })
}

// OnHost returns the nodes that run on host, as the file spells it.
func (s *Site) OnHost(host string) []Node {
	return s.where(func(n Node) bool { return n.Host == host })
}

func (s *Site) where(keep func(Node) bool) []Node {
	var nodes []Node
	for _, n := range s.Nodes {
		if keep(n) {
			nodes = append(nodes, n)
		}
	}
	return nodes
}

// Find returns the node with a name such as "store-2".
func (s *Site) Find(name string) (Node, bool) {
	i := slices.IndexFunc(s.Nodes, func(n Node) bool { return n.Name() == name })
	if i < 0 {
		return Node{}, false
	}
	return s.Nodes[i], true
}

// At returns the node that the file has at n's address, whatever its number.
func (s *Site) At(n Node) (Node, bool) {
	if i := slices.IndexFunc(s.Nodes, n.SameAddress); i >= 0 {
		return s.Nodes[i], true
	}
	return Node{}, false
}

// NodeDir is the folder in which n keeps its files. A store whose disk is listed keeps only its log and such there, so
// that those outlast the disk.
func (s *Site) NodeDir(n Node) string {
	if s.ListsDisk(n) {
		return filepath.Join(s.Dir, "stores", n.Name())
	}
	return filepath.Join(s.Dir, n.Name())
}

// Join completes and checks a farm node or store that the file does not list, so
// that it can join a running cluster. An empty Host means loopback, and Port 0 the
// role's first free port on that host. The site is unchanged: the others learn of
// the node from its heartbeats.
func (s *Site) Join(n Node) (Node, error) {
	if n.Role != Farm && n.Role != Store {
		return Node{}, fmt.Errorf("the site has no %s, and only farm nodes and stores can join without being listed", n.Name())
	}
	if _, listed := s.Find(n.Name()); listed || n.Index < 0 {
		return Node{}, fmt.Errorf("%s cannot join under that name: use an index of %d or more", n.Name(), len(s.Of(n.Role)))
	}
	if n.Host == "" {
		n.Host = "127.0.0.1"
	}
	if n.Loopback() != s.Nodes[0].Loopback() {
		return Node{}, fmt.Errorf("%s on %s could not reach the nodes on %s: give its own host", n.Name(), n.Host, s.Nodes[0].Host)
	}
	ports := Ports{}
	for _, listed := range s.OnHost(n.Host) {
		if n.Role == Store && !n.Loopback() && listed.Rack != n.Rack {
			return Node{}, fmt.Errorf("%s is in rack %d, not %d", n.Host, listed.Rack, n.Rack)
		}
		if _, err := ports.Claim(listed); err != nil {
			return Node{}, err
		}
	}
	if err := CheckNode(n); err != nil {
		return Node{}, err
	}
	return ports.Claim(n)
}
