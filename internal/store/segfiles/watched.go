package segfiles

import (
	"errors"
	"io/fs"

	"valmont.example/kestrel/internal/util/disk"
)

// noteRefusal records that the disk has refused a write. It takes none from then on, until Tend finds that it works.
func (s *Files) noteRefusal(err error) {
	if s.room.setFailing(err, s.Clock.Now()) {
		s.Log.Error("the disk refused a write; taking none until it recovers", "error", err)
	}
}

// Watched is the store's folder, for the files that are not segments. The first write that fails there through the disk's
// fault makes the disk faulty, as a segment's does. Between fills they are the only writes that can show it. Later
// failures only have Tend try a segment, since one such file may keep failing on a disk that is otherwise sound.
func (s *Files) Watched() disk.FS { return watchedFS{s.FS, s} }

func (s *Files) watch(err error) error {
	switch {
	case !isDiskError(err) || errors.Is(err, fs.ErrExist):
	case s.watchedFailed.Swap(true):
		s.probeDue.Store(true)
	default:
		s.noteRefusal(err)
	}
	return err
}

type watchedFS struct {
	disk.FS
	files *Files
}

func (w watchedFS) SyncDir(dir string) error { return w.files.watch(w.FS.SyncDir(dir)) }

func (w watchedFS) Remove(path string) error { return w.files.watch(w.FS.Remove(path)) }

func (w watchedFS) Rename(from, to string) error { return w.files.watch(w.FS.Rename(from, to)) }

func (w watchedFS) Create(path string) (disk.File, error) {
	f, err := w.FS.Create(path)
	if err != nil {
		return nil, w.files.watch(err)
	}
	return watchedFile{f, w.files}, nil
}

type watchedFile struct {
	disk.File
	files *Files
}

func (w watchedFile) WriteAt(p []byte, offset int64) (int, error) {
	n, err := w.File.WriteAt(p, offset)
	return n, w.files.watch(err)
}

func (w watchedFile) Sync() error { return w.files.watch(w.File.Sync()) }
