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
	"sync/atomic"
	"time"

	"github.com/KimMachineGun/automemlimit/memlimit"
	"golang.org/x/sys/unix"

	"valmont.example/kestrel/internal/util/pace"
)

const (
	// These divide the memory that the process may use.
	lockedPart, heldPart = 8, 2
	// lockedAtOnce is small, since the process's other threads can map no memory meanwhile.
	lockedAtOnce = 1 << 20
	// roomPeriod is how often a copy that is held only in part looks for room for the rest.
	roomPeriod = time.Second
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
	freed              atomic.Uint64 // counts the files that have been unmapped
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

// Room is how many bytes of releases this process can hold at once.
func Room() int64 { return usableMemory(groupMemory) / heldPart }

// groupMemory is a variable so that tests can give the process a small container.
var groupMemory = memlimit.FromCgroup

// Hold brings the copy into memory, and verifies it there. It must come before any code runs from the copy. Until letGo is
// called, [Copy.StillUntouched] also fails if the disk has changed any byte. Files for which there is no room are held as soon
// as there is, as when the release that this one replaces has been put away.
func (c *Copy) Hold(ctx context.Context) (letGo func(), err error) {
	freed := mapped.freed.Load()
	unmap, left, err := c.holdWhatFits(ctx)
	if err != nil || left == 0 {
		return unmap, err
	}
	slog.Warn("the releases in use need over half of the memory, so a faulty disk can change some of their files unnoticed for a while",
		"folder", c.Folder, "bytes_left_out", left)
	ctx, cancel := context.WithCancel(ctx)
	var waiting sync.WaitGroup
	waiting.Go(func() {
		for pause := roomPeriod; left > 0 && pace.Sleep(ctx, pause); {
			now := mapped.freed.Load()
			if now == freed {
				continue
			}
			unmapMore, stillLeft, err := c.holdWhatFits(ctx)
			switch {
			case errors.Is(err, ErrDamaged):
				c.watch.mu.Lock()
				c.watch.noteDamage(c.Folder, err)
				c.watch.mu.Unlock()
				return
			case err != nil:
				pause *= 2 // the try may have read much
			default:
				unmap()
				if unmap, left, freed = unmapMore, stillLeft, now; left == 0 {
					slog.Info("all the files of a release are now held in memory", "folder", c.Folder)
				}
			}
		}
	})
	return func() { cancel(); waiting.Wait(); unmap() }, nil
}

// holdWhatFits also returns the size of the files that it has left out.
func (c *Copy) holdWhatFits(ctx context.Context) (letGo func(), left int64, err error) {
	held, others, left, err := c.mapFiles(ctx)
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
		return nil, 0, err
	}
	c.watch.mu.Lock()
	defer c.watch.mu.Unlock()
	c.watch.loose = append(c.watch.loose, loose)
	return func() {
		c.watch.mu.Lock()
		c.watch.loose = slices.DeleteFunc(c.watch.loose, func(other *looseFiles) bool { return other == loose })
		c.watch.mu.Unlock()
		unmap()
	}, left, nil
}

// mapFiles takes the largest files first. It also returns those that another process must hold.
func (c *Copy) mapFiles(ctx context.Context) (held []heldFile, others Contents, left int64, _ error) {
	memory := usableMemory(groupMemory)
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
			return held, nil, 0, damageAt(filepath.Join(c.Folder, f.Path), err)
		default:
			held = append(held, heldFile{f, m})
		}
	}
	return held, others, left, ctx.Err()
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
		mapped.freed.Add(1)
		_ = unix.Munmap(f.mapping) // it cannot fail
	}
}
