package node

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/util/durable"
)

// A bare mount point looks like a disk that was replaced. But what a store writes there is hidden once the real disk is
// mounted. So a store notes, off its disk, where that is mounted, and starts there again only on a mounted disk.
// The machine's table of file systems serves as such a note too. And control remembers the place, for a store with neither.

const (
	// mountNotePrefix begins the name of a file whose text is the mount point of a store's disk.
	mountNotePrefix = "mount-v1-"
	// mountedMark is a file with the same text in the folder on that disk. It goes along if the files are moved off the disk.
	mountedMark = "mounted-v1"
)

// fileSystemTable lists what the machine is meant to mount.
var fileSystemTable = "/etc/fstab"

var unescapeMountPoint = strings.NewReplacer(`\040`, " ", `\011`, "\t", `\012`, "\n", `\134`, `\`).Replace

// under returns the mount point of the file system that a path is on.
func (points mountPoints) under(path string) string {
	point := "/"
	for _, p := range points {
		if len(p) > len(point) && within(path, p) {
			point = p
		}
	}
	return point
}

// mountOf says where a folder is.
func (points mountPoints) mountOf(folder string) nodeapi.Mount {
	return nodeapi.Mount{Folder: resolve(folder), Point: points.under(folder)}
}

// resolve returns the absolute form, without links, of a path that need not exist.
func resolve(path string) string {
	path, _ = filepath.Abs(path) // empty if the working folder is gone
	whole := path
	for rest := ""; path != filepath.Dir(path); path, rest = filepath.Dir(path), filepath.Join(filepath.Base(path), rest) {
		if resolved, err := filepath.EvalSymlinks(path); err == nil {
			return filepath.Join(resolved, rest)
		}
	}
	return whole
}

// within reports whether a path, which need not exist, leads into a folder.
func within(path, folder string) bool {
	relative, err := filepath.Rel(folder, resolve(path))
	return err == nil && filepath.IsLocal(relative)
}

// mountNotes is where a store's notes may be. The second serves if the site's whole folder is on the disk: no node starts
// without credentials. Other machines may see that one too, so it is named by the address.
func mountNotes(s *site.Site, n site.Node) []string {
	return []string{
		filepath.Join(s.Dir, addressFolder, mountNotePrefix+n.Name()),
		filepath.Join(s.Credentials, mountNotePrefix+filepath.Base(addressFile(s, n))),
	}
}

// checkMounted refuses a store whose folder lies under the bare mount point of its disk.
func checkMounted(s *site.Site, n site.Node, points mountPoints) error {
	mark, _ := os.ReadFile(filepath.Join(s.NodeDir(n), mountedMark)) // a bare mount point has none
	var bare string
	var notes []string
	for _, note := range mountNotes(s, n) {
		text, _ := os.ReadFile(note) // most stores have none
		if point := strings.TrimSuffix(string(text), "\n"); point != "" && string(text) != string(mark) && !slices.Contains(points, point) && within(s.NodeDir(n), point) {
			bare, notes = point, append(notes, note)
		}
	}
	if bare == "" {
		return checkTable(s, n, points)
	}
	return fmt.Errorf("%s keeps its data on a disk at %s, and none is mounted there. Mount it, or an empty one if it is lost. To run with no disk there, remove %s",
		n.Name(), bare, strings.Join(notes, " and "))
}

// checkTable refuses a store whose folder lies where the machine is meant to mount a disk, and has not.
func checkTable(s *site.Site, n site.Node, points mountPoints) error {
	table, _ := os.ReadFile(fileSystemTable) // a machine need not have one
	for line := range strings.Lines(string(table)) {
		fields := strings.Fields(line)
		if len(fields) < 2 || strings.HasPrefix(fields[0], "#") || !filepath.IsAbs(fields[1]) || fields[0] == fields[1] {
			continue
		}
		point := filepath.Clean(unescapeMountPoint(fields[1]))
		if slices.Contains(points, point) { // and a look at it could hang, if it is another machine's
			continue
		}
		if point = resolve(point); within(s.NodeDir(n), point) && len(point) > len(points.under(s.NodeDir(n))) {
			return fmt.Errorf("%s keeps its data under %s, where %s has a disk that is not mounted. Mount it, or an empty one if it is lost. "+
				"To run with no disk there, take it out of %[3]s", n.Name(), point, fileSystemTable)
		}
	}
	return nil
}

// Remounted reports whether a store's folder is on another file system than at its start.
func (e Env) Remounted() bool {
	points, err := readMountPoints()
	return err == nil && e.Mount.Point != "" && points.under(e.Dir) != e.Mount.Point
}

// noteMount records where a store's disk is mounted, in each place that is not on that disk.
func noteMount(s *site.Site, n site.Node, points mountPoints) (err error) {
	point := points.under(s.NodeDir(n))
	err = ensureFile(filepath.Join(s.NodeDir(n), mountedMark), point+"\n")
	for _, note := range mountNotes(s, n) {
		if !within(note, point) {
			err = errors.Join(err, ensureFile(note, point+"\n"))
		} else if _, missing := os.Stat(note); !errors.Is(missing, fs.ErrNotExist) {
			err = errors.Join(err, os.Remove(note))
		}
	}
	return err
}

// ensureFile writes a file unless it has that text already.
func ensureFile(path, text string) error {
	if old, err := os.ReadFile(path); err == nil && string(old) == text {
		return nil
	}
	return errors.Join(durable.MakeDir(filepath.Dir(path), 0o750), durable.WriteFile(path, []byte(text), 0o640))
}
