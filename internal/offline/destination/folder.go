package destination

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/url"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// ManifestName is the file that lists a transferred run's segments.
const ManifestName = "manifest.json"

// ioBytes is the size of a read or write.
const ioBytes = 1 << 20

// Folder is a destination in this machine's file system.
type Folder string

// URL is as in Destination.
func (f Folder) URL() string { return (&url.URL{Scheme: "file", Path: string(f)}).String() }

func (f Folder) path(name string) string { return filepath.Join(string(f), name) }

// ReadBack is as in Destination. It follows no link, which could lead back to a store.
func (f Folder) ReadBack(ctx context.Context, name string, w io.Writer) error {
	return copyUnlessEnded(ctx, w, func(w io.Writer) error { return f.readBack(ctx, name, w) })
}

func (f Folder) readBack(ctx context.Context, name string, w io.Writer) error {
	in, _, err := f.openDirect(name)
	if err != nil {
		return err
	}
	defer func() { _ = in.Close() }() // only read
	// Some file systems serve O_DIRECT from the page cache, as ext4 does with data=journal. Only clean pages can be dropped from it.
	if err := in.Sync(); err != nil && !errors.Is(err, unix.EINVAL) && !errors.Is(err, unix.EROFS) { // a read-only file system has nothing to sync
		return err
	}
	if err := unix.Fadvise(int(in.Fd()), 0, 0, unix.FADV_DONTNEED); err != nil {
		return os.NewSyscallError("fadvise", err)
	}
	info, err := in.Stat()
	if err != nil {
		return err
	}
	aligned, err := unix.Mmap(-1, 0, ioBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil {
		return os.NewSyscallError("mmap", err)
	}
	defer func() { _ = unix.Munmap(aligned) }() // it fails only for a wrong address
	// A read at the very end of the file is not aligned, so the size says when to stop.
	for left := info.Size(); left > 0; {
		n, err := in.Read(aligned)
		if err == nil {
			_, err = w.Write(aligned[:n])
		}
		if err := cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
		left -= int64(n)
	}
	return nil
}

// openDirect opens a file for reads that pass the page cache by, and reports whether its file system has those.
func (f Folder) openDirect(name string) (_ *os.File, direct bool, err error) {
	in, err := os.OpenFile(f.path(name), os.O_RDONLY|unix.O_NOFOLLOW, 0)
	if err != nil {
		return nil, false, err
	}
	_, refused := unix.FcntlInt(in.Fd(), unix.F_SETFL, unix.O_DIRECT)
	return in, refused == nil, nil
}

// zfsMagic is the type that statfs gives for OpenZFS. Its cache is its own. It ignores
// FADV_DONTNEED, and it can accept O_DIRECT and still answer from that cache.
const zfsMagic = 0x2fc12fc1

// CheckKeeps is as in Destination.
func (f Folder) CheckKeeps(_ context.Context, names ...string) error {
	for _, name := range names {
		in, direct, err := f.openDirect(name)
		if err != nil {
			return err
		}
		var system unix.Statfs_t
		if err := errors.Join(unix.Fstatfs(int(in.Fd()), &system), in.Close()); err != nil {
			return err
		}
		if err := checkUncached(int64(system.Type), direct); err != nil { //nolint:unconvert // its width differs by processor
			return fmt.Errorf("%s %w", f, err)
		}
	}
	return nil
}

func checkUncached(fileSystem int64, direct bool) error {
	switch {
	case fileSystem == zfsMagic:
		return fmt.Errorf("is on ZFS, which may read a file back from memory and not from its disks, so %w", ErrUnfit)
	case !direct && fileSystem != unix.TMPFS_MAGIC && fileSystem != unix.RAMFS_MAGIC: // these have no storage behind the cache
		return fmt.Errorf("is on a file system that cannot be read past the cache (O_DIRECT), so %w", ErrUnfit)
	}
	return nil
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
func (f Folder) Size(ctx context.Context, name string) (int64, error) {
	info, err := unlessEnded(ctx, func() (os.FileInfo, error) { return os.Lstat(f.path(name)) })
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}

// List is as in Destination.
func (f Folder) List(ctx context.Context) (names []string, _ error) {
	entries, err := unlessEnded(ctx, func() ([]os.DirEntry, error) { return os.ReadDir(string(f)) })
	for _, e := range entries {
		names = append(names, e.Name())
	}
	return names, err
}
