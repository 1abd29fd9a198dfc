package verify

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/offline/destination"
	"valmont.example/kestrel/internal/site"
)

// CheckLasts refuses a folder that may not outlast the stores. It accepts such a folder only if every store is on
// this machine and would lose its events at the same moment, as those of a rehearsal may.
func (f *Folder) CheckLasts() error {
	folder, local := f.At.(destination.Folder)
	if !local {
		return nil
	}
	there := mediumOf(string(folder), maxLayers)
	outlasts := func(n site.Node) bool {
		return !slices.ContainsFunc(f.NodeDirs, func(dir string) bool {
			machine := *f.Reader.Site
			machine.Dir = dir
			own := machine.DiskDir(n)
			_, err := os.Stat(own)
			here := mediumOf(filepath.Join(own, segment.Archive.String()), maxLayers)
			return err == nil && (here.inMemory || here == there)
		})
	}
	switch {
	case there.unknown != "":
		return fmt.Errorf("nothing shows whether %s outlasts a restart, since %s", folder, there.unknown)
	case there == medium{} || len(f.stores) > 0 && !slices.ContainsFunc(f.stores, outlasts):
		return nil
	case there.nameless != "":
		return fmt.Errorf("%s is on the disk image %s, which has no file any more, so it ends when it is unmounted; choose a folder on a disk", folder, there.nameless)
	case there.inMemory:
		return fmt.Errorf("%s is in memory, so a restart would lose the events that the stores had freed; choose a folder on a disk", folder)
	}
	return fmt.Errorf("%s is on an overlay, like the root of a diskless machine or a container, so a restart may lose the events that the stores had freed; "+
		"mount a disk there, or choose another folder", folder)
}
