package release

// A faulty disk can change a model only if Linux drops one of its pages and reads it again. So the files of a copy that is in use
// are locked in memory. A file that there is no room to lock is mapped all the same, and pages.go watches it.

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/KimMachineGun/automemlimit/memlimit"
	"golang.org/x/sys/unix"
)

const (
	// These divide the memory that the process may use.
	lockedPart, heldPart = 8, 2
	// lockedAtOnce is small, since the process's other threads can map no memory meanwhile.
	lockedAtOnce = 1 << 20
)

// mostMappedFiles leaves the process most of the 65,530 mappings that Linux allows it. Tests lower it.
var mostMappedFiles = 16_384

var errNoRoom, errTooMany = errors.New("the file does not fit in memory"), errors.New("the process has mapped too many files")

type inode struct{ device, number uint64 }

// mappedFile is a file that the process keeps in memory. Every menu of a release uses the same ones.
type mappedFile struct {
	id      inode
	mapping []byte
	users   int
	loose   bool // it is not locked

	mu     sync.Mutex // is held while the file is looked at
	sums   []uint64   // of its stretches; nil until it has been verified in memory
	damage error
}

// heldFile is one of a copy's files in memory.
type heldFile struct {
	File
	*mappedFile
}

var mapped = struct {
	sync.Mutex
	files              map[inode]*mappedFile
	bytes, lockedBytes int64
}{files: map[inode]*mappedFile{}}

// usableMemory is that of the machine or container, or a quarter of the process's addresses if that is less.
func usableMemory(groupLimit func() (uint64, error)) int64 {
	var machine unix.Sysinfo_t
	var addresses unix.Rlimit
	_, _ = unix.Sysinfo(&machine), unix.Getrlimit(unix.RLIMIT_AS, &addresses) // they cannot fail
	memory := min(machine.Totalram*uint64(machine.Unit), addresses.Cur/4)
	if limit, err := groupLimit(); err == nil {
		memory = min(memory, limit)
	}
	return int64(memory)
}

// Hold brings the copy into memory, and verifies it there. It must come before any code runs from the copy. Until letGo is
// called, [Copy.StillUntouched] also fails if the disk has changed any byte.
func (c *Copy) Hold(ctx context.Context) (letGo func(), err error) {
	held, others, err := c.mapFiles(ctx)
	loose := newLooseFiles(c.Folder, held)
	unmap := func() {
		for _, f := range held {
			unmapFile(f.mappedFile)
		}
		if loose.holder != nil {
			loose.holder.close()
		}
	}
	if err == nil {
		err = c.verifyHeld(ctx, held)
	}
	if err == nil && len(others) > 0 {
		loose.holder, err = startHolder(ctx, c.Folder, others)
	}
	if err != nil {
		unmap()
		return nil, err
	}
	c.watch.mu.Lock()
	defer c.watch.mu.Unlock()
	c.watch.loose = append(c.watch.loose, loose)
	return func() {
		c.watch.mu.Lock()
		c.watch.loose = slices.DeleteFunc(c.watch.loose, func(other *looseFiles) bool { return other == loose })
		c.watch.mu.Unlock()
		unmap()
	}, nil
}

// mapFiles takes the largest files first. It also returns those that another process must hold.
func (c *Copy) mapFiles(ctx context.Context) (held []heldFile, others Contents, _ error) {
	memory, left := usableMemory(memlimit.FromCgroup), int64(0)
	for _, f := range slices.SortedFunc(slices.Values(c.Contents), func(a, b File) int { return cmp.Compare(b.Bytes, a.Bytes) }) {
		if f.Bytes == 0 || ctx.Err() != nil {
			break
		}
		switch m, err := mapFile(filepath.Join(c.Folder, f.Path), f.Bytes, memory); {
		case errors.Is(err, errNoRoom):
			left += f.Bytes
		case errors.Is(err, errTooMany):
			others = append(others, f)
		case err != nil:
			return held, nil, damageAt(filepath.Join(c.Folder, f.Path), err)
		default:
			held = append(held, heldFile{f, m})
		}
	}
	if left > 0 {
		slog.Warn("the releases in use need over half of the memory, so a faulty disk can change some of their files unnoticed for a while",
			"folder", c.Folder, "bytes_left_out", left)
	}
	return held, others, ctx.Err()
}

func mapFile(place string, bytes, memory int64) (*mappedFile, error) {
	file, err := os.Open(place)
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }() // it was only read
	var status unix.Stat_t
	if err := unix.Fstat(int(file.Fd()), &status); err != nil {
		return nil, err
	}
	mapped.Lock()
	defer mapped.Unlock()
	id := inode{status.Dev, status.Ino}
	if f := mapped.files[id]; f != nil {
		f.users++
		return f, nil
	} else if mapped.bytes+bytes > memory/heldPart {
		return nil, errNoRoom
	} else if len(mapped.files) >= mostMappedFiles {
		return nil, errTooMany
	}
	mapping, err := unix.Mmap(int(file.Fd()), 0, int(bytes), unix.PROT_READ, unix.MAP_SHARED)
	if err != nil {
		return nil, errNoRoom
	}
	f := &mappedFile{id: id, mapping: mapping, users: 1, loose: mapped.lockedBytes+bytes > memory/lockedPart || !lock(mapping)}
	if mapped.files[id], mapped.bytes = f, mapped.bytes+bytes; !f.loose {
		mapped.lockedBytes += bytes
	}
	return f, nil
}

func lock(mapping []byte) (done bool) {
	for part := range slices.Chunk(mapping, lockedAtOnce) {
		if lockPages(part) != nil {
			_ = unix.Munlock(mapping) // so that smaller files can be locked; it cannot fail
			return false
		}
	}
	return true
}

// lockPages is a variable because tests may run as root, who has no limit.
var lockPages = unix.Mlock

func unmapFile(f *mappedFile) {
	mapped.Lock()
	defer mapped.Unlock()
	if f.users--; f.users == 0 {
		if mapped.bytes -= int64(len(f.mapping)); !f.loose {
			mapped.lockedBytes -= int64(len(f.mapping))
		}
		delete(mapped.files, f.id)
		_ = unix.Munmap(f.mapping) // it cannot fail
	}
}
