package verify

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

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
