package sim

import (
	"syscall"

	"valmont.example/kestrel/internal/util/disk"
	"valmont.example/kestrel/internal/util/disk/disktest"
)

// mounted is a disk as one process sees it. Only the sync of a file takes time, since a
// store changes names under a lock, but the process can die before any change.
type mounted struct {
	*disktest.Memory
	process *process
}

func (p *process) mount(d *disktest.Memory) mounted {
	d.SetHook(func(disktest.Op) error {
		if p.now >= p.badDiskUntil || p.oneIn(p.writeWorksOneIn) {
			return nil
		}
		p.seen["failed write"]++
		return syscall.EIO
	})
	return mounted{d, p}
}

// change makes one change to the disk, if the process lives to do so.
func (p *process) change(do func() error) error {
	if !p.dead && p.crashIn > 0 {
		if p.crashIn--; p.crashIn == 0 {
			p.crashAtChange()
		}
	}
	if p.dead {
		return syscall.ESRCH
	}
	return do()
}

func (m mounted) Create(path string) (f disk.File, err error) {
	err = m.process.change(func() error { f, err = m.Memory.Create(path); return err })
	if err != nil {
		return nil, err
	}
	return mountedFile{f, m.process}, nil
}

func (m mounted) Open(path string, from disk.Source) (disk.File, error) {
	f, err := m.Memory.Open(path, from)
	if err != nil {
		return nil, err
	}
	return mountedFile{f, m.process}, nil
}

func (m mounted) Rename(from, to string) error {
	return m.process.change(func() error { return m.Memory.Rename(from, to) })
}

func (m mounted) Remove(path string) error {
	return m.process.change(func() error { return m.Memory.Remove(path) })
}

func (m mounted) SyncDir(dir string) error {
	return m.process.change(func() error { return m.Memory.SyncDir(dir) })
}

type mountedFile struct {
	disk.File
	process *process
}

func (f mountedFile) WriteAt(b []byte, at int64) (n int, err error) {
	err = f.process.change(func() error { n, err = f.File.WriteAt(b, at); return err })
	return n, err
}

func (f mountedFile) Truncate(size int64) error {
	return f.process.change(func() error { return f.File.Truncate(size) })
}

func (f mountedFile) Sync() error {
	if p := f.process; p.current != nil { // a readout opens its buffers in one step
		p.Wait(p.ctx, p.syncTime(), nil)
	}
	return f.process.change(f.File.Sync)
}
