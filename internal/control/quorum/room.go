package quorum

// etcd cannot go on if a write fails. So a member allocates its database's room ahead, as etcd does for its log,
// and leaves the quorum before the disk can refuse either. If the disk fills too suddenly for that, see restart.go.

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"time"

	"go.etcd.io/etcd/server/v3/storage/wal"
	"golang.org/x/sys/unix"

	"valmont.example/kestrel/internal/util/durable"
	"valmont.example/kestrel/internal/util/pace"
)

const (
	roomPause = 50 * time.Millisecond
	// aheadBytes is how far the database may grow between two looks at the disk.
	aheadBytes = 32 << 20
	// A member stops, and starts again, with so much room beside what it allocates ahead. Both are small, since stores
	// on the same disk can be emptied only while control runs.
	stopBelowBytes, startAboveBytes = 4 << 20, 16 << 20
	// advisedBytes is room for a second set of the log's files, which copying a quorum's state takes, and to spare.
	advisedBytes = 192 << 20
	// unusedAtStartBytes is how much of the database's file must be unused for a start to defragment it.
	unusedAtStartBytes = 256 << 20
)

var errNoRoom = errors.New("the disk is full")

// DiskIsShort reports whether the disk has too little room for this member to copy a quorum's state, or soon will have.
func (m *Member) DiskIsShort() bool {
	return m.lacksRoom.Load() || m.freeBytes() < advisedBytes+2*m.DatabaseBytes()
}

// room is what the disk would have left once the log's next file and the database's growth were allocated.
func (m *Member) room(d disk) int64 {
	next := wal.SegmentSizeBytes
	spares, _ := filepath.Glob(filepath.Join(d.config.WALDir(), "*.tmp"))
	for _, spare := range spares {
		_, allocated := sizeOf(spare)
		next -= allocated
	}
	size, allocated := sizeOf(d.config.BackendPath())
	return m.freeBytes() - max(next, 0) - max(size+aheadBytes-allocated, 0)
}

// sizeOf is a file's length and the bytes that are allocated to it, or zero if there is no such file.
func sizeOf(path string) (size, allocated int64) {
	var file unix.Stat_t
	_ = unix.Stat(path, &file)
	return file.Size, file.Blocks * 512
}

// canDefragment reports whether the disk has room for the second copy of the database that defragmenting writes. The
// copy can be somewhat larger than the bytes in use. A database that is not defragmented reuses its free pages.
func (m *Member) canDefragment(inUseBytes int64) bool {
	return m.freeBytes() >= advisedBytes+inUseBytes+inUseBytes/4
}

// takesWrites tries a small write. The free space does not show a quota, nor always that a file system which copies on
// write is full.
func (m *Member) takesWrites() bool {
	probe := filepath.Join(m.config.Dir, "write-probe")
	defer func() { _ = os.Remove(probe) }()
	return !isDiskFull(durable.WriteFile(probe, make([]byte, 4096), 0o600))
}

// awaitRoom returns once the member can start, or ctx has ended.
func (m *Member) awaitRoom(ctx context.Context, d disk) {
	defer m.lacksRoom.Store(false)
	for ok := true; ok && (m.room(d) < startAboveBytes || !m.takesWrites()); ok = pace.Sleep(ctx, watchPause) {
		if !m.lacksRoom.Swap(true) {
			m.config.Log.Error("this member takes no part until its disk has more room", "dir", m.config.Dir, "bytes_lacking", max(startAboveBytes-m.room(d), 0))
		}
	}
}

// keepRoom returns errNoRoom when the server must stop, and nil when ctx ends.
func (m *Member) keepRoom(ctx context.Context, d disk) error {
	var allocatedFor int64
	for ok := true; ok; ok = pace.Sleep(ctx, roomPause) {
		if size, _ := sizeOf(d.config.BackendPath()); size != allocatedFor {
			allocatedFor = size
			_ = allocate(d.config.BackendPath(), size+aheadBytes) // room counts what is not allocated
		}
		if m.room(d) < stopBelowBytes {
			return errNoRoom
		}
	}
	return nil
}

// allocate reserves the disk's blocks for a file, without changing its length. Not every file system can.
func allocate(path string, bytes int64) error {
	f, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	return errors.Join(unix.Fallocate(int(f.Fd()), unix.FALLOC_FL_KEEP_SIZE, 0, bytes), f.Close())
}
