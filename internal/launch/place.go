package launch

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"valmont.example/kestrel/internal/node"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/site/scenario"
	"valmont.example/kestrel/internal/site/sitefile"
)

// Place says where a cluster's nodes run: all on this machine, or on a site.
type Place struct {
	// Dir holds a local cluster, new or as it was left.
	Dir string
	// Site and Host, instead, name this machine's part of a site.
	Site *sitefile.File
	Host string
}

// LocalHost is this machine's name when it runs the whole cluster.
const LocalHost = "local"

// LayOut returns the site that takes the scenario.
func (p Place) LayOut(sc scenario.Scenario) (*sitefile.File, error) {
	if p.Site != nil {
		if len(p.Site.OnHost(p.Host)) == 0 {
			return nil, fmt.Errorf("the site has no node on host %q; spell it as the site file does", p.Host)
		}
		return withScenario(*p.Site, sc)
	}
	old, err := sitefile.Load(filepath.Join(p.Dir, site.FileName))
	if errors.Is(err, fs.ErrNotExist) {
		return sitefile.Local(sc, p.Dir), nil
	} else if err != nil {
		return nil, err
	}
	// Control's members know each other by address, and stored events by board.
	was, now := old.Scenario.Cluster, sc.Cluster
	was.Racks, now.Racks = 0, 0
	if was != now || old.Scenario.Detector.Boards != sc.Detector.Boards || !sameRacks(old, sitefile.Local(sc, p.Dir)) {
		return nil, fmt.Errorf("%s holds a cluster of %s, and this scenario needs %s; use another --dir",
			p.Dir, DescribeCluster(old.Scenario), DescribeCluster(sc))
	}
	return withScenario(*old, sc)
}

// Recognize gives this machine's nodes the numbers of their folders.
func (p Place) Recognize(s *sitefile.File) (err error) {
	for i, n := range s.Nodes {
		if err == nil && (p.Site == nil || n.Host == p.Host) {
			s.Nodes[i], err = node.Recognize(s.Site, n)
		}
	}
	return err
}

// withScenario returns the site under another scenario.
func withScenario(s sitefile.File, sc scenario.Scenario) (*sitefile.File, error) {
	return asSaved(s.Under(sc))
}

// asSaved returns a site checked and laid out exactly as the nodes will find it. It needs no disk.
func asSaved(s sitefile.File) (*sitefile.File, error) {
	path := filepath.Join(s.Dir, site.FileName)
	text, err := s.Text(path)
	if err != nil {
		return nil, err
	}
	return sitefile.Parse(path, text)
}

func sameRacks(a, b *sitefile.File) bool {
	for i, n := range a.Nodes {
		if n.Role != site.Mover && n.Rack != b.Nodes[i].Rack { // movers come last, and may come and go
			return false
		}
	}
	return true
}

// DescribeCluster gives a scenario's numbers of boards, nodes and racks in words.
func DescribeCluster(sc scenario.Scenario) string {
	c := sc.Cluster
	text := fmt.Sprintf("%d boards with %d readout, %d farm, %d store and %d control nodes in %d racks",
		sc.Detector.Boards, c.Readout, c.Farm, c.Store, c.Control, c.Racks)
	if c.Disks > 0 {
		text += fmt.Sprintf(", with %d disks for each store node", c.Disks)
	}
	return text
}

// Name returns this machine's name among the cluster's hosts.
func (p Place) Name() string {
	if p.Site == nil {
		return LocalHost
	}
	return p.Host
}

// HostOf returns the name of the machine that runs n.
func (p Place) HostOf(n site.Node) string {
	if p.Site == nil {
		return LocalHost
	}
	return n.Host
}

// Nodes returns the nodes that this machine runs.
func (p Place) Nodes(s *sitefile.File) []site.Node {
	if p.Site == nil {
		return s.Nodes
	}
	return s.OnHost(p.Host)
}

// File returns the path of a file of this machine's own in the site's folder,
// which several hosts may share.
func (p Place) File(s *sitefile.File, name string) string {
	if p.Site == nil {
		return filepath.Join(s.Dir, name)
	}
	return filepath.Join(s.Dir, p.Host+"."+name)
}

// lock keeps a second fill or `up` away from this machine's nodes until the file
// is closed, or the process ends.
func (p Place) lock(s *sitefile.File) (*os.File, error) {
	if err := os.MkdirAll(s.Dir, 0o750); err != nil {
		return nil, err
	}
	file, err := os.OpenFile(p.File(s, "lock"), os.O_CREATE|os.O_RDWR, 0o600)
	if err != nil { // a disk that has turned read-only can still be locked
		if readable, unreadable := os.Open(p.File(s, "lock")); unreadable == nil {
			file, err = readable, nil
		}
	}
	if err != nil {
		return nil, err
	}
	if err = unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB); errors.Is(err, unix.EWOULDBLOCK) {
		err = fmt.Errorf("another `kestrel fill` or `kestrel up` is running in %s", s.Dir)
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}
