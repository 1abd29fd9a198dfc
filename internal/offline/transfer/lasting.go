package transfer

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/site"
)

// checkLasts refuses a folder that may not outlast the stores. It accepts memory or an overlay only if every store is on
// this machine and would lose its events at the same moment, as those of a rehearsal may.
func checkLasts(folder string, s *site.Site, stores []site.Node, dirs []string) error {
	there := mediumOf(folder, maxLayers)
	outlasts := func(n site.Node) bool {
		return !slices.ContainsFunc(dirs, func(dir string) bool {
			machine := *s
			machine.Dir = dir
			own := machine.DiskDir(n)
			_, err := os.Stat(own)
			here := mediumOf(filepath.Join(own, segment.Archive.String()), maxLayers)
			return err == nil && (here.inMemory || here == there)
		})
	}
	switch {
	case there == medium{} || len(stores) > 0 && !slices.ContainsFunc(stores, outlasts):
		return nil
	case there.inMemory:
		return fmt.Errorf("%s is in memory, so a restart would lose the events that the stores had freed; choose a folder on a disk", folder)
	}
	return fmt.Errorf("%s is on an overlay, like the root of a diskless machine or a container, so a restart may lose the events that the stores had freed; "+
		"mount a disk there, or choose another folder", folder)
}
