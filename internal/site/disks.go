package site

import (
	"cmp"
	"path/filepath"
)

// Disk is what the site file says about one store's disk.
type Disk struct {
	// Folder is where the disk is mounted, absolute or relative to Site.Dir. It is empty for a store that keeps its data
	// in its node's folder.
	Folder string
	// FirstPort is the port of the first disk of the same entry and host. One process serves all those disks.
	FirstPort int
	// BufferBytes replaces the site's, unless it is 0.
	BufferBytes int64
}

func (s *Site) diskOf(n Node) Disk {
	if n.Role != Store || len(s.Disks) == 0 {
		return Disk{}
	}
	return s.Disks[n.DataAddr()]
}

// ListsDisk reports whether the site file names the folder of a store's disk.
func (s *Site) ListsDisk(store Node) bool { return s.diskOf(store).Folder != "" }

// DiskDir is the folder in which a node keeps its data.
func (s *Site) DiskDir(n Node) string {
	switch folder := s.diskOf(n).Folder; {
	case folder == "":
		return s.NodeDir(n)
	case filepath.IsAbs(folder):
		return folder
	default:
		return filepath.Join(s.Dir, folder)
	}
}

// BufferOf is the most room that a store gives to parked events. A smaller disk gives what it can hold.
func (s *Site) BufferOf(store Node) int64 { return cmp.Or(s.diskOf(store).BufferBytes, s.BufferBytes) }

// TotalBuffer is the sum of BufferOf over the listed stores.
func (s *Site) TotalBuffer() (bytes int64) {
	for _, n := range s.Of(Store) {
		bytes += s.BufferOf(n)
	}
	return bytes
}

// LeadsProcess reports whether a node is the first of those that its process serves.
func (s *Site) LeadsProcess(n Node) bool { return !s.ListsDisk(n) || s.diskOf(n).FirstPort == n.Port }

// Process returns the nodes that run in one process with n, in order and with n among them. Only stores share a process.
func (s *Site) Process(n Node) []Node {
	if !s.ListsDisk(n) {
		return []Node{n}
	}
	first := s.diskOf(n).FirstPort
	return s.where(func(o Node) bool { return o.Host == n.Host && s.ListsDisk(o) && s.diskOf(o).FirstPort == first })
}
