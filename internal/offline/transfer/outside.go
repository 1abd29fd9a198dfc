package transfer

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/site"
)

// checkOutside refuses a destination that is inside a node's folder on this machine, or would be once it is made. It
// compares the folders themselves and not their names, so links and second mounts cannot hide that.
func checkOutside(folder string, nodeFolders []string) error {
	path, err := resolve(folder)
	if err != nil {
		return err
	}
	for _, owned := range nodeFolders {
		name, err := resolve(owned)
		if err != nil {
			continue // this user cannot write there either
		}
		info, _ := os.Stat(name)
		for dir := path; dir != filepath.Dir(dir); dir = filepath.Dir(dir) {
			if other, _ := os.Stat(dir); dir == name || os.SameFile(info, other) {
				return fmt.Errorf("%s is inside %s, which belongs to a node; choose a destination outside the site", folder, owned)
			}
		}
	}
	return nil
}

// nodeFolders lists the nodes' folders, and those in them, which may be links to other disks.
func nodeFolders(s *site.Site, joined []site.Node, dirs []string) (folders []string) {
	for _, dir := range append([]string{s.Dir}, dirs...) {
		there := *s
		there.Dir = dir
		folders = append(folders, foldersOf(&there, joined)...)
	}
	return folders
}

func foldersOf(s *site.Site, joined []site.Node) (folders []string) {
	for _, n := range slices.Concat(s.Nodes, joined) {
		folders = append(folders, s.NodeDir(n))
		if s.ListsDisk(n) {
			folders = append(folders, s.DiskDir(n))
		}
	}
	entries, _ := os.ReadDir(s.Dir) // there is none on a machine that runs no node
	for _, e := range entries {
		role, number, _ := strings.Cut(e.Name(), "-")
		if _, err := strconv.Atoi(number); err != nil || !slices.Contains(site.AllRoles, site.Role(role)) {
			continue
		}
		dir := filepath.Join(s.Dir, e.Name())
		folders = append(folders, dir)
		inner, _ := os.ReadDir(dir)
		for _, e := range inner {
			if !e.Type().IsRegular() {
				folders = append(folders, filepath.Join(dir, e.Name()))
			}
		}
	}
	return folders
}

// allInMemory reports whether every store has its folder on this machine and in memory, as a rehearsal's may.
func allInMemory(stores []site.Node, dirs []string) bool {
	elsewhere := func(n site.Node) bool {
		return !slices.ContainsFunc(dirs, func(dir string) bool {
			folder := (&site.Site{Dir: dir}).NodeDir(n)
			_, err := os.Stat(folder)
			return err == nil && inMemory(filepath.Join(folder, segment.Archive.String()))
		})
	}
	return len(stores) > 0 && !slices.ContainsFunc(stores, elsewhere)
}

// inMemory reports whether a folder is on a file system in memory, or would be once it is made.
func inMemory(folder string) bool {
	var stat unix.Statfs_t
	err := unix.Statfs(folder, &stat)
	if parent := filepath.Dir(folder); errors.Is(err, fs.ErrNotExist) && parent != folder {
		return inMemory(parent)
	}
	return err == nil && (stat.Type == unix.TMPFS_MAGIC || stat.Type == unix.RAMFS_MAGIC)
}

// resolve follows the links in a path whose end may not exist yet.
func resolve(path string) (string, error) {
	path, err := filepath.Abs(path)
	if err != nil {
		return "", err
	}
	resolved, err := filepath.EvalSymlinks(path)
	if !errors.Is(err, fs.ErrNotExist) {
		return resolved, err
	}
	if _, err := os.Lstat(path); err == nil {
		return "", fmt.Errorf("%s is a link to nothing", path)
	}
	parent, err := resolve(filepath.Dir(path))
	return filepath.Join(parent, filepath.Base(path)), err
}
