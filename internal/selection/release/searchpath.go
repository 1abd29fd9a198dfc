package release

// A library looks for its plug-ins beside itself, so one from the author's folder must be loaded from its own place there,
// and not from its duplicate in libraryFolder.

import (
	"bytes"
	"debug/elf"
	"fmt"
	"maps"
	"os"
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
	own, err := s.withoutShadowing(root, own)
	if err != nil {
		return err
	}
	return s.add(map[string][]byte{searchPathFile: []byte(strings.Join(append(own, libraryFolder), ":"))})
}

// withoutShadowing drops each folder that has another version of a plug-in than a run path or the author's LD_LIBRARY_PATH leads
// to, since the search path outranks those. It fails if the farm would not find that version, or if a library in the folder
// needs its own place.
func (s *Sealed) withoutShadowing(root string, own []string) ([]string, error) {
	onFarm, needed := map[string]bool{}, map[string]bool{} // the first has every place that a run path names
	for _, f := range s.Contents {
		if path.Dir(f.Path) == libraryFolder {
			continue
		}
		origin := filepath.Join(root, path.Dir(f.Path))
		for _, entry := range runPath(s.sources[f.Path]) {
			place := strings.NewReplacer("$ORIGIN", origin, "${ORIGIN}", origin).Replace(entry)
			within, _ := filepath.Rel(root, place) // empty for a relative entry
			if onFarm[place] = place != entry && filepath.IsLocal(within); onFarm[place] && s.isLinked(f) {
				needed[path.Dir(f.Path)] = true
			}
		}
	}
	variable := filepath.SplitList(os.Getenv("LD_LIBRARY_PATH"))
	for _, place := range slices.Sorted(slices.Values(slices.AppendSeq(slices.Clone(variable), maps.Keys(onFarm)))) {
		for _, f := range s.Contents {
			at, twin := slices.Index(own, path.Dir(f.Path)), filepath.Join(place, path.Base(f.Path))
			if at < 0 || s.isLinked(f) {
				continue
			} else if _, isELF := neededLibraries(twin); !isELF || sameBytes(twin, s.sources[f.Path]) {
				continue
			} else if _, onRunPath := onFarm[place]; !onRunPath && firstIn(variable, path.Base(f.Path)) != twin {
				continue
			} else if needed[own[at]] || !onFarm[place] {
				return nil, fmt.Errorf("%s could be %s or %s: remove one", path.Base(f.Path), f.Path, twin)
			}
			own = slices.Delete(own, at, at+1)
		}
	}
	return own, nil
}

// firstIn returns the library that the loader would find in some folders, or "".
func firstIn(folders []string, name string) string {
	for _, folder := range folders {
		if _, isELF := neededLibraries(filepath.Join(folder, name)); isELF {
			return filepath.Join(folder, name)
		}
	}
	return ""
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
	if err := c.Read(f, &folders); err != nil {
		return "", err
	}
	return folders.String(), c.checkLinked(filepath.SplitList(folders.String()))
}

// checkLinked fails if a search path leads to another version of a library than the one that was sealed, which an earlier
// version of Kestrel would load.
func (c Contents) checkLinked(folders []string) error {
	for _, f := range c {
		for i := 0; i < len(folders) && path.Dir(f.Path) == libraryFolder && IsLibrary(f.Path); i++ {
			if found, exists := c.Find(path.Join(folders[i], path.Base(f.Path))); exists && found.Hash != f.Hash {
				return fmt.Errorf("the release's LD_LIBRARY_PATH leads to %s, but its programs were sealed with another library of that name: "+
					"remove one, or set the same path when you store the release", found.Path)
			} else if exists {
				break
			}
		}
	}
	return nil
}
