package store

// A call to a dying disk may never return, even after the disk has been unmounted. The store's life then cannot end. So
// the process *abandons* a life whose disk has been unmounted for some time, and begins the next beside it. If the old
// calls do return, the abandoned life must not go on to touch the new disk, which is at the same path.

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"valmont.example/kestrel/internal/node/disks"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/util/disk"
)

var errAbandoned = errors.New("the disk hung, and has been unmounted")

// runOrAbandon is run, but returns errAbandoned if the life outlasts its disk's mount.
func (l *life) runOrAbandon(ctx context.Context) error {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	l.mounts.Store(new(disks.MountsAt(l.Place.Folder)))
	ended := make(chan error, 1)
	go func() { ended <- l.run(ctx) }()
	// Looks are counted, and not time, so that a process that was paused does not blame its disk.
	for looks, ticks := 0, time.Tick(time.Second); looks < int(model.SilentAfter/time.Second); {
		select {
		case err := <-ended:
			return err
		case <-ticks:
		}
		if looks++; !l.mounts.Load().Changed() {
			looks = 0
		}
	}
	l.Log.Warn("the disk has been unmounted, and calls to it still hang; going on without it", "folder", l.Place.Folder)
	l.abandoned.Store(true)
	stop()
	time.Sleep(time.Second) // for the life's listeners to close
	return errAbandoned
}

// noteMounts records the mounts under which the life is about to look for a disk.
func (l *life) noteMounts() {
	mounts := disks.MountsAt(l.Place.Folder)
	l.mounts.Store(&mounts)
	l.mounts.Store(new(mounts.FollowingLinks()))
}

// revocableFS refuses every call once its life has been abandoned.
type revocableFS struct {
	fs      disk.FS
	revoked *atomic.Bool
}

func (r revocableFS) do(call func() error) error {
	if r.revoked.Load() {
		return errAbandoned
	}
	return call()
}

func (r revocableFS) MakeDir(dir string) error {
	return r.do(func() error { return r.fs.MakeDir(dir) })
}

func (r revocableFS) SyncDir(dir string) error {
	return r.do(func() error { return r.fs.SyncDir(dir) })
}

func (r revocableFS) Remove(path string) error {
	return r.do(func() error { return r.fs.Remove(path) })
}

func (r revocableFS) Rename(from, to string) error {
	return r.do(func() error { return r.fs.Rename(from, to) })
}

func (r revocableFS) List(dir string) ([]disk.Entry, error) {
	if r.revoked.Load() {
		return nil, errAbandoned
	}
	return r.fs.List(dir)
}

func (r revocableFS) Create(path string) (disk.File, error) {
	if r.revoked.Load() {
		return nil, errAbandoned
	}
	return r.fs.Create(path)
}

func (r revocableFS) Open(path string, from disk.Source) (disk.File, error) {
	if r.revoked.Load() {
		return nil, errAbandoned
	}
	return r.fs.Open(path, from)
}

func (r revocableFS) Space() (disk.Space, error) {
	if r.revoked.Load() {
		return disk.Space{}, errAbandoned
	}
	return r.fs.Space()
}
