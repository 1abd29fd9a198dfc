package drive

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"syscall"
	"time"
	"unsafe"

	"valmont.example/kestrel-checker/record"
)

// The ioctl that stops a file system at once, and its flag to write nothing more.
const (
	shutdownIoctl = 0x8004587D
	noLogFlush    = 2
)

const imageBytes = 16 << 30 // sparse

// CanCutPower returns the reason why this user cannot cut the power of a site's nodes, or nil. It tries to in an empty
// folder, with as many disks as a default site has, since a container may have only a few loop devices.
func CanCutPower(dir string) error {
	const disks = 12
	c := &cluster{dir: dir, images: true}
	var nodes []record.Node
	for i := range disks {
		nodes = append(nodes, record.Node{Role: "store", Index: i})
		if err := c.makeImages(nodes[i:]); err != nil {
			return errors.Join(err, c.unmountAll(nodes[:i]))
		}
	}
	return errors.Join(c.cutPower(nodes[:1]), c.unmountAll(nodes))
}

// hasImage reports whether a node has a file system of its own. Farm nodes keep nothing.
func (c *cluster) hasImage(n record.Node) bool { return c.images && n.Role != "farm" }

// makeImages gives the nodes their file systems, which needs root.
func (c *cluster) makeImages(nodes []record.Node) error {
	for _, n := range nodes {
		if !c.hasImage(n) {
			continue
		}
		image := c.folder(n) + ".img"
		if err := errors.Join(os.Mkdir(c.folder(n), 0o755), os.WriteFile(image, nil, 0o600), os.Truncate(image, imageBytes)); err != nil {
			return err
		}
		if err := errors.Join(execute("mkfs.ext4", "-q", "-N", "65536", "-J", "size=16", image), c.mount(n)); err != nil {
			return err
		}
	}
	return nil
}

// mount keeps the journal from committing by itself, so that a missing sync is not hidden.
func (c *cluster) mount(n record.Node) error {
	return execute("mount", "-o", "loop,commit=300,noinit_itable,noauto_da_alloc", c.folder(n)+".img", c.folder(n))
}

func (c *cluster) unmountAll(nodes []record.Node) (err error) {
	for _, n := range nodes {
		if c.hasImage(n) {
			err = errors.Join(err, syscall.Unmount(c.folder(n), syscall.MNT_DETACH))
		}
	}
	return err
}

// cutPower kills the nodes, and drops all that they have not synced.
func (c *cluster) cutPower(nodes []record.Node) error { return c.whileDown(nodes, c.dropUnsynced) }

func (c *cluster) dropUnsynced(n record.Node) error {
	if !c.hasImage(n) {
		return nil
	}
	folder, err := os.Open(c.folder(n))
	if err != nil {
		return err
	}
	how := uint32(noLogFlush)
	if _, _, errno := syscall.Syscall(syscall.SYS_IOCTL, folder.Fd(), shutdownIoctl, uintptr(unsafe.Pointer(&how))); errno != 0 {
		err = errno
	}
	if err := errors.Join(err, folder.Close()); err != nil {
		return err
	}
	// A dying child, or the checker itself, may have a file open for a moment more.
	for range 500 {
		if err = syscall.Unmount(c.folder(n), 0); !errors.Is(err, syscall.EBUSY) {
			break
		}
		time.Sleep(10 * time.Millisecond)
	}
	if err := errors.Join(err, c.mount(n)); err != nil {
		return err
	}
	// A file system that is still mounted elsewhere comes back as it was left, and its node would seem to have a broken disk.
	if err := c.sync(n); err != nil {
		return fmt.Errorf("the disk of %s is still shut down, probably because another mount namespace holds it; run the checker under `unshare --mount`: %w", n.Name(), err)
	}
	return nil
}

func execute(name string, args ...string) error {
	if out, err := exec.Command(name, args...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s %v: %w: %s", name, args, err, out)
	}
	return nil
}
