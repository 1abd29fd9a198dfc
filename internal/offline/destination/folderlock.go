package destination

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"regexp"
	"sync"
	"time"

	"github.com/google/renameio/v2"
	"golang.org/x/sys/unix"

	"valmont.example/kestrel/internal/util/durable"
	"valmont.example/kestrel/internal/util/pace"
)

// PartialPrefix begins the name of a file that the holder of a folder's lock has yet to finish.
const PartialPrefix = ".partial-"

// leftover matches the names of such unfinished files, and of the temporary files that Put makes.
var leftover = regexp.MustCompile(`^\.(partial-|mark-\w+|lost-.*|archive-.*\.seg|manifest\.json|run\d+-block.*\.(raw|root|parquet)|(release|payload)-.*\.tar)\d+$`)

// folderWriter holds a flock, which the kernel releases when the process ends, however it does.
// The lock is on a file and not on the folder, since NFS shares only a file's lock between machines.
//
// A writer that is paused or cut off keeps its flock. A writer of a later Turn therefore removes the lock's file, and
// locks a new one. The earlier writer then finds that its file has gone.
//
// On some shared file systems a flock holds on one machine only. So a writer that gets the flock, and finds the name of
// a process that may still live, asks it by adding a byte to the file. The holder answers by writing its name again.
type folderWriter struct {
	Folder
	lock      *os.File
	self      holder
	stop      context.CancelFunc
	answering sync.WaitGroup
}

// folderLease is how long the holder of a folder's lock may take to answer. It looks beatsInLease times as often.
const folderLease = 5 * time.Second

// Lock is as in Destination.
func (f Folder) Lock(ctx context.Context) (Writer, error) { return f.LockInTurn(ctx, Turn{}) }

// LockInTurn is as in Destination. The user's umask decides who else may use the folder and its files.
func (f Folder) LockInTurn(ctx context.Context, turn Turn) (Writer, error) {
	if err := durable.MakeDir(string(f), 0o777); err != nil {
		return nil, err
	}
	return f.lockExisting(ctx, turn)
}

func (f Folder) lockExisting(ctx context.Context, turn Turn) (Writer, error) {
	for {
		file, err := os.OpenFile(f.path(lockName), os.O_CREATE|os.O_RDWR|unix.O_NOFOLLOW, 0o666)
		if err != nil {
			return nil, err
		}
		w := &folderWriter{Folder: f, lock: file, self: thisProcess()}
		w.self.Turn = turn
		if err := w.take(ctx); err != nil {
			return nil, errors.Join(err, file.Close())
		}
		if err := w.checkInPlace(); errors.Is(err, ErrBusy) { // the file has been removed since it was opened
			_ = file.Close() // nothing was written
			continue
		}
		var holding context.Context
		holding, w.stop = context.WithCancel(context.WithoutCancel(ctx))
		if err := w.moveIn(); err != nil {
			w.Unlock()
			return nil, err
		}
		w.answering.Go(func() { w.keepAnswering(holding) })
		return w, nil
	}
}

// take locks the open file, or else removes it if its holder's turn has ended, or its holder does not answer.
func (w *folderWriter) take(ctx context.Context) error {
	refusal := unix.Flock(int(w.lock.Fd()), unix.LOCK_EX|unix.LOCK_NB)
	if refusal != nil && !errors.Is(refusal, unix.EWOULDBLOCK) {
		return fmt.Errorf("%s cannot be locked against a second writer (%w); mount its file system with flock", w.Folder, refusal)
	}
	var other holder
	_ = json.NewDecoder(w.lock).Decode(&other) // it may have yet to write its name
	switch {
	case w.self.Turn.ends(other.Turn):
	case refusal != nil:
		return other.busy(string(w.Folder))
	case other.Token == "" || w.self.fateOf(other) == ended:
		return nil
	default:
		if answered, err := w.ask(ctx); answered {
			return other.busy(string(w.Folder))
		} else if err != nil && !errors.Is(err, ErrBusy) {
			return err
		}
	}
	if w.checkInPlace() == nil {
		return os.RemoveAll(w.path(lockName))
	}
	return nil
}

// ask reports whether the lock's holder shows within its lease that it lives.
func (w *folderWriter) ask(ctx context.Context) (answered bool, _ error) {
	text, err := w.readLock()
	if err != nil {
		return false, err
	}
	question := append(text, '\n')
	_, err = w.lock.WriteAt(question[len(text):], int64(len(text)))
	if err := cmp.Or(err, w.lock.Sync()); err != nil {
		return false, err
	}
	const looks = 4 * beatsInLease
	for range looks {
		if !pace.Sleep(ctx, folderLease/looks) {
			return false, ctx.Err()
		}
		if now, err := w.readLock(); err != nil || !bytes.Equal(now, question) {
			return err == nil, err
		}
	}
	return false, nil
}

func (w *folderWriter) keepAnswering(ctx context.Context) {
	for renewed := w.self; pace.Sleep(ctx, folderLease/beatsInLease); {
		if text, err := w.readLock(); err == nil && w.isNamedIn(text) && bytes.HasSuffix(text, []byte("\n")) {
			renewed.Beat++
			_ = errors.Join(w.sign(renewed), w.lock.Sync()) // if the lock is lost, the next write says so
		}
	}
}

func (w *folderWriter) sign(self holder) error {
	text, err := json.Marshal(self)
	if err == nil {
		_, err = w.lock.WriteAt(text, 0)
	}
	return errors.Join(err, w.lock.Truncate(int64(len(text))))
}

func (w *folderWriter) isNamedIn(lock []byte) bool { return bytes.Contains(lock, []byte(w.self.Token)) }

// moveIn writes this process's name into the lock, and removes the unfinished files of earlier writers.
func (w *folderWriter) moveIn() error {
	unsigned := w.sign(w.self) // at once, since nobody can take over a lock that names no turn
	entries, err := os.ReadDir(string(w.Folder))
	for _, e := range entries {
		if leftover.MatchString(e.Name()) {
			if failure := os.Remove(w.path(e.Name())); !errors.Is(failure, fs.ErrNotExist) {
				err = errors.Join(err, failure)
			}
		}
	}
	if unsigned != nil { // the leftovers may have filled the disk
		unsigned = w.sign(w.self)
	}
	return errors.Join(err, unsigned)
}

// checkInPlace fails with ErrBusy unless the open file is still the folder's lock. It opens the lock afresh, since only
// that makes a network file system check its caches.
func (w *folderWriter) checkInPlace() error {
	again, err := os.OpenFile(w.path(lockName), os.O_RDONLY|unix.O_NOFOLLOW, 0)
	if err == nil {
		there, unseen := again.Stat()
		own, stale := w.lock.Stat()
		if err = errors.Join(unseen, stale, again.Close()); err == nil && !os.SameFile(own, there) {
			err = fs.ErrNotExist
		}
	}
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, unix.ESTALE) {
		return lockLost(string(w.Folder))
	}
	return err
}

// readLock returns the lock's text. It fails if checkInPlace does.
func (w *folderWriter) readLock() ([]byte, error) {
	if err := w.checkInPlace(); err != nil {
		return nil, err
	}
	return io.ReadAll(io.NewSectionReader(w.lock, 0, ioBytes))
}

func (w *folderWriter) Held(ctx context.Context) error {
	text, err := unlessEnded(ctx, w.readLock)
	if err == nil && !w.isNamedIn(text) {
		return lockLost(string(w.Folder))
	}
	return err
}

func (w *folderWriter) Unlock() {
	w.stop()
	w.answering.Wait()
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
