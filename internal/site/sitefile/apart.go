package sitefile

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/site/scenario"
	"valmont.example/kestrel/internal/util/durable"
)

// A rehearsal can use a real site's file together with a folder of its own. That file also names places outside the
// site's folder: disks, destinations and a hook. A rehearsal must reach none of them.

// rehearsalMark is an empty subfolder, by which every command knows that a folder is a rehearsal's.
const rehearsalMark = "is-a-rehearsal"

// MoveTo replaces the folder in which the nodes keep their files. If the new one is a rehearsal's, the disks move into
// it as well, and the site has no transfer policy.
func (s *File) MoveTo(dir string) (err error) {
	if dir, err = filepath.Abs(dir); err != nil || dir == s.Dir {
		return err
	}
	s.Dir = dir
	if _, err := os.Stat(filepath.Join(dir, rehearsalMark)); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	s.dropPolicy()
	s.Disks = maps.Clone(s.Disks)
	for address, disk := range s.Disks {
		if liesOutside(disk) {
			disk.Folder = filepath.Join("disks", filepath.Join("/", disk.Folder))
			s.Disks[address] = disk
		}
	}
	return nil
}

func (s *File) dropPolicy() {
	s.stated.Transfer, s.Scenario.Transfer, s.given.Transfer, s.Transfer = nil, nil, nil, site.Transfer{}
}

// rehearsalHeading begins a site file that a fill has written, if its scenario has a transfer policy. It is a comment, since
// earlier versions must be able to start from the file, and refuse a key that they do not know.
const rehearsalHeading = "# The scenario's transfer policy is a rehearsal's, and ends with that fill.\n"

// MarkPolicyAsRehearsed confines the transfer policy to the runs of fills. It fails if the policy is the site's own.
func (s *File) MarkPolicyAsRehearsed() error {
	if s.stated.Transfer != nil {
		return fmt.Errorf("%s has a transfer policy of its own, which a rehearsal must not touch; give --dir a new folder", s.Path)
	}
	s.Transfer.Rehearsal = len(s.Transfer.To) > 0
	return nil
}

func liesOutside(d site.Disk) bool { return d.Folder != "" && !filepath.IsLocal(d.Folder) }

// RehearseIn is MoveTo for a fill, which makes the folder a rehearsal's if no node has used it yet. It fails if the fill
// could not be kept apart from the site's own disks and destinations. In the site's own folder it only drops the policy.
func (s *File) RehearseIn(dir string, sc scenario.Scenario) (err error) {
	if dir, err = filepath.Abs(dir); err != nil {
		return err
	}
	for _, d := range sc.Transfer.Policy().To {
		if slices.ContainsFunc(s.Transfer.To, func(own site.Destination) bool { return site.SamePlace(own.URL, d.URL) }) {
			return fmt.Errorf("the scenario would send made-up events to %s, which is the site's own destination; give the scenario another", d.URL)
		}
	}
	if dir == s.Dir {
		s.dropPolicy()
	} else if err := s.markRehearsal(dir); err != nil {
		return err
	}
	return s.MoveTo(dir)
}

func (s *File) markRehearsal(dir string) error {
	moved := *s.Site
	moved.Dir = dir
	// Hosts may share the folder. Each writes the mark before it starts a node, so the nodes' folders are looked for first.
	used := slices.ContainsFunc(s.Nodes, func(n site.Node) bool { return exists(moved.NodeDir(n)) })
	mark := filepath.Join(dir, rehearsalMark)
	if !used || exists(mark) {
		return durable.MakeDir(mark, 0o750)
	} else if len(s.Transfer.To) > 0 || slices.ContainsFunc(slices.Collect(maps.Values(s.Disks)), liesOutside) {
		return fmt.Errorf("the nodes in %s use the site's own disks or destinations, which a rehearsal must not touch; give --dir a new folder", dir)
	}
	return nil
}

func exists(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}
