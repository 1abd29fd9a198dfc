package verify

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/offline/destination"
	"valmont.example/kestrel/internal/offline/transfer/manifest"
	"valmont.example/kestrel/internal/util/pace"
)

// dyingMount lacks every file, and hangs once it has given so many answers.
type dyingMount struct {
	destination.Folder
	answers atomic.Int32
}

func (m *dyingMount) Size(ctx context.Context, _ string) (int64, error) {
	if m.answers.Add(-1) >= 0 {
		return 0, fs.ErrNotExist
	}
	pace.Sleep(ctx, time.Hour)
	return 0, errors.Join(ctx.Err(), errors.New("no answer"))
}

func (m *dyingMount) ReadBack(ctx context.Context, name string, _ io.Writer) error {
	_, err := m.Size(ctx, name)
	return err
}

func (*dyingMount) List(context.Context) ([]string, error) { return nil, nil }

func someFiles() (entries []manifest.Entry) {
	for block := range uint64(3) {
		entries = append(entries, manifest.Entry{Block: block, File: fmt.Sprint(block), Bytes: 1})
	}
	return entries
}

// The mount hangs during the look for the other files, or at each step of the second look.
func TestAMountThatHangsDoesNotHoldUpTheReportOfALoss(t *testing.T) {
	for answers := range int32(4) {
		synctest.Test(t, func(t *testing.T) {
			mount, began := &dyingMount{}, time.Now()
			mount.answers.Store(1 + answers)
			f := &Folder{Config: Config{Workers: 2, Checked: func() {}}, At: mount}
			gone, _ := f.Missing(t.Context(), someFiles())
			loss, err := Confirm(t.Context(), f.FilesLost(someFiles(), gone), nil)
			if len(gone) == 0 || loss == nil || time.Since(began) > 3*hangPatience {
				t.Errorf("with %d answers, %v are missed, and after %v the loss is %v, %v", 1+answers, gone, time.Since(began), loss, err)
			}
		})
	}
}

// slowMount has every file, and takes an hour to give its bytes.
type slowMount struct{ destination.Folder }

func (slowMount) Size(context.Context, string) (int64, error) { return 1, nil }

func (slowMount) ReadBack(ctx context.Context, _ string, w io.Writer) error {
	for range 360 {
		if _, err := w.Write(nil); err != nil || !pace.Sleep(ctx, 10*time.Second) {
			return errors.Join(err, ctx.Err())
		}
	}
	return nil
}

func TestAMountThatIsOnlySlowStillClearsASuspicion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, files := &Folder{At: slowMount{}}, someFiles()
		files[0].SHA256 = "e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855" // of no bytes
		if loss, err := Confirm(t.Context(), f.FilesLost(files, ids.Of(ids.One(0))), nil); !errors.Is(err, ErrCleared) {
			t.Errorf("the loss is %v, %v", loss, err)
		}
	})
}
