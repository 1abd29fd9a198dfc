package release

// A library looks for its plug-ins beside itself, so one from the author's folder must be loaded from its own place there,
// and not from its duplicate in libraryFolder.

import (
	"bytes"
	"debug/elf"
	"fmt"
	"maps"
	"path"
	"path/filepath"
	"slices"
	"strings"
)

// searchPathFile has the loader's search path. A release without it searches only libraryFolder.
const searchPathFile = libraryFolder + "/search-path"

// addSearchPath puts those of the given folders first that lie in root, and in which no name could mean another library than
// it does elsewhere on the path, or in a folder that a file of the release searches by itself.
func (s *Sealed) addSearchPath(root string, folders []string) error {
	var own []string
	for _, folder := range folders {
		name, err := filepath.Rel(root, truePlace(folder))
		if err == nil && filepath.IsLocal(name) && !strings.ContainsAny(name, ":;$") && !slices.Contains(own, name) {
			own = append(own, name)
		}
	}
	all := append(slices.Clone(own), libraryFolder)
	for _, f := range s.Contents {
		for _, folder := range all {
			if twin, exists := s.Find(path.Join(folder, path.Base(f.Path))); exists && twin.Hash != f.Hash && IsLibrary(f.Path) {
				own = slices.DeleteFunc(own, func(name string) bool { return name == path.Dir(f.Path) })
			}
		}
	}
	own, err := s.withoutShadowing(own)
	if err != nil {
		return err
	}
	return s.add(map[string][]byte{searchPathFile: []byte(strings.Join(append(own, libraryFolder), ":"))})
}

// withoutShadowing drops each folder that has another version of a plug-in than some file's run path does, since the search path
// outranks those. It fails if a library in that folder needs its own place.
func (s *Sealed) withoutShadowing(own []string) ([]string, error) {
	searched, needed := map[string]bool{}, map[string]bool{}
	for _, f := range s.Contents {
		if path.Dir(f.Path) == libraryFolder {
			continue
		}
		for _, entry := range runPath(s.sources[f.Path]) {
			folder := strings.NewReplacer("$ORIGIN", path.Dir(f.Path), "${ORIGIN}", path.Dir(f.Path)).Replace(entry)
			if searched[path.Clean(folder)] = true; folder != entry && s.isLinked(f) {
				needed[path.Dir(f.Path)] = true
			}
		}
	}
	for _, folder := range slices.Sorted(maps.Keys(searched)) {
		for _, f := range s.Contents {
			at := slices.Index(own, path.Dir(f.Path))
			twin, exists := s.Find(path.Join(folder, path.Base(f.Path)))
			if at < 0 || !exists || twin.Hash == f.Hash || !IsLibrary(f.Path) || s.isLinked(f) {
				continue
			} else if needed[own[at]] {
				return nil, fmt.Errorf("%s could be %s or %s: remove one", path.Base(f.Path), f.Path, twin.Path)
			}
			own = slices.Delete(own, at, at+1)
		}
	}
	return own, nil
}

func (s *Sealed) isLinked(f File) bool {
	_, linked := s.Find(path.Join(libraryFolder, path.Base(f.Path)))
	return linked
}

// runPath lists the folders in which a program or library has been told to look for others.
func runPath(place string) []string {
	file, err := elf.Open(place)
	if err != nil {
		return nil
	}
	defer func() { _ = file.Close() }() // only read
	older, _ := file.DynString(elf.DT_RPATH)
	newer, _ := file.DynString(elf.DT_RUNPATH)
	return filepath.SplitList(strings.Join(append(older, newer...), ":"))
}

// libraryPath is the manifest's LD_LIBRARY_PATH, followed by the sealed search path.
func (c *Copy) libraryPath() (string, error) {
	f, listed := c.Find(searchPathFile)
	if !listed {
		return libraryFolder, nil
	}
	var folders bytes.Buffer
	for _, variable := range c.Manifest.Environment {
		if more, is := strings.CutPrefix(variable, "LD_LIBRARY_PATH="); is && more != "" {
			folders.Reset()
			folders.WriteString(more + ":")
		}
	}
	err := c.Read(f, &folders)
	return folders.String(), err
}
