package drive

import (
	"errors"
	"io/fs"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"syscall"
	"unsafe"

	"valmont.example/kestrel-checker/record"
)

func (c *cluster) folder(n record.Node) string { return filepath.Join(c.dir, n.Name()) }

// whileDown kills the nodes, and changes each before anyone can start it.
func (c *cluster) whileDown(nodes []record.Node, change func(record.Node) error) (err error) {
	c.starting.Lock()
	defer c.starting.Unlock()
	c.kill(nodes)
	for _, n := range nodes {
		err = errors.Join(err, change(n))
	}
	return err
}

func (c *cluster) wipe(nodes []record.Node) error {
	return c.whileDown(nodes, func(n record.Node) error { return errors.Join(c.empty(n), c.format(n)) })
}

// format is the operator's step after replacing a store's disk. A store in an ordinary folder needs none.
func (c *cluster) format(n record.Node) error {
	if n.Role != "store" || !c.hasImage(n) {
		return nil
	}
	return execute(c.binary, "disk", "format", c.folder(n))
}

// empty leaves the folder itself, which may be a mount point.
func (c *cluster) empty(n record.Node) error {
	entries, err := filepath.Glob(filepath.Join(c.folder(n), "*"))
	for _, entry := range entries {
		err = errors.Join(err, os.RemoveAll(entry))
	}
	return errors.Join(err, c.sync(n))
}

// sync makes the checker's own changes outlast a power cut.
func (c *cluster) sync(n record.Node) error {
	if !c.hasImage(n) {
		return nil
	}
	return execute("sync", "--file-system", c.folder(n))
}

// snapshot stops the nodes for as long as it takes to copy their disks.
func (c *cluster) snapshot(nodes []record.Node) error {
	c.starting.Lock()
	defer c.starting.Unlock()
	c.signal(nodes, syscall.SIGSTOP)
	defer c.signal(nodes, syscall.SIGCONT)
	for _, n := range nodes {
		old := c.folder(n) + ".old"
		if err := errors.Join(os.RemoveAll(old), os.MkdirAll(c.folder(n), 0o755)); err != nil {
			return err
		}
		// A node that was told to stop may still finish a rename, so the first copy can miss a file.
		if err := execute("cp", "-aT", c.folder(n), old); err != nil {
			if err := errors.Join(os.RemoveAll(old), execute("cp", "-aT", c.folder(n), old)); err != nil {
				return err
			}
		}
	}
	return nil
}

// rollBack puts the snapshots in place of the disks.
func (c *cluster) rollBack(nodes []record.Node) error {
	return c.whileDown(nodes, func(n record.Node) error {
		return errors.Join(c.empty(n), execute("cp", "-aT", c.folder(n)+".old", c.folder(n)), c.sync(n))
	})
}

// corrupt flips a byte in one of every three files, under the running nodes. Files may come and go meanwhile.
func (c *cluster) corrupt(nodes []record.Node) {
	for _, n := range nodes {
		_ = filepath.WalkDir(c.folder(n), func(path string, entry fs.DirEntry, err error) error {
			if err == nil && entry.Type().IsRegular() && rand.IntN(3) == 0 {
				flipByte(path)
			}
			return nil
		})
	}
}

func flipByte(path string) {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return
	}
	defer func() { _ = file.Close() }()
	if info, err := file.Stat(); err == nil && info.Size() > 0 {
		one, place := []byte{0}, rand.Int64N(info.Size())
		if _, err := file.ReadAt(one, place); err == nil {
			_, _ = file.WriteAt([]byte{^one[0]}, place)
		}
	}
}

// limitFiles sets how large the running nodes' files may be. With 0 all their writes fail, as on a full disk.
func (c *cluster) limitFiles(nodes []record.Node, bytes uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	limit := syscall.Rlimit{Cur: bytes, Max: math.MaxUint64}
	for _, n := range nodes {
		if p := c.running[n.Name()]; p != nil { // it may just have died, which start reports
			_, _, _ = syscall.RawSyscall6(syscall.SYS_PRLIMIT64, uintptr(p.pid), syscall.RLIMIT_FSIZE, uintptr(unsafe.Pointer(&limit)), 0, 0, 0)
		}
	}
}
