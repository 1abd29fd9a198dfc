package release

// Linux takes a page out of every mapping before it drops it. So a walk over the mapping of a file that is not locked shows which
// stretches may have been read from the disk again, and only those are checked.

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"

	"valmont.example/kestrel/internal/util/pace"
)

const (
	stretchBytes = 4 << 20
	// alwaysWalkedBytes take about as long to walk over as it takes to ask whether any disk has been read.
	alwaysWalkedBytes = 8 << 20
	// unpacedBytes are verified at full speed. Any more get a quarter of a core, since the beam may need the rest.
	unpacedBytes = 256 << 20
)

// verifyHeld hashes the files that are new in memory, since the disk may have been read again after they were fetched.
func (c *Copy) verifyHeld(ctx context.Context, held []heldFile) error {
	var done int
	for _, f := range held {
		err := c.verifyInMemory(f, func(n int, took time.Duration) error {
			if done += n; done > unpacedBytes {
				pace.Sleep(ctx, 3*took)
			}
			return ctx.Err()
		})
		if ctx.Err() != nil {
			return ctx.Err()
		} else if err != nil {
			return damageAt(filepath.Join(c.Folder, f.Path), err)
		}
	}
	return nil
}

func (c *Copy) verifyInMemory(f heldFile, rest func(bytes int, took time.Duration) error) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.sums != nil {
		return f.damage
	}
	for stretch := range slices.Chunk(f.mapping, stretchBytes) {
		lackedPages(stretch)
	}
	sums := stretchSums{hasher: xxh3.New(), rest: rest, since: time.Now()}
	if err := c.Read(f.File, &sums); err != nil {
		return err
	}
	f.sums = append(sums.whole, sums.hasher.Sum64())
	return nil
}

// stretchSums hashes each stretch of what is written to it.
type stretchSums struct {
	whole  []uint64
	hasher *xxh3.Hasher // has the first bytes of the next stretch
	bytes  int
	rest   func(bytes int, took time.Duration) error
	since  time.Time // the end of the last rest
}

func (s *stretchSums) Write(p []byte) (int, error) {
	for left := p; len(left) > 0; {
		n, _ := s.hasher.Write(left[:min(len(left), stretchBytes-s.bytes)]) // it never fails
		if left, s.bytes = left[n:], s.bytes+n; s.bytes == stretchBytes {
			s.whole, s.bytes = append(s.whole, s.hasher.Sum64()), 0
			s.hasher.Reset()
			if err := s.rest(stretchBytes, time.Since(s.since)); err != nil {
				return 0, err
			}
			s.since = time.Now()
		}
	}
	return len(p), nil
}

// looseFiles are a copy's files that are mapped but not locked.
type looseFiles struct {
	folder string
	files  []heldFile
	holder *holder // unless nil, has the files that this process could not map
	// A walk is needed only if a disk has been read since the last began. diskReads gives 0 if it cannot tell.
	diskReads   func() uint64
	readsAtWalk uint64
}

func newLooseFiles(folder string, held []heldFile) *looseFiles {
	l, total := &looseFiles{folder: folder, diskReads: func() uint64 { return 0 }}, int64(0)
	for _, f := range held {
		if f.loose {
			l.files, total = append(l.files, f), total+f.Bytes
		}
	}
	var place unix.Statfs_t
	local := []int64{unix.EXT4_SUPER_MAGIC, unix.XFS_SUPER_MAGIC, unix.BTRFS_SUPER_MAGIC, unix.TMPFS_MAGIC, unix.OVERLAYFS_SUPER_MAGIC}
	if total > alwaysWalkedBytes && unix.Statfs(folder, &place) == nil && slices.Contains(local, place.Type) {
		l.diskReads = kibibytesRead
	}
	return l
}

// kibibytesRead counts all that the machine has asked of its block devices.
func kibibytesRead() (count uint64) {
	text, _ := os.ReadFile("/proc/vmstat")
	_, rest, _ := bytes.Cut(text, []byte("\npgpgin "))
	_, _ = fmt.Fscan(bytes.NewReader(rest), &count)
	return count
}

// check fails if any page has come back from the disk changed. Damage that it finds is lasting.
func (l *looseFiles) check() error {
	if l.holder != nil {
		if err := l.holder.ask(true); err != nil {
			return err
		}
	}
	reads := l.diskReads()
	if reads != 0 && reads == l.readsAtWalk {
		return nil
	}
	for _, f := range l.files {
		if place := filepath.Join(l.folder, f.Path); f.checkPages(place) != nil {
			return damageAt(place, f.damage)
		}
	}
	l.readsAtWalk = reads
	return nil
}

func (f *mappedFile) checkPages(place string) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	for at := 0; at < len(f.mapping) && f.damage == nil; at += stretchBytes {
		if lackedPages(f.mapping[at:min(at+stretchBytes, len(f.mapping))]) {
			f.damage = checkStretch(place, at, f.sums[at/stretchBytes])
		}
	}
	return f.damage
}

// checkStretch reads the file and not its mapping, since that would crash the process if the file had been cut short.
func checkStretch(place string, at int, want uint64) error {
	file, err := os.Open(place)
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }() // it was only read
	hasher := xxh3.New()
	if _, err = io.Copy(hasher, io.NewSectionReader(file, int64(at), stretchBytes)); err == nil && hasher.Sum64() != want {
		return ErrDamaged
	}
	return err
}

// lackedPages brings all of a mapping's pages in, and reports whether that took any page fault.
func lackedPages(mapping []byte) bool {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var before, after unix.Rusage
	err := errors.Join(unix.Getrusage(unix.RUSAGE_THREAD, &before), unix.Madvise(mapping, unix.MADV_POPULATE_READ), unix.Getrusage(unix.RUSAGE_THREAD, &after))
	return err != nil && !errors.Is(err, unix.EINVAL) || after.Minflt != before.Minflt || after.Majflt != before.Majflt // Linux before 5.14 cannot tell
}
