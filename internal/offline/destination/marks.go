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
	"slices"
	"time"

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
	return nil, fmt.Errorf("%s lacks its mark, so %w", url, ErrStrange)
}

// LeaveNote leaves a small file beside the marks at a URL. Marks lists it too.
func LeaveNote(ctx context.Context, url, name, text string) error {
	w, err := awaitMarksLock(ctx, url, Turn{})
	if err != nil {
		return err
	}
	defer w.Unlock()
	return w.Put(ctx, name, Bytes([]byte(text+"\n")))
}

// RemoveNotes removes what LeaveNote has left.
func RemoveNotes(ctx context.Context, url string, turn Turn, names ...string) error {
	if len(names) == 0 {
		return nil
	}
	w, err := awaitMarksLock(ctx, url, turn)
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
func awaitMarksLock(ctx context.Context, url string, turn Turn) (Writer, error) {
	folder, err := Open(url, marksFolder)
	if err != nil {
		return nil, err
	}
	for pause := 50 * time.Millisecond; ; pause *= 2 {
		if w, err := folder.LockInTurn(ctx, turn); !errors.Is(err, ErrBusy) || pause > 4*time.Second || !pace.Sleep(ctx, pause) {
			return w, err
		}
	}
}
