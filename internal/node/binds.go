package node

// A container gets its disk by a bind mount, say of the host's /mnt/disk at /var/lib/kestrel. That is a mount point even
// if the host has no disk at /mnt/disk. But the store's folder, which was /store-0 within its file system, is then
// /mnt/disk/store-0 within the host's system disk. So a store also notes that path, off its disk, and refuses an empty
// folder whose path has gained a prefix.

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"valmont.example/kestrel/internal/site"
)

// pathNoteSuffix is added to the name of a mount note, for a file whose text is the folder's path within its file system.
const pathNoteSuffix = ".path"

// checkBound refuses a store whose folder is bound from the bare mount point of its disk.
func checkBound(s *site.Site, n site.Node, mounts []mount) error {
	folder := s.NodeDir(n)
	path := pathOnItsDevice(mounts, folder)
	_, unmarked := os.Stat(filepath.Join(folder, mountedMark))
	if unmarked == nil {
		return nil // the store's own files are there
	}
	var notes []string
	for _, note := range mountNotes(s, n) {
		point, _ := os.ReadFile(note) // most stores have neither note
		text, _ := os.ReadFile(note + pathNoteSuffix)
		was := strings.TrimSuffix(string(text), "\n")
		if string(point) == pointsOf(mounts).under(folder)+"\n" && was != "" && was != path && strings.HasSuffix(path, was) {
			notes = append(notes, note)
		}
	}
	if len(notes) == 0 {
		return nil
	}
	return fmt.Errorf("the folder of %s is empty, and is bound from %s, where its disk seems not to be mounted. "+
		"Mount it, or an empty one if it is lost. To run with no disk there, remove %s", n.Name(), path, strings.Join(notes, " and "))
}

// noteBound records the folder's path within its file system, beside each of the store's mount notes.
func noteBound(s *site.Site, n site.Node, mounts []mount) (err error) {
	for _, note := range mountNotes(s, n) {
		if _, missing := os.Stat(note); missing == nil {
			err = errors.Join(err, ensureFile(note+pathNoteSuffix, pathOnItsDevice(mounts, s.NodeDir(n))+"\n"))
		}
	}
	return err
}
