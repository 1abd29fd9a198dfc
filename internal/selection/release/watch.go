package release

// A release's code can map its files, so it sees a change to its copy at once. A result therefore counts only if the copy
// is found untouched after it.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"valmont.example/kestrel/internal/util/pace"
)

// fewEntries is the most files and folders that are worth looking at after every batch.
const fewEntries = 64

// ErrChanged is the ErrDamaged of a copy that was sound when it was opened, so that fetching it again will probably help.
var ErrChanged = fmt.Errorf("has been changed: %w", ErrDamaged)

// stamp shows that a file or folder has changed. Linux sets both times before a write's bytes can be seen, and no program can
// set the second back.
type stamp struct{ modified, changed unix.Timespec }

// watch is what is known of a copy's files.
type watch struct {
	mu      sync.Mutex
	stamps  map[string]stamp // by path
	notices *os.File         // unless nil, inotify reports every change there
	damage  error
	// loose has the same files for each caller of Hold, and pagesSeen is when the last look at their pages began.
	loose     []*looseFiles
	pagesSeen time.Time
}

func stampOf(folder, name string) (stamp, error) {
	var status unix.Stat_t
	err := unix.Lstat(filepath.Join(folder, name), &status)
	return stamp{status.Mtim, status.Ctim}, err
}

func stampsOf(folder string) (map[string]stamp, error) {
	stamps := map[string]stamp{}
	return stamps, fs.WalkDir(os.DirFS(folder), ".", func(name string, _ fs.DirEntry, err error) error {
		if err == nil {
			stamps[name], err = stampOf(folder, name)
		}
		return err
	})
}

// Untouched fails with ErrDamaged if any file has been written, added or removed since the copy was opened. It seldom reads a
// file's contents, so it is far cheaper than Verify.
func (c *Copy) Untouched() error {
	c.watch.mu.Lock()
	defer c.watch.mu.Unlock()
	return c.look()
}

// StillUntouched is Untouched for use after every batch. While a large copy is being watched, and its files are locked, it costs one system call.
func (c *Copy) StillUntouched() error {
	w, asked := &c.watch, time.Now()
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.pagesSeen.Before(asked) { // one look serves all the batches that have waited for it
		w.pagesSeen = time.Now()
		for _, files := range w.loose {
			w.damage = cmp.Or(w.damage, files.check())
		}
	}
	if w.notices == nil {
		return c.look()
	}
	var notices [4096]byte
	for noticed := false; ; noticed = true {
		if _, err := unix.Read(int(w.notices.Fd()), notices[:]); errors.Is(err, unix.EAGAIN) && !noticed {
			return w.damage
		} else if err != nil {
			return c.look()
		}
	}
}

func (c *Copy) look() error {
	w := &c.watch
	for name, before := range w.stamps {
		if w.damage != nil {
			break
		}
		now, err := stampOf(c.Folder, name)
		if err == nil && now.modified != before.modified {
			err = ErrDamaged
		} else if err == nil && now != before { // a new owner or mode does this too, and must not cost a farm its workers
			w.stamps[name], err = now, c.verifyEntry(name)
		}
		w.noteDamage(filepath.Join(c.Folder, name), err)
	}
	return w.damage
}

func (c *Copy) verifyEntry(name string) error {
	if f, isFile := c.Find(name); isFile {
		return c.Read(f, io.Discard)
	}
	return c.verifyNames(c.Folder)
}

func (w *watch) noteDamage(place string, err error) {
	w.damage = cmp.Or(damageAt(place, err), w.damage)
}

// damageAt describes the error of a check, which may be nil.
func damageAt(place string, err error) error {
	if errors.Is(err, ErrDamaged) || errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%s %w", place, ErrChanged)
	} else if err != nil {
		return fmt.Errorf("cannot check %s: %w", place, err)
	}
	return nil
}

// Watch returns when the copy is found damaged, or with nil when ctx ends. It looks at the files' times once a second. It also
// reads all their bytes again and again, since faulty memory changes no time. Each of those takes at most a hundredth of a core.
func (c *Copy) Watch(ctx context.Context) (err error) {
	const period = time.Second
	defer c.takeNotices()()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go c.keepVerifying(ctx, period)
	for pause := time.Duration(0); err == nil && pace.Sleep(ctx, pause); {
		began := time.Now()
		err = c.lookBesideBatches()
		pause = max(period, 100*time.Since(began))
	}
	return err
}

// lookBesideBatches is Untouched, except that it holds up StillUntouched only if something has changed.
func (c *Copy) lookBesideBatches() error {
	now, err := stampsOf(c.Folder)
	c.watch.mu.Lock()
	defer c.watch.mu.Unlock()
	if err == nil && maps.Equal(now, c.watch.stamps) {
		return c.watch.damage
	}
	return c.look()
}

func (c *Copy) keepVerifying(ctx context.Context, pause time.Duration) {
	for pace.Sleep(ctx, pause) {
		reader := slowReader{rest: func(d time.Duration) bool { return pace.Sleep(ctx, d) }, since: time.Now()}
		err := c.VerifyInTurn(ctx, c.Folder, func(file io.Reader) io.Reader {
			reader.file = file
			return &reader
		})
		if errors.Is(err, ErrDamaged) && ctx.Err() == nil {
			c.watch.mu.Lock()
			c.watch.noteDamage(c.Folder, err)
			c.watch.mu.Unlock()
		}
	}
}

// slowReader holds its goroutine to a hundredth of the time.
type slowReader struct {
	file  io.Reader
	rest  func(time.Duration) bool
	since time.Time // the end of the last rest
}

func (r *slowReader) Read(p []byte) (int, error) {
	if worked := time.Since(r.since); worked >= time.Millisecond {
		if !r.rest(min(100*worked, time.Second)) {
			return 0, context.Canceled
		}
		r.since = time.Now()
	}
	return r.file.Read(p)
}

// takeNotices has the kernel report changes to a large copy, if it can.
func (c *Copy) takeNotices() (stop func()) {
	w := &c.watch
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(w.stamps) <= fewEntries || w.notices != nil {
		return func() {}
	}
	fd, err := unix.InotifyInit1(unix.IN_CLOEXEC | unix.IN_NONBLOCK)
	for name := range w.stamps {
		if _, isFile := c.Find(name); err == nil && !isFile {
			_, err = unix.InotifyAddWatch(fd, filepath.Join(c.Folder, name), unix.IN_ALL_EVENTS&^(unix.IN_OPEN|unix.IN_ACCESS|unix.IN_CLOSE_NOWRITE))
		}
	}
	notices := os.NewFile(uintptr(fd), "inotify")
	if err == nil && c.look() == nil { // the look covers the time before the first notice
		w.notices = notices
	}
	return func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		w.notices, _ = nil, notices.Close() // it was only read
	}
}
