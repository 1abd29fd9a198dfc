package quorum

// etcd ends the process if a write fails. So a member allocates its database's room ahead, as etcd does for its log,
// and leaves the quorum before the disk can refuse either.

import (
	"context"
	"errors"
	"os"
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver"
	"golang.org/x/sys/unix"

	"valmont.example/kestrel/internal/util/pace"
)

const (
	roomPause = 50 * time.Millisecond
	// aheadBytes is how far the database may grow between two looks at the disk.
	aheadBytes = 32 << 20
	// A member stops when the disk has no room for the log's next file, and starts only if it has room for two more.
	stopBelowBytes, startAboveBytes = 72 << 20, 232 << 20
)

var errNoRoom = errors.New("the disk is full")

// DiskIsShort reports whether the disk has too little room for this member to restart, or soon will have.
func (m *Member) DiskIsShort() bool { return m.freeBytes() < startAboveBytes+2*m.DatabaseBytes() }

// awaitRoom returns once the member can start, or ctx has ended.
func (m *Member) awaitRoom(ctx context.Context) {
	if m.freeBytes() < startAboveBytes {
		m.config.Log.Error("this member takes no part until its disk has room", "dir", m.config.Dir, "bytes_needed", startAboveBytes)
	}
	for m.freeBytes() < startAboveBytes && pace.Sleep(ctx, watchPause) {
	}
}

// keepRoom returns errNoRoom when the server must stop, and nil when ctx ends.
func (m *Member) keepRoom(ctx context.Context, server *etcdserver.EtcdServer) error {
	var allocatedFor int64
	for ok := true; ok; ok = pace.Sleep(ctx, roomPause) {
		if size := server.Backend().Size(); size != allocatedFor {
			if allocatedFor = size; errors.Is(allocate(server.Cfg.BackendPath(), size+aheadBytes), unix.ENOSPC) {
				return errNoRoom
			}
		}
		if m.freeBytes() < stopBelowBytes {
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
