package destination

// A URL does not say which storage answers at it: a mount can be missing, a disk can be replaced, and two paths can lead
// to one folder. So a site leaves a *mark* in each destination, which is a small file with a random name. Only the name
// counts, since a bucket may move the contents to tape.

import (
	"context"
	"crypto/rand"
	"errors"
	"io/fs"
	"time"

	"valmont.example/kestrel/internal/util/pace"
)

const marksFolder = ".kestrel"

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

// Mark leaves a new mark at a URL. It fails with ErrUnfit if a bucket is set to delete it.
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
	err = w.Put(ctx, mark, Bytes([]byte("Kestrel knows this destination by this file's name. Keep it with the runs.\n")))
	if _, local := folder.(Folder); err == nil && !local {
		err = folder.CheckKeeps(ctx, mark)
	}
	return mark, err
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
