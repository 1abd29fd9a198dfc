package release

import (
	"context"
	"debug/elf"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"
)

// libraryFolder holds every shared library that the release's programs load at their start, the C library and the
// dynamic loader included. A machine's own maths library therefore cannot change a decision.
const libraryFolder = ".libraries"

// loaderName is the file name of the GNU C library's dynamic loader.
var loaderName = map[string]string{"amd64": "ld-linux-x86-64.so.2", "arm64": "ld-linux-aarch64.so.1"}[runtime.GOARCH]

// lddLine matches "libm.so.6 => /lib/libm.so.6 (0x7f00)" and "libx.so => not found". For a library that is named by
// its path, as the loader is, the line has no arrow and no name.
var lddLine = regexp.MustCompile(`(?m)^\t(?:(.+) => )?(?:(.*/.*) \(0x[0-9a-f]+\)|not found)$`)

// gatherLibraries finds the libraries that the given files need, as this machine's loader would for this user. It looks in
// the release's own folder, root, only for those that the loader does not find. sources goes from a path in the release to
// a place on this machine.
func gatherLibraries(ctx context.Context, root string, sources map[string]string) (*gathering, error) {
	g := &gathering{own: map[string][]string{}, found: map[string]string{}}
	var linked []string
	for _, name := range slices.Sorted(maps.Keys(sources)) {
		needed, isELF := neededLibraries(sources[name])
		if len(needed) > 0 {
			linked = append(linked, name)
		}
		if isELF && root != "" {
			g.own[path.Base(name)] = append(g.own[path.Base(name)], filepath.Join(root, name))
		}
	}
	for _, name := range linked {
		if err := g.addNeedsOf(ctx, truePlace(sources[name]), !IsLibrary(name)); err != nil {
			return nil, fmt.Errorf("%s %w", name, err)
		}
	}
	return g, g.addUnwinder()
}

// addUnwinder adds the library that the C library itself opens for pthread_exit, pthread_cancel and backtrace.
func (g *gathering) addUnwinder() error {
	const name = "libgcc_s.so.1"
	libc := g.found[libraryFolder+"/libc.so.6"]
	if libc == "" || g.found[path.Join(libraryFolder, name)] != "" {
		return nil
	}
	for _, place := range append(slices.Clone(g.own[name]), filepath.Join(filepath.Dir(libc), name)) {
		if _, isELF := neededLibraries(place); isELF {
			return g.add(name, place)
		}
	}
	return nil
}

var libraryName = regexp.MustCompile(`\.so(\.\d+)*$`)

// IsLibrary reports whether a file is named as a shared library.
func IsLibrary(name string) bool { return libraryName.MatchString(name) }

// gathering is a search for libraries.
type gathering struct {
	own   map[string][]string // the places of the folder's own programs and libraries, by file name
	found map[string]string   // by path in the release
	// folders has the folder of each library that a program loads at its start.
	folders []string
}

// addNeedsOf asks the loader for a file's libraries, again and again, each time with the folders of those that it missed.
func (g *gathering) addNeedsOf(ctx context.Context, file string, isProgram bool) error {
	searched := filepath.SplitList(os.Getenv("LD_LIBRARY_PATH"))
	for tried := -1; tried < len(searched); {
		tried = len(searched)
		ldd := exec.CommandContext(ctx, "ldd", file)
		ldd.Env = []string{"LD_LIBRARY_PATH=" + strings.Join(searched, ":")}
		listing, err := ldd.CombinedOutput()
		if err != nil {
			return fmt.Errorf("has libraries that cannot be listed: %w: %s", err, strings.TrimSpace(string(listing)))
		}
		for _, line := range lddLine.FindAllStringSubmatch(string(listing), -1) {
			name, place, own := line[1], line[2], g.own[line[1]]
			if place == "" {
				if len(own) == 0 || slices.Contains(searched[:tried], filepath.Dir(own[0])) {
					return fmt.Errorf("needs %s, which was not found: put it in the folder, or its folder in LD_LIBRARY_PATH", name)
				}
				if at := slices.IndexFunc(own, func(other string) bool { return !sameBytes(own[0], other) }); at >= 0 {
					return fmt.Errorf("needs %s, which could be %s or %s: remove one, or put the right one's folder in LD_LIBRARY_PATH", name, own[0], own[at])
				}
				place, searched = own[0], append(searched, filepath.Dir(own[0]))
			}
			if err := g.add(name, place); err != nil {
				return err
			} else if isProgram {
				g.folders = append(g.folders, filepath.Dir(place))
			}
		}
	}
	return nil
}

// add records that the library of that name was found in that place.
func (g *gathering) add(name, place string) error {
	switch own := g.own[name]; {
	case filepath.Base(place) == loaderName:
		name = loaderName
	case name == "":
		return fmt.Errorf("names the library %s by its path, which will not exist on the farm: link it by name, with -l", place)
	case len(own) > 0 && !slices.ContainsFunc(own, func(other string) bool { return sameBytes(place, other) }):
		return fmt.Errorf("loads %s, but the folder has another library of that name, %s: remove that, "+
			"or have it loaded, through LD_LIBRARY_PATH or the linker's -rpath", place, own[0])
	}
	place, err := filepath.EvalSymlinks(place)
	if err != nil {
		return err
	}
	inRelease := path.Join(libraryFolder, name)
	if other := g.found[inRelease]; other != "" && !sameBytes(other, place) {
		return fmt.Errorf("needs %s, but another file needs %s under the same name: keep only one, or put the right one's folder in LD_LIBRARY_PATH", place, other)
	}
	g.found[inRelease] = place
	return nil
}

// truePlace follows the links to a file, since the loader takes $ORIGIN from the path that it is given. A running program's
// file may have been deleted, and can then be reached only by its link.
func truePlace(place string) string {
	if target, err := filepath.EvalSymlinks(place); err == nil {
		return target
	}
	return place
}

// sameBytes reports whether two files are known to be alike.
func sameBytes(a, b string) bool {
	hashAt := func(place string) (Hash, error) {
		file, err := os.Open(place)
		if err != nil {
			return "", err
		}
		defer func() { _ = file.Close() }() // only read
		hash, _, err := hashOf(file)
		return hash, err
	}
	if a == b {
		return true
	}
	first, firstErr := hashAt(a)
	second, secondErr := hashAt(b)
	return firstErr == nil && secondErr == nil && first == second
}

// Libraries gives the place on this machine of each library that sealing has chosen, in order of their names.
func (s *Sealed) Libraries() (places []string) {
	for _, f := range s.Contents {
		if path.Dir(f.Path) == libraryFolder && f.Path != searchPathFile {
			places = append(places, s.sources[f.Path])
		}
	}
	return places
}

// neededLibraries lists the libraries that a file names. A static program names none.
func neededLibraries(place string) (names []string, isELF bool) {
	file, err := elf.Open(place)
	if err != nil {
		return nil, false // if the file cannot be read at all, hashing it says so
	}
	defer func() { _ = file.Close() }() // only read
	names, err = file.ImportedLibraries()
	return names, err == nil
}
