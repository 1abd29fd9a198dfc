package release

// A faulty disk can change a model only if Linux drops one of its pages and reads it again. So the files of a copy that is in use
// are locked in memory. A file that `ulimit -l` leaves no room for is mapped all the same. Linux takes a page out of every
// mapping before it drops it, so a walk over the mapping shows whether the file must be hashed again. Files that would take too
// much memory or time are left to the hashing of watch.go.

import (
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"

	"github.com/KimMachineGun/automemlimit/memlimit"
	"golang.org/x/sys/unix"
)

const (
	// mostLockedFiles leaves the process most of the 65,530 mappings that Linux allows it.
	mostLockedFiles = 16_384
	// mostLooseBytes bounds the walk after a batch to about 3 ms.
	mostLooseBytes = 256 << 20
	// lockedAtOnce is small, since the process's other threads can map no memory meanwhile.
	lockedAtOnce = 1 << 20
)

type inode struct{ device, number uint64 }

type lockedFile struct {
	mapping []byte
	users   int
	// loose means that the file is only mapped.
	loose bool

	mu     sync.Mutex // is held while a loose file is looked at
	damage error
}

// heldFile is one of a copy's loose files.
type heldFile struct {
	File
	*lockedFile
}

// locked has the process's locked files. Every menu of a release uses the same ones.
var locked = struct {
	sync.Mutex
	files             map[inode]*lockedFile
	bytes, looseBytes int64
}{files: map[inode]*lockedFile{}}

// lockableBytes is an eighth of the memory that the process may use, or nothing if it is short of addresses.
func lockableBytes(groupLimit func() (uint64, error)) int64 {
	var machine unix.Sysinfo_t
	var addresses unix.Rlimit
	if unix.Sysinfo(&machine) != nil || unix.Getrlimit(unix.RLIMIT_AS, &addresses) != nil || addresses.Cur != unix.RLIM_INFINITY {
		return 0
	}
	memory := machine.Totalram * uint64(machine.Unit)
	if limit, err := groupLimit(); err == nil {
		memory = min(memory, limit)
	}
	return int64(memory / 8)
}

func (c *Copy) lockFiles(ctx context.Context) (unlock func()) {
	var held []inode
	var loose []heldFile
	mostBytes := lockableBytes(memlimit.FromCgroup)
	for _, f := range c.Contents {
		if ctx.Err() != nil {
			break
		} else if id, mapped := lockFile(filepath.Join(c.Folder, f.Path), mostBytes); mapped != nil {
			if held = append(held, id); mapped.loose {
				loose = append(loose, heldFile{f, mapped})
				_ = c.checkPages(heldFile{f, mapped}) // the first look is slow, and a later one reports any damage
			}
		}
	}
	setLoose := func(files []heldFile) {
		c.watch.mu.Lock()
		defer c.watch.mu.Unlock()
		c.watch.loose = files
	}
	setLoose(loose)
	return func() {
		setLoose(nil)
		for _, id := range held {
			unlockFile(id)
		}
	}
}

// lockFile returns nil if the file is to be neither locked nor mapped.
func lockFile(place string, mostBytes int64) (id inode, _ *lockedFile) {
	file, err := os.Open(place)
	if err != nil {
		return id, nil
	}
	defer func() { _ = file.Close() }() // it was only read
	var status unix.Stat_t
	if unix.Fstat(int(file.Fd()), &status) != nil {
		return id, nil
	}
	locked.Lock()
	defer locked.Unlock()
	if id = (inode{status.Dev, status.Ino}); locked.files[id] != nil {
		locked.files[id].users++
		return id, locked.files[id]
	} else if len(locked.files) >= mostLockedFiles || locked.bytes+status.Size > mostBytes {
		return id, nil
	}
	mapping, err := unix.Mmap(int(file.Fd()), 0, int(status.Size), unix.PROT_READ, unix.MAP_SHARED)
	if err != nil {
		return id, nil
	}
	f := &lockedFile{mapping: mapping, users: 1}
	for part := range slices.Chunk(mapping, lockedAtOnce) {
		if f.loose = lockPages(part) != nil; f.loose {
			_ = unix.Munlock(mapping) // so that smaller files can be locked; it cannot fail
			break
		}
	}
	if f.loose && locked.looseBytes+status.Size > mostLooseBytes {
		_ = unix.Munmap(mapping) // it cannot fail
		return id, nil
	} else if f.loose {
		locked.looseBytes += status.Size
	}
	locked.files[id], locked.bytes = f, locked.bytes+status.Size
	return id, f
}

// lockPages is a variable because tests may run as root, who has no limit.
var lockPages = unix.Mlock

// checkPages hashes a loose file if any of its pages has left memory since the last call. Damage that it finds is lasting.
func (c *Copy) checkPages(f heldFile) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.damage == nil && lackedPages(f.mapping) {
		f.damage = c.Read(f.File, io.Discard)
	}
	return f.damage
}

// lackedPages brings all of a mapping's pages in, and reports whether that took any page fault.
func lackedPages(mapping []byte) bool {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var before, after unix.Rusage
	err := errors.Join(unix.Getrusage(unix.RUSAGE_THREAD, &before), unix.Madvise(mapping, unix.MADV_POPULATE_READ), unix.Getrusage(unix.RUSAGE_THREAD, &after))
	return err != nil && !errors.Is(err, unix.EINVAL) || after.Minflt != before.Minflt || after.Majflt != before.Majflt // Linux before 5.14 cannot tell
}

func unlockFile(id inode) {
	locked.Lock()
	defer locked.Unlock()
	f := locked.files[id]
	if f.users--; f.users == 0 {
		if locked.bytes -= int64(len(f.mapping)); f.loose {
			locked.looseBytes -= int64(len(f.mapping))
		}
		delete(locked.files, id)
		_ = unix.Munmap(f.mapping) // it cannot fail
	}
}
