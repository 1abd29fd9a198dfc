package disk

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"
)

// Folder is a real folder. Writes go through the page cache unless a file is told otherwise:
// that costs more CPU than direct I/O, but stage two then reads from memory, and does not
// delay the beam's syncs (journal/disk-writes.md).
type Folder string

// spareSuffix makes a second name for a file. A name whose inode is damaged can be
// neither removed nor replaced until the file system is checked, so the file that
// should replace it takes the second name, and answers to the first.
const spareSuffix = "~"

func (d Folder) path(name string) string { return filepath.Join(string(d), name) }

// MakeDir makes dir, and the store's own folder, durably.
func (d Folder) MakeDir(dir string) error {
	if err := os.MkdirAll(d.path(dir), 0o750); err != nil {
		return err
	}
	return errors.Join(d.SyncDir("."), d.SyncDir(".."))
}

// List gives the plain files in dir.
func (d Folder) List(dir string) ([]Entry, error) {
	found, err := os.ReadDir(d.path(dir))
	if err != nil {
		return nil, err
	}
	var entries []Entry
	for i, e := range found {
		name := strings.TrimSuffix(e.Name(), spareSuffix)
		if name == e.Name() && i+1 < len(found) && found[i+1].Name() == name+spareSuffix {
			continue
		}
		info, err := e.Info()
		switch {
		case errors.Is(err, fs.ErrNotExist):
		case Damaged(err):
			entries = append(entries, Entry{Name: name, Damage: err})
		case err != nil:
			return nil, err
		case info.Mode().IsRegular():
			entries = append(entries, Entry{Name: name, Bytes: info.Size()})
		}
	}
	return entries, nil
}

// SyncDir makes the names in dir durable.
func (d Folder) SyncDir(dir string) error {
	f, err := os.Open(d.path(dir))
	if err != nil {
		return err
	}
	return errors.Join(f.Sync(), f.Close())
}

// Create makes a new file.
func (d Folder) Create(path string) (File, error) {
	return d.open(path, unix.O_RDWR|unix.O_CREAT|unix.O_EXCL)
}

// Open opens a file for reading.
func (d Folder) Open(path string, from Source) (File, error) {
	f, err := d.open(d.current(path), unix.O_RDONLY)
	if opened, ok := f.(file); ok && from == Device {
		opened.dropCachedPages() // some file systems serve direct I/O from the cache, as ext4 does with data=journal
		opened.Uncache()
	}
	return f, err
}

func (d Folder) open(path string, flags int) (File, error) {
	f, err := os.OpenFile(d.path(path), flags, 0o640)
	if err != nil {
		return nil, err
	}
	return file{f}, nil
}

// current returns the name that a file has now, which is its spare name if that exists.
func (d Folder) current(path string) string {
	if _, err := os.Lstat(d.path(path + spareSuffix)); err == nil {
		return path + spareSuffix
	}
	return path
}

func (d Folder) inodeDamaged(path string) bool {
	_, err := os.Lstat(d.path(path))
	return Damaged(err)
}

// Rename replaces to, if it exists.
func (d Folder) Rename(from, to string) error {
	if to = d.current(to); d.inodeDamaged(to) && !strings.HasSuffix(to, spareSuffix) {
		to += spareSuffix
	}
	return os.Rename(d.path(d.current(from)), d.path(to))
}

// Remove deletes a file. One whose inode is damaged stays in the folder, unread.
func (d Folder) Remove(path string) error {
	err := os.Remove(d.path(path))
	if err != nil && d.inodeDamaged(path) {
		err = nil
	}
	if spare := d.current(path); spare != path {
		return os.Remove(d.path(spare))
	}
	return err
}

// Space measures the file system.
func (d Folder) Space() (Space, error) {
	var stat unix.Statfs_t
	err := unix.Statfs(string(d), &stat)
	return Space{Bytes: int64(stat.Blocks) * stat.Frsize, FreeBytes: int64(stat.Bavail) * stat.Frsize}, err
}

type file struct{ *os.File }

// Uncache asks for direct I/O. A file system that has none refuses, and goes on using its cache. A disk whose sectors are
// larger than BlockBytes would accept the request and then fail each call. There the file's cached pages are dropped
// instead, so that the next read still comes from the disk.
func (f file) Uncache() {
	if directAlignment(f.File) > BlockBytes {
		_ = unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_DONTNEED)
		return
	}
	_, _ = unix.FcntlInt(f.Fd(), unix.F_SETFL, unix.O_DIRECT)
}

// dropCachedPages writes the file's pages back first, since only clean ones can be dropped. A disk that fails here fails
// the next read too.
func (f file) dropCachedPages() {
	_ = unix.SyncFileRange(int(f.Fd()), 0, 0, unix.SYNC_FILE_RANGE_WRITE_AND_WAIT)
	_ = unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_DONTNEED)
}

// directAlignment is the alignment in bytes that direct I/O on a file needs, or 0 if the kernel does not say. Every
// kernel that allows sectors over 4 KiB does say.
func directAlignment(f *os.File) int {
	var stat unix.Statx_t
	if err := unix.Statx(int(f.Fd()), "", unix.AT_EMPTY_PATH, unix.STATX_DIOALIGN, &stat); err != nil {
		return 0
	}
	return int(max(stat.Dio_mem_align, stat.Dio_offset_align))
}

// Sync is fdatasync, which covers the file's length but not its times.
func (f file) Sync() error {
	for {
		if err := unix.Fdatasync(int(f.Fd())); !errors.Is(err, unix.EINTR) {
			return os.NewSyscallError("fdatasync", err)
		}
	}
}

// ReadAt stops at a read that ends inside a block. That is the file's end, and
// reading on from there, as os.File does, would be unaligned.
func (f file) ReadAt(p []byte, offset int64) (int, error) {
	n := 0
	for n < len(p) {
		got, err := unix.Pread(int(f.Fd()), p[n:], offset+int64(n))
		switch {
		case errors.Is(err, unix.EINTR):
		case err != nil:
			return n, &fs.PathError{Op: "read", Path: f.Name(), Err: err}
		case got == 0 || got%BlockBytes != 0:
			return n + got, io.EOF
		default:
			n += got
		}
	}
	return n, nil
}
