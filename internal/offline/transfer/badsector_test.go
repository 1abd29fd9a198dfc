package transfer

import (
	"context"
	"io"
	"io/fs"
	"syscall"
	"testing"

	"valmont.example/kestrel/internal/offline/archive/archivetest"
	"valmont.example/kestrel/internal/offline/destination"
	"valmont.example/kestrel/internal/offline/transfer/verify"
)

// badSectors is a folder whose next reads fail.
type badSectors struct {
	destination.Folder
	reads int
}

func (f *badSectors) ReadBack(ctx context.Context, name string, w io.Writer) error {
	if f.reads--; f.reads >= 0 {
		return &fs.PathError{Op: "read", Path: name, Err: syscall.EIO}
	}
	return f.Folder.ReadBack(ctx, name, w)
}

func TestAnUnreadableFileIsCopiedAgainUnlessItIsTheLastCopy(t *testing.T) {
	c, to := archivetest.Example(t).Serve(t), &badSectors{Folder: destination.Folder(t.TempDir())}
	writer, err := to.Lock(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	defer writer.Unlock()
	tr, b := newTransfer(Config{Config: verify.Config{Reader: c.Reader}}), c.Block(1)
	tr.folder, tr.writer = &verify.Folder{Config: tr.Config.Config, At: to}, writer
	for to.reads = range 2 {
		o, err := tr.place(t.Context(), b)
		if err != nil || o.Resumed {
			t.Fatalf("%+v, %v", o, err)
		}
		tr.entries[1] = o.Entry
	}
	b.Archive.Stores, to.reads = nil, 1
	if _, err := tr.place(t.Context(), b); err == nil || tr.listed(1).File == "" {
		t.Errorf("the last copy is listed as %+v: %v", tr.listed(1), err)
	}
}
