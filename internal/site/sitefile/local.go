package sitefile

import (
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"runtime"

	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/site/scenario"
)

// Local lays the scenario's cluster out on this machine, with its files under dir.
// Each node gets a loopback address of its own from a random part of 127/8, so that
// clusters side by side do not collide and a node can be cut off by address.
func Local(sc scenario.Scenario, dir string) *File {
	if abs, err := filepath.Abs(dir); err == nil {
		dir = abs
	}
	s := &File{Scenario: sc, Site: &site.Site{ScenarioText: sc.Text(), GivesScenario: true, Dir: dir, Credentials: filepath.Join(dir, "credentials")}}
	c := sc.Cluster
	counts := map[site.Role]int{site.Readout: c.Readout, site.Farm: c.Farm, site.Store: c.Store, site.Control: c.Control}
	if sc.Transfer != nil {
		counts[site.Mover] = defaultMovers
	}
	a, b := 1+rand.IntN(254), rand.IntN(256)
	k := 0 // processes so far
	for _, role := range site.AllRoles {
		for i := range counts[role] {
			n := site.Node{Role: role, Index: i, Port: site.DefaultPort[role], Rack: i % max(c.Racks, 1)}
			n.Host = fmt.Sprintf("127.%d.%d.%d", a, (b+k/254)%256, 1+k%254)
			if role == site.Farm {
				// One more than its share lets a node take up the slack of a dead one.
				n.Workers = (runtime.GOMAXPROCS(0)+c.Farm-1)/c.Farm + 1
			}
			k++
			if role == site.Store && c.Disks > 0 {
				s.addLocalDisks(n, c.Disks)
			} else {
				s.Nodes = append(s.Nodes, n)
			}
		}
	}
	s.Config = ConfigOf(sc)
	s.cableByScenario(s.Nodes[:c.Readout])
	return s
}

// addLocalDisks adds the stores of one process, each with a folder that has its name.
func (s *File) addLocalDisks(process site.Node, disks int) {
	if s.Disks == nil {
		s.Disks = map[string]site.Disk{}
	}
	for k := range disks {
		n := process
		n.Index, n.Port = process.Index*disks+k, process.Port+k*site.PortsPerNode
		s.Nodes, s.Disks[n.DataAddr()] = append(s.Nodes, n), site.Disk{Folder: n.Name(), FirstPort: process.Port}
	}
}
