package release

// A faulty disk can change a model only if Linux drops one of its pages and reads it again. So the files of a copy that is in use
// are locked in memory, as far as the process may. The rest are left to the hashing of watch.go.

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/KimMachineGun/automemlimit/memlimit"
	"golang.org/x/sys/unix"
)

const (
	// mostLockedFiles leaves the process most of the 65,530 mappings that Linux allows it.
	mostLockedFiles = 16_384
	// lockedAtOnce is small, since the process's other threads can map no memory meanwhile.
	lockedAtOnce = 1 << 20
)

type inode struct{ device, number uint64 }

type lockedFile struct {
	mapping []byte
	users   int
}

// locked has the process's locked files. Every menu of a release uses the same ones.
var locked = struct {
	sync.Mutex
	files map[inode]*lockedFile
	bytes int64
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
	mostBytes := lockableBytes(memlimit.FromCgroup)
	for _, f := range c.Contents {
		if ctx.Err() != nil {
			break
		} else if id, ok := lockFile(filepath.Join(c.Folder, f.Path), mostBytes); ok {
			held = append(held, id)
		}
	}
	return func() {
		for _, id := range held {
			unlockFile(id)
		}
	}
}

func lockFile(place string, mostBytes int64) (id inode, ok bool) {
	file, err := os.Open(place)
	if err != nil {
		return id, false
	}
	defer func() { _ = file.Close() }() // it was only read
	var status unix.Stat_t
	if unix.Fstat(int(file.Fd()), &status) != nil {
		return id, false
	}
	locked.Lock()
	defer locked.Unlock()
	if id = (inode{status.Dev, status.Ino}); locked.files[id] != nil {
		locked.files[id].users++
		return id, true
	} else if len(locked.files) >= mostLockedFiles || locked.bytes+status.Size > mostBytes {
		return id, false
	}
	mapping, err := unix.Mmap(int(file.Fd()), 0, int(status.Size), unix.PROT_READ, unix.MAP_SHARED)
	if err != nil {
		return id, false
	}
	for part := range slices.Chunk(mapping, lockedAtOnce) {
		if unix.Mlock(part) != nil {
			_ = unix.Munmap(mapping) // it cannot fail
			return id, false
		}
	}
	locked.files[id], locked.bytes = &lockedFile{mapping, 1}, locked.bytes+status.Size
	return id, true
}

func unlockFile(id inode) {
	locked.Lock()
	defer locked.Unlock()
	f := locked.files[id]
	if f.users--; f.users == 0 {
		locked.bytes -= int64(len(f.mapping))
		delete(locked.files, id)
		_ = unix.Munmap(f.mapping) // it cannot fail
	}
}
