package destination

// A URL does not say which storage answers at it: a mount can be missing, a disk can be replaced, and two paths can lead
// to one folder. So a site leaves a *mark* in each destination, which is a small file with a random name. Only the name
// counts, since a bucket may move the contents to tape.

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"valmont.example/kestrel/internal/util/durable"
	"valmont.example/kestrel/internal/util/pace"
)

const (
	marksFolder = ".kestrel"
	markText    = "Kestrel knows this destination by this file's name. Keep it with the runs.\n"
)

// ErrStrange says that a URL lacks the mark that was left there.
var ErrStrange = errors.New("it is not the storage that the site has been copying to")

// Marks lists the marks at a URL.
func Marks(ctx context.Context, url string) ([]string, error) {
	folder, err := Open(url, marksFolder)
	if err != nil {
		return nil, err
	}
	names, err := folder.List(ctx)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return names, err
}

// Mark leaves a new mark at a URL. It returns "" if the storage is set to delete that, and so is known by its URL alone.
func Mark(ctx context.Context, url string, turn Turn) (string, error) {
	folder, err := Open(url, marksFolder)
	if err != nil {
		return "", err
	}
	w, err := folder.LockInTurn(ctx, turn)
	if err != nil {
		return "", err
	}
	defer w.Unlock()
	mark := "mark-" + rand.Text()
	if err := w.Put(ctx, mark, Bytes([]byte(markText))); err != nil {
		return "", err
	}
	if verdict, _ := retentionOfMark(ctx, folder, mark); verdict.Retention == Expires { // CheckMark asks again if it goes
		return "", nil
	}
	return mark, nil
}

func retentionOfMark(ctx context.Context, folder Destination, mark string) (Verdict, error) {
	verdicts, err := folder.Retention(ctx, File{Name: mark, Bytes: int64(len(markText))})
	if err != nil {
		return Verdict{}, err
	}
	return verdicts[0], nil
}

// CheckMark fails with ErrStrange if a URL lacks a mark, unless the storage is known to be set to delete it. It returns
// the marks that are there.
func CheckMark(ctx context.Context, url, mark string) ([]string, error) {
	here, err := Marks(ctx, url)
	if err != nil || slices.Contains(here, mark) {
		return here, err
	}
	folder, err := Open(url, marksFolder)
	if err != nil {
		return nil, err
	}
	switch verdict, err := retentionOfMark(ctx, folder, mark); {
	case err != nil || verdict.Retention == Expires:
		return here, err
	case verdict.Retention == RetentionUnknown:
		return nil, fmt.Errorf("%s lacks its mark, and %s, so Kestrel must assume that %w", url, verdict.Why, ErrStrange)
	}
	return nil, lacksMark(url)
}

func lacksMark(url string) error { return fmt.Errorf("%s lacks its mark, so %w", url, ErrStrange) }

// LockBeside is LockInTurn for a folder that lies directly in a destination. Unless mark is empty, it makes the folder only
// beside that mark, and otherwise fails with ErrStrange. So a bare mount point gets no folder, and hence no file either.
func LockBeside(ctx context.Context, mark string, d Destination, turn Turn) (Writer, error) {
	folder, local := d.(Folder)
	if !local || mark == "" {
		return d.LockInTurn(ctx, turn)
	}
	if err := folder.makeBeside(mark); err != nil {
		return nil, err
	}
	return folder.lockExisting(ctx, turn)
}

// makeBeside keeps the destination open from the look at its mark on, so no unmount can come between the two steps.
func (f Folder) makeBeside(mark string) error {
	above, name := filepath.Dir(string(f)), filepath.Base(string(f))
	top, err := os.OpenFile(above, unix.O_PATH|unix.O_DIRECTORY, 0)
	if err == nil {
		defer func() { _ = top.Close() }() // only a path
		err = unix.Fstatat(int(top.Fd()), filepath.Join(marksFolder, mark), new(unix.Stat_t), unix.AT_SYMLINK_NOFOLLOW)
	}
	if errors.Is(err, fs.ErrNotExist) {
		return lacksMark(Folder(above).URL())
	} else if err != nil {
		return fmt.Errorf("looking for the mark of %s: %w", above, err)
	}
	if err := unix.Mkdirat(int(top.Fd()), name, 0o777); err != nil && !errors.Is(err, fs.ErrExist) {
		return &fs.PathError{Op: "mkdir", Path: string(f), Err: err}
	}
	if err := durable.SyncDir(above); !errors.Is(err, fs.ErrPermission) { // as in durable.MakeDir
		return err
	}
	return nil
}

// LeaveNote leaves a small file beside the marks at a URL. Marks lists it too. The mark is as in LockBeside.
func LeaveNote(ctx context.Context, url, mark, name, text string) error {
	w, err := awaitMarksLock(ctx, url, mark, Turn{})
	if err != nil {
		return err
	}
	defer w.Unlock()
	return w.Put(ctx, name, Bytes([]byte(text+"\n")))
}

// RemoveNotes removes what LeaveNote has left.
func RemoveNotes(ctx context.Context, url, mark string, turn Turn, names ...string) error {
	if len(names) == 0 {
		return nil
	}
	w, err := awaitMarksLock(ctx, url, mark, turn)
	if err != nil {
		return err
	}
	defer w.Unlock()
	for _, name := range names {
		err = errors.Join(err, w.Remove(ctx, name))
	}
	return err
}

// awaitMarksLock locks the folder of the marks. It waits a few seconds for another writer, since none has much to do there.
func awaitMarksLock(ctx context.Context, url, mark string, turn Turn) (Writer, error) {
	folder, err := Open(url, marksFolder)
	if err != nil {
		return nil, err
	}
	for pause := 50 * time.Millisecond; ; pause *= 2 {
		if w, err := LockBeside(ctx, mark, folder, turn); !errors.Is(err, ErrBusy) || pause > 4*time.Second || !pace.Sleep(ctx, pause) {
			return w, err
		}
	}
}
