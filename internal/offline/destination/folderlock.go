package destination

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"regexp"

	"github.com/google/renameio/v2"
	"golang.org/x/sys/unix"

	"valmont.example/kestrel/internal/util/durable"
)

// PartialPrefix begins the name of a file that the holder of a folder's lock has yet to finish.
const PartialPrefix = ".partial-"

// leftover matches the names of such unfinished files, and of the temporary files that Put makes.
var leftover = regexp.MustCompile(`^\.(partial-|archive-.*\.seg|manifest\.json|run\d+-block.*\.raw)\d+$`)

// folderWriter holds a flock, which the kernel releases when the process ends, however it does.
// The lock is on a file and not on the folder, since NFS shares only a file's lock between machines.
type folderWriter struct {
	Folder
	lock *os.File
}

// Lock is as in Destination.
func (f Folder) Lock(ctx context.Context) (Writer, error) {
	if err := durable.MakeDir(string(f), 0o755); err != nil {
		return nil, err
	}
	for {
		file, err := os.OpenFile(f.path(lockName), os.O_CREATE|os.O_RDWR|unix.O_NOFOLLOW, 0o666)
		if err != nil {
			return nil, err
		}
		w := &folderWriter{f, file}
		if err := w.take(); err != nil {
			return nil, errors.Join(err, file.Close())
		}
		if err := w.Held(ctx); errors.Is(err, ErrBusy) { // the last holder removed the file just after it was opened
			_ = file.Close() // nothing was written
			continue
		}
		if err := w.moveIn(); err != nil {
			w.Unlock()
			return nil, err
		}
		return w, nil
	}
}

func (w *folderWriter) take() error {
	switch err := unix.Flock(int(w.lock.Fd()), unix.LOCK_EX|unix.LOCK_NB); {
	case errors.Is(err, unix.EWOULDBLOCK):
		var other holder
		_ = json.NewDecoder(w.lock).Decode(&other) // it may have yet to write its name
		return other.busy(string(w.Folder))
	case err != nil:
		return fmt.Errorf("%s cannot be locked against a second writer (%w); mount its file system with flock", w.Folder, err)
	}
	return nil
}

// moveIn writes this process's name into the lock, and removes the unfinished files of earlier writers.
func (w *folderWriter) moveIn() error {
	entries, err := os.ReadDir(string(w.Folder))
	for _, e := range entries {
		if leftover.MatchString(e.Name()) {
			err = errors.Join(err, os.Remove(w.path(e.Name())))
		}
	}
	return errors.Join(err, w.lock.Truncate(0), json.NewEncoder(w.lock).Encode(thisProcess()))
}

func (w *folderWriter) Held(context.Context) error {
	own, err := w.lock.Stat()
	if err != nil {
		return err
	}
	there, err := os.Lstat(w.path(lockName))
	if errors.Is(err, fs.ErrNotExist) || err == nil && !os.SameFile(own, there) {
		return lockLost(string(w.Folder))
	}
	return err
}

func (w *folderWriter) Unlock() {
	if w.Held(context.Background()) == nil {
		_ = os.Remove(w.path(lockName)) // a file that stays is locked by the next writer
	}
	_ = w.lock.Close()
}

func (w *folderWriter) Put(ctx context.Context, name string, content func(io.Writer) error) error {
	if err := w.Held(ctx); err != nil {
		return err
	}
	out, err := renameio.NewPendingFile(w.path(name), renameio.WithTempDir(string(w.Folder)), renameio.WithPermissions(0o644))
	if err != nil {
		return err
	}
	defer func() { _ = out.Cleanup() }() // the next Lock removes what this cannot
	buffered := bufio.NewWriterSize(out, ioBytes)
	if err := content(buffered); err != nil {
		return err
	}
	if err := buffered.Flush(); err != nil {
		return err
	}
	if err := out.CloseAtomicallyReplace(); err != nil {
		return err
	}
	return durable.SyncDir(string(w.Folder))
}

func (w *folderWriter) Remove(ctx context.Context, name string) error {
	if err := w.Held(ctx); err != nil {
		return err
	}
	if err := os.Remove(w.path(name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return durable.SyncDir(string(w.Folder))
}
