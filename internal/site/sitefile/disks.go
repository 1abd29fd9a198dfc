package sitefile

import (
	"errors"
	"fmt"
	"path/filepath"
	"strings"

	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/site/scenario"
)

// folders is a list of patterns such as "/data/[00-11]".
type folders []string

// SetShort takes a single pattern.
func (f *folders) SetShort(text string) error {
	*f = folders{text}
	return nil
}

// diskFolders checks an entry's keys for stores, and returns its disks. It returns nil if the entry lists none.
func (g group) diskFolders(role site.Role) (list []string, _ error) {
	switch {
	case role != site.Store && (g.Disks != nil || g.BufferBytes != nil):
		return nil, errors.New("only stores have disks and buffer_bytes")
	case g.BufferBytes != nil && (*g.BufferBytes < 1<<20 || *g.BufferBytes > 1<<50):
		return nil, errors.New("buffer_bytes must be from 1MiB to 1PiB")
	case g.Disks == nil:
		return nil, nil
	case g.Nodes != nil:
		return nil, errors.New("give either disks or nodes: one process serves all of an entry's disks")
	}
	for _, pattern := range *g.Disks {
		expanded, err := site.Expand("disk", pattern)
		if err != nil {
			return nil, err
		}
		for _, folder := range expanded {
			if folder == "" || strings.ContainsAny(folder, "[]") {
				return nil, fmt.Errorf("disk pattern %q is empty, or has more than one pair of brackets", pattern)
			}
			list = append(list, filepath.Clean(folder))
		}
		if len(list) > scenario.MaxDisks {
			break
		}
	}
	if len(list) == 0 || len(list) > scenario.MaxDisks {
		return nil, fmt.Errorf("disks must name from 1 to %d folders", scenario.MaxDisks)
	}
	return list, nil
}

// addDisks gives a host one store for each folder. They share a rack, on loopback too, since they share a process.
func (l *layout) addDisks(host string, g group, folders []string) error {
	var first site.Node
	rack := g.Rack
	for k, folder := range folders {
		for _, other := range l.foldersOn[host] {
			if strings.HasPrefix(folder+"/", other+"/") || strings.HasPrefix(other+"/", folder+"/") {
				return fmt.Errorf("the disks %s and %s of %s overlap", other, folder, host)
			}
		}
		l.foldersOn[host] = append(l.foldersOn[host], folder)
		n := site.Node{Role: site.Store, Index: l.count[site.Store], Host: host}
		if n.Port = g.Port; k > 0 {
			n.Port = first.Port + k*site.PortsPerNode
		}
		if err := l.place(n, rack); err != nil {
			return err
		}
		placed := &l.nodes[len(l.nodes)-1]
		if k == 0 {
			first, rack = *placed, new(placed.Rack)
		}
		placed.RackByTurn = first.RackByTurn
		l.describeDisk(g, site.Disk{Folder: folder, FirstPort: first.Port})
	}
	return nil
}

// describeDisk records what an entry says about the store that was placed last.
func (l *layout) describeDisk(g group, d site.Disk) {
	if g.BufferBytes != nil {
		d.BufferBytes = int64(*g.BufferBytes)
	}
	if d == (site.Disk{}) {
		return
	}
	if l.disks == nil {
		l.disks = map[string]site.Disk{}
	}
	l.disks[l.nodes[len(l.nodes)-1].DataAddr()] = d
}

// storeProcesses counts the processes that serve stores, and the most disks that the file lists for one of them.
func (s *File) storeProcesses() (processes, mostDisks int) {
	disks := 0
	for _, n := range s.Of(site.Store) {
		if s.LeadsProcess(n) {
			processes, disks = processes+1, 0
		}
		if s.ListsDisk(n) {
			disks++
		}
		mostDisks = max(mostDisks, disks)
	}
	return processes, mostDisks
}
