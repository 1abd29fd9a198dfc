package destination

import (
	"bufio"
	"cmp"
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
var leftover = regexp.MustCompile(`^\.(partial-|archive-.*\.seg|manifest\.json|run\d+-block.*\.(raw|root|parquet)|(release|payload)-.*\.tar)\d+$`)

// folderWriter holds a flock, which the kernel releases when the process ends, however it does.
// The lock is on a file and not on the folder, since NFS shares only a file's lock between machines.
//
// A writer that is paused or cut off keeps its flock. A writer of a later Turn therefore removes the lock's file, and
// locks a new one. The earlier writer then finds that its file has gone.
type folderWriter struct {
	Folder
	lock *os.File
}

// Lock is as in Destination.
func (f Folder) Lock(ctx context.Context) (Writer, error) { return f.LockInTurn(ctx, Turn{}) }

// LockInTurn is as in Destination. The user's umask decides who else may use the folder and its files.
func (f Folder) LockInTurn(ctx context.Context, turn Turn) (Writer, error) {
	if err := durable.MakeDir(string(f), 0o777); err != nil {
		return nil, err
	}
	for {
		file, err := os.OpenFile(f.path(lockName), os.O_CREATE|os.O_RDWR|unix.O_NOFOLLOW, 0o666)
		if err != nil {
			return nil, err
		}
		w := &folderWriter{f, file}
		if err := w.take(ctx, turn); err != nil {
			return nil, errors.Join(err, file.Close())
		}
		if err := w.Held(ctx); errors.Is(err, ErrBusy) { // the file has been removed since it was opened
			_ = file.Close() // nothing was written
			continue
		}
		if err := w.moveIn(turn); err != nil {
			w.Unlock()
			return nil, err
		}
		return w, nil
	}
}

// take locks the open file, or else removes it if its holder's turn has ended.
func (w *folderWriter) take(ctx context.Context, turn Turn) error {
	switch err := unix.Flock(int(w.lock.Fd()), unix.LOCK_EX|unix.LOCK_NB); {
	case errors.Is(err, unix.EWOULDBLOCK):
		var other holder
		_ = json.NewDecoder(w.lock).Decode(&other) // it may have yet to write its name
		if !turn.ends(other.Turn) {
			return other.busy(string(w.Folder))
		}
		if w.Held(ctx) == nil {
			return os.RemoveAll(w.path(lockName))
		}
	case err != nil:
		return fmt.Errorf("%s cannot be locked against a second writer (%w); mount its file system with flock", w.Folder, err)
	}
	return nil
}

// moveIn writes this process's name into the lock, and removes the unfinished files of earlier writers.
func (w *folderWriter) moveIn(turn Turn) error {
	self := thisProcess()
	self.Turn = turn
	sign := func() error {
		text, err := json.Marshal(self)
		if err == nil {
			_, err = w.lock.WriteAt(text, 0)
		}
		return errors.Join(err, w.lock.Truncate(int64(len(text))))
	}
	unsigned := sign() // at once, since nobody can take over a lock that names no turn
	entries, err := os.ReadDir(string(w.Folder))
	for _, e := range entries {
		if leftover.MatchString(e.Name()) {
			if failure := os.Remove(w.path(e.Name())); !errors.Is(failure, fs.ErrNotExist) {
				err = errors.Join(err, failure)
			}
		}
	}
	if unsigned != nil { // the leftovers may have filled the disk
		unsigned = sign()
	}
	return errors.Join(err, unsigned)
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

// Put cannot succeed once another writer has moved in, however long this one is paused on the way. The lock is checked
// after the temporary file has been made, and a writer that takes the lock later than that removes the temporary file.
func (w *folderWriter) Put(ctx context.Context, name string, content func(io.Writer) error) error {
	if err := cmp.Or(ctx.Err(), w.Held(ctx)); err != nil {
		return err
	}
	out, err := renameio.NewPendingFile(w.path(name), renameio.WithTempDir(string(w.Folder)), renameio.WithPermissions(0o666))
	if err != nil {
		return err
	}
	defer func() { _ = out.Cleanup() }() // the next Lock removes what this cannot
	if err := w.Held(ctx); err != nil {
		return err
	}
	buffered := bufio.NewWriterSize(out, ioBytes)
	if err := content(buffered); err != nil {
		return err
	}
	if err := buffered.Flush(); err != nil {
		return err
	}
	if err := out.CloseAtomicallyReplace(); err != nil {
		return cmp.Or(w.Held(ctx), err)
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

func (w *folderWriter) KeepsVersions() bool { return false }
