package destination

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net/url"
	"os"
	"path/filepath"
	"strings"

	"github.com/google/renameio/v2"
	"golang.org/x/sys/unix"

	"valmont.example/kestrel/internal/util/durable"
)

// ManifestName is the one file that is not a segment.
const ManifestName = "manifest.json"

// ioBytes is the size of a read or write.
const ioBytes = 1 << 20

// Folder is a destination in this machine's file system.
type Folder string

func openFolder(u *url.URL, below []string) (Destination, error) {
	if u.Host != "" && u.Host != "localhost" || !filepath.IsAbs(u.Path) || u.RawQuery != "" {
		return nil, errors.New("a folder is given by its absolute path alone, as in file:///mnt/tape")
	}
	return Folder(filepath.Join(u.Path, filepath.Join(below...))), nil
}

// URL is as in Destination.
func (f Folder) URL() string { return (&url.URL{Scheme: "file", Path: string(f)}).String() }

func (f Folder) path(name string) string { return filepath.Join(string(f), name) }

// Prepare is as in Destination.
func (f Folder) Prepare(context.Context) error {
	if err := durable.MakeDir(string(f), 0o755); err != nil {
		return err
	}
	entries, err := os.ReadDir(string(f))
	for _, e := range entries {
		if strings.HasPrefix(e.Name(), ".archive-") || strings.HasPrefix(e.Name(), "."+ManifestName) { // as renameio names them
			err = errors.Join(err, os.Remove(f.path(e.Name())))
		}
	}
	return err
}

// Put is as in Destination.
func (f Folder) Put(_ context.Context, name string, size int64, content io.Reader) error {
	out, err := renameio.NewPendingFile(f.path(name), renameio.WithTempDir(string(f)), renameio.WithPermissions(0o644))
	if err != nil {
		return err
	}
	defer func() { _ = out.Cleanup() }() // Prepare removes what this cannot
	n, err := bufio.NewReaderSize(content, ioBytes).WriteTo(struct{ io.Writer }{out})
	if err != nil {
		return err
	}
	if n != size {
		return fmt.Errorf("%s has %d bytes, and should have %d", name, n, size)
	}
	if err := out.CloseAtomicallyReplace(); err != nil {
		return err
	}
	return durable.SyncDir(string(f))
}

// ReadBack is as in Destination. It follows no link, which could lead back to a store.
func (f Folder) ReadBack(ctx context.Context, name string, w io.Writer) error {
	in, err := os.OpenFile(f.path(name), os.O_RDONLY|unix.O_NOFOLLOW, 0)
	if err != nil {
		return err
	}
	defer func() { _ = in.Close() }() // only read
	defer context.AfterFunc(ctx, func() { _ = in.Close() })()
	uncache := func() error {
		return os.NewSyscallError("fadvise", unix.Fadvise(int(in.Fd()), 0, 0, unix.FADV_DONTNEED))
	}
	if err := errors.Join(in.Sync(), uncache()); err != nil { // only clean pages can be dropped
		return err
	}
	if _, err := io.CopyBuffer(w, struct{ io.Reader }{in}, make([]byte, ioBytes)); err != nil {
		return err
	}
	return uncache()
}

// ReadAt is as in Destination.
func (f Folder) ReadAt(ctx context.Context, name string, p []byte, offset int64) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	in, err := os.Open(f.path(name))
	if err != nil {
		return err
	}
	_, err = in.ReadAt(p, offset)
	return errors.Join(err, in.Close())
}

// Size is as in Destination.
func (f Folder) Size(_ context.Context, name string) (int64, error) {
	info, err := os.Lstat(f.path(name))
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}
