package release

// A library looks for its plug-ins beside itself, so one from the author's folder must be loaded from its own place there,
// and not from its duplicate in libraryFolder.

import (
	"bytes"
	"path"
	"path/filepath"
	"slices"
	"strings"
)

// searchPathFile has the loader's search path. A release without it searches only libraryFolder.
const searchPathFile = libraryFolder + "/search-path"

// searchPath puts those of the given folders first that lie in root, and in which no name could mean another library than
// it does elsewhere on the path.
func (c Contents) searchPath(root string, folders []string) string {
	var own []string
	for _, folder := range folders {
		name, err := filepath.Rel(root, truePlace(folder))
		if err == nil && filepath.IsLocal(name) && !strings.ContainsAny(name, ":;$") && !slices.Contains(own, name) {
			own = append(own, name)
		}
	}
	all := append(slices.Clone(own), libraryFolder)
	for _, f := range c {
		for _, folder := range all {
			if twin, exists := c.Find(path.Join(folder, path.Base(f.Path))); exists && twin.Hash != f.Hash && IsLibrary(f.Path) {
				own = slices.DeleteFunc(own, func(name string) bool { return name == path.Dir(f.Path) })
			}
		}
	}
	return strings.Join(append(own, libraryFolder), ":")
}

// libraryPath is the sealed search path, followed by the manifest's LD_LIBRARY_PATH.
func (c *Copy) libraryPath() (string, error) {
	f, listed := c.Find(searchPathFile)
	if !listed {
		return libraryFolder, nil
	}
	var folders bytes.Buffer
	err := c.Read(f, &folders)
	for _, variable := range c.Manifest.Environment {
		if more, is := strings.CutPrefix(variable, "LD_LIBRARY_PATH="); is {
			folders.WriteString(":" + more)
		}
	}
	return folders.String(), err
}
