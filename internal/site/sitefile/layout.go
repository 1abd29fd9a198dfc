package sitefile

import (
	"errors"
	"fmt"
	"slices"

	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/site/yamlfile"
)

// layout numbers the nodes of a file and gives out default ports and racks.
type layout struct {
	racks   int
	ports   site.Ports
	nodes   []site.Node
	cabling []cable // by readout
	count   map[site.Role]int
	// rackOf keeps a machine in one rack, so that "two racks" never means one disk.
	rackOf map[string]int
	// turn counts the machines of each role that took a default rack.
	turn map[site.Role]int

	disks     map[string]site.Disk // as in site.Site
	foldersOn map[string][]string  // the disks that are listed for each host
}

// layOut fills in s.Nodes from the file, and makes the scenario's cluster agree.
func (s *File) layOut(f *document, lines yamlfile.Lines) error {
	if f.Racks < 1 {
		return errors.New("racks must be at least 1")
	}
	l := layout{racks: f.Racks, ports: site.Ports{}, count: map[site.Role]int{}, rackOf: map[string]int{}, turn: map[site.Role]int{}, foldersOn: map[string][]string{}}
	groups := f.groups()
	for _, role := range site.Roles {
		if len(*groups[role]) == 0 {
			return fmt.Errorf("no %s nodes: add a line such as \"%s: [127.0.0.1]\"", role, role)
		}
	}
	// Where roles share hosts, stores and control choose the racks: they need the spread.
	for _, role := range []site.Role{site.Store, site.Control, site.Readout, site.Farm, site.Mover} {
		for i, g := range *groups[role] {
			if err := l.add(role, g); err != nil {
				return lines.Errorf(fmt.Sprintf("%s[%d]", role, i), "%v", err)
			}
		}
	}
	if err := l.completeMovers(s.transferKeys(), lines); err != nil {
		return err
	}
	slices.SortStableFunc(l.nodes, func(a, b site.Node) int {
		return slices.Index(site.AllRoles, a.Role) - slices.Index(site.AllRoles, b.Role)
	})
	s.Nodes, s.Disks = l.nodes, l.disks
	if slices.ContainsFunc(s.Nodes, func(n site.Node) bool { return n.RackByTurn }) {
		s.racks = f.Racks
	}
	if role, err := s.check(); err != nil {
		return lines.Errorf(string(role)+"[0]", "%v", err)
	}
	c := &s.Scenario.Cluster
	c.Readout, c.Farm, c.Control = l.count[site.Readout], l.count[site.Farm], l.count[site.Control]
	c.Store, c.Disks = s.storeProcesses()
	c.Racks = 1
	for _, n := range s.Nodes {
		c.Racks = max(c.Racks, n.Rack+1)
	}
	if slices.ContainsFunc(l.cabling, func(c cable) bool { return c != cable{} }) {
		s.cabling = l.cabling
	}
	return s.configure(lines)
}

func (l *layout) add(role site.Role, g group) error {
	hosts, err := expandHosts(g.Hosts)
	if err != nil {
		return err
	}
	if role != site.Readout && (g.Boards != 0 || g.FragmentBytes != 0) {
		return errors.New("only readouts have boards")
	}
	if role != site.Readout && role != site.Farm && g.Dispatcher {
		return errors.New("only a farm node or a readout can be the dispatcher")
	}
	disks, err := g.diskFolders(role)
	if err != nil {
		return err
	}
	each := max(1, len(disks))
	if g.Nodes != nil {
		each = *g.Nodes
	}
	if each < 1 || each > 1000 || len(l.nodes)+each*len(hosts) > maxNodes {
		return fmt.Errorf("nodes must be from 1 to 1000 on a host, and at most %d in all", maxNodes)
	}
	for _, host := range hosts {
		if disks != nil {
			if err := l.addDisks(host, g, disks); err != nil {
				return err
			}
			continue
		}
		for k := range each {
			n := site.Node{Role: role, Index: l.count[role], Host: host, Workers: g.Workers, Dispatcher: g.Dispatcher}
			if g.Port != 0 {
				n.Port = g.Port + k*site.PortsPerNode
			}
			if err := l.place(n, g.Rack); err != nil {
				return err
			}
			l.describeDisk(g, site.Disk{})
			if role == site.Readout {
				l.cabling = append(l.cabling, cable{g.Boards, g.FragmentBytes})
			}
		}
	}
	return nil
}

func (l *layout) place(n site.Node, rack *int) (err error) {
	known, seen := l.rackOf[n.Host]
	switch {
	case rack != nil && seen && *rack != known:
		return fmt.Errorf("%s cannot be in rack %d: another entry puts it in rack %d", n.Host, *rack, known)
	case rack != nil:
		n.Rack = *rack
	case seen:
		n.Rack = known
		n.RackByTurn = n.Role == site.Store && slices.ContainsFunc(l.nodes, func(o site.Node) bool { return o.Host == n.Host && o.RackByTurn })
	default:
		n.Rack, n.RackByTurn = l.turn[n.Role]%l.racks, n.Role == site.Store
		l.turn[n.Role]++
	}
	if !n.Loopback() { // on loopback each node stands in for a machine
		l.rackOf[n.Host] = n.Rack
	}
	if err := site.CheckNode(n); err != nil {
		return err
	}
	if n, err = l.ports.Claim(n); err != nil {
		return err
	}
	l.nodes = append(l.nodes, n)
	l.count[n.Role]++
	return nil
}

// check refuses a site that could not keep the promises, and names the role at fault.
func (s *File) check() (site.Role, error) {
	if n := len(s.Of(site.Control)); n != 1 && n != 3 && n != 5 {
		return site.Control, fmt.Errorf("control needs 1, 3 or 5 nodes, not %d", n)
	}
	stores := s.Of(site.Store)
	if !slices.ContainsFunc(stores, func(n site.Node) bool { return n.Rack != stores[0].Rack }) {
		return site.Store, errors.New("stores must be in at least two racks, since every event is kept in two")
	}
	for _, n := range s.Nodes {
		if first := s.Nodes[0]; n.Loopback() != first.Loopback() {
			return n.Role, fmt.Errorf("%s on %s and %s on %s cannot reach each other: use loopback for all nodes or for none",
				n.Name(), n.Host, first.Name(), first.Host)
		}
	}
	return "", nil
}
