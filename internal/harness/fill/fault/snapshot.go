package fault

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"valmont.example/kestrel/internal/site"
)

// RollbackAge is how old the disk is with which a node returns from a rollback.
// A rollback earlier in the run returns to the moment the run was started.
const RollbackAge = 20 * time.Second

// appendOnly are the endings of files whose bytes never change once written. A
// hard link and a length preserve such a file at no cost, however large it is.
var appendOnly = []string{".seg", ".open", ".tmp", ".spill"}

// snapshot is a node's folder as it was at one moment.
type snapshot struct {
	dir     string
	lengths map[string]int64 // of the linked files, which may grow since
}

// snapshots copies the disks of the fault's nodes, each while it is stopped. The
// stops come one after another, so that a quorum keeps running.
func (in *Injector) snapshots(f Fault) (map[site.Node]*snapshot, error) {
	copies := map[site.Node]*snapshot{}
	for _, n := range f.Nodes {
		s := &snapshot{dir: filepath.Join(in.Scratch, fmt.Sprintf("%s.%d", n.Name(), f.Number)), lengths: map[string]int64{}}
		copies[n] = s
		thaw := in.Processes[n].Freeze(time.Second)
		err := s.take(in.Site.DiskDir(n))
		thaw()
		if err != nil {
			return copies, fmt.Errorf("copy the disk of %s: %w", n.Name(), err)
		}
	}
	return copies, nil
}

func discard(copies map[site.Node]*snapshot) {
	for _, s := range copies {
		_ = os.RemoveAll(s.dir) // the scratch folder is removed again at the end
	}
}

func (s *snapshot) take(dir string) error {
	return fs.WalkDir(os.DirFS(dir), ".", func(name string, entry fs.DirEntry, err error) error {
		if name == "lost+found" {
			return fs.SkipDir
		}
		if err != nil || observed(name) || entry.Type() == fs.ModeSocket {
			return err
		}
		info, err := entry.Info()
		from, to := filepath.Join(dir, name), filepath.Join(s.dir, name)
		switch {
		case err != nil:
			return err
		case entry.IsDir():
			return os.MkdirAll(to, info.Mode().Perm())
		case hasSuffix(name, appendOnly):
			s.lengths[name] = info.Size()
			return os.Link(from, to)
		}
		return copyFile(from, to, info.Size())
	})
}

// restore moves the snapshot into the wiped folder of a node that is down.
func (s *snapshot) restore(dir string) error {
	for name, length := range s.lengths {
		if err := shorten(filepath.Join(s.dir, name), length); err != nil {
			return err
		}
	}
	entries, err := os.ReadDir(s.dir)
	for _, entry := range entries {
		err = errors.Join(err, os.Rename(filepath.Join(s.dir, entry.Name()), filepath.Join(dir, entry.Name())))
	}
	return err
}

// shorten cuts a file that has grown. It cuts a copy, since a later snapshot may
// link to the same file.
func shorten(path string, length int64) error {
	info, err := os.Stat(path)
	if err != nil || info.Size() <= length {
		return err
	}
	if err := copyFile(path, path+".short", length); err != nil {
		return err
	}
	return os.Rename(path+".short", path)
}

// copyFile copies the first length bytes. It skips holes, which make up most of
// the log files that etcd allocates in advance.
func copyFile(from, to string, length int64) (err error) {
	source, err := os.Open(from)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, source.Close()) }()
	target, err := os.OpenFile(to, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, target.Close()) }()
	for end := int64(0); end < length; {
		start, err := source.Seek(end, unix.SEEK_DATA)
		if errors.Is(err, unix.ENXIO) { // only a hole is left
			break
		} else if err != nil {
			return err
		}
		if end, err = source.Seek(start, unix.SEEK_HOLE); err != nil {
			return err
		}
		data := io.NewSectionReader(source, start, max(0, min(end, length)-start))
		if _, err := io.Copy(io.NewOffsetWriter(target, start), data); err != nil {
			return err
		}
	}
	return target.Truncate(length)
}
