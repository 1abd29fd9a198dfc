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

// gatherLibraries finds the libraries that the given files need, as this machine's loader would. Both maps go from a
// path in the release to a place on this machine.
func gatherLibraries(ctx context.Context, sources map[string]string) (map[string]string, error) {
	var linked, searched []string
	for _, name := range slices.Sorted(maps.Keys(sources)) {
		needed, isELF := neededLibraries(sources[name])
		if len(needed) > 0 {
			linked = append(linked, name)
		}
		if folder := filepath.Dir(sources[name]); isELF && !slices.Contains(searched, folder) {
			searched = append(searched, folder)
		}
	}
	searched = append(searched, filepath.SplitList(os.Getenv("LD_LIBRARY_PATH"))...)
	libraries := map[string]string{}
	for _, name := range linked {
		ldd := exec.CommandContext(ctx, "ldd", sources[name])
		ldd.Env = []string{"LD_LIBRARY_PATH=" + strings.Join(searched, ":")}
		listing, err := ldd.CombinedOutput()
		if err != nil {
			return nil, fmt.Errorf("cannot list the libraries of %s: %w: %s", name, err, strings.TrimSpace(string(listing)))
		}
		for _, line := range lddLine.FindAllStringSubmatch(string(listing), -1) {
			if err := addLibrary(libraries, line[1], line[2]); err != nil {
				return nil, fmt.Errorf("%s %w", name, err)
			}
		}
	}
	return libraries, nil
}

// addLibrary records that the library of that name was found in that place.
func addLibrary(libraries map[string]string, name, place string) error {
	switch {
	case place == "":
		return fmt.Errorf("needs %s, which was not found: put it in the folder, or its folder in LD_LIBRARY_PATH", name)
	case filepath.Base(place) == loaderName:
		name = loaderName
	case name == "":
		return fmt.Errorf("names the library %s by its path, which will not exist on the farm: link it by name, with -l", place)
	}
	place, err := filepath.EvalSymlinks(place)
	if err != nil {
		return err
	}
	inRelease := path.Join(libraryFolder, name)
	if other := libraries[inRelease]; other != "" && other != place {
		return fmt.Errorf("needs %s, but another file needs %s under the same name: put the right one in the folder", place, other)
	}
	libraries[inRelease] = place
	return nil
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
