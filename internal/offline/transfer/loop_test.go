package transfer_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"valmont.example/kestrel/internal/offline/transfer"
	"valmont.example/kestrel/internal/proto/model"
)

// mount mounts something on a new folder until the test ends.
func (r rig) mount(args ...string) string {
	folder := r.TempDir()
	if out, err := exec.Command("mount", append(args, folder)...).CombinedOutput(); err != nil {
		r.Skipf("needs to mount: %v: %s", err, out)
	}
	r.Cleanup(func() { r.must(unix.Unmount(folder, unix.MNT_DETACH)) })
	return folder
}

// mountImageIn mounts a new file system whose image lies in a folder.
func (r rig) mountImageIn(folder string, bytes int64) string {
	image := filepath.Join(folder, "image")
	r.must(os.WriteFile(image, nil, 0o600))
	r.must(os.Truncate(image, bytes))
	if out, err := exec.Command("mkfs.ext4", "-q", image).CombinedOutput(); err != nil {
		r.Skipf("needs mkfs.ext4: %v: %s", err, out)
	}
	return r.mount("-o", "loop", image)
}

func TestEventsAreNotFreedIntoAnImageOnAnOverlay(t *testing.T) {
	r := newRig(t)
	memory := r.mount("-t", "tmpfs", "tmpfs")
	r.must(os.Mkdir(memory+"/upper", 0o700))
	r.must(os.Mkdir(memory+"/work", 0o700))
	overlay := r.mount("-t", "overlay", "-o", "lowerdir="+t.TempDir()+",upperdir="+memory+"/upper,workdir="+memory+"/work", "overlay")
	r.to, r.Reader.Site.Dir = r.mountImageIn(overlay, 32<<20), "."
	r.wantRefused("is on an overlay")
}

func TestEventsAreNotFreedIntoAnImageInAnImageInMemory(t *testing.T) {
	r := newRig(t)
	outer := r.mountImageIn(r.mount("-t", "tmpfs", "tmpfs"), 64<<20)
	r.to, r.Reader.Site.Dir = r.mountImageIn(outer, 32<<20), "."
	r.wantRefused("is in memory")
}

// mirror shows a folder at another path through FUSE.
func (r rig) mirror(folder string, options ...string) string {
	at := r.TempDir()
	if out, err := exec.Command("bindfs", append(options, folder, at)...).CombinedOutput(); err != nil {
		r.Skipf("needs bindfs: %v: %s", err, out)
	}
	r.Cleanup(func() { r.must(unix.Unmount(at, unix.MNT_DETACH)) })
	return at
}

func TestEventsAreNotFreedIntoMemoryBehindFUSE(t *testing.T) {
	r := newRig(t)
	memory := r.mount("-t", "tmpfs", "tmpfs")
	r.Reader.Site.Dir = "."
	for _, r.to = range []string{r.mirror(memory), r.mirror(memory, "-o", "fsname=tape"), r.mirror(r.mountImageIn(memory, 32<<20))} {
		r.wantRefused("is in memory")
	}
}

func TestEventsAreFreedIntoADiskBehindFUSE(t *testing.T) {
	r := newRig(t)
	for _, r.to = range []string{r.mirror(r.to), r.mirror(t.TempDir(), "-o", "fsname=/dev/fuse")} {
		r.want(true, 3, 0, 3)
	}
}

func TestEventsAreNotFreedIntoAnImageThatHasNoFile(t *testing.T) {
	r := newRig(t)
	disk, err := os.MkdirTemp("/var/tmp", "kestrel-test-")
	r.must(err)
	defer func() { r.must(os.RemoveAll(disk)) }()
	r.to, r.Reader.Site.Dir = r.mountImageIn(disk, 32<<20), "."
	r.run(r.config(false))
	freer, err := r.newFreer([]transfer.Config{r.config(true)})
	r.must(err)
	r.must(os.Remove(disk + "/image"))
	if err := freer.Free(r.Context(), []model.Block{r.Block(0)}); err == nil || r.Block(0).Freed != nil {
		t.Errorf("a mover that began while the image had its file gets %v", err)
	}
	r.wantRefused("has no file any more")
}

func TestEventsAreNotFreedIntoAnImageInAMemfd(t *testing.T) {
	r := newRig(t)
	fd, err := unix.MemfdCreate("image", unix.MFD_CLOEXEC)
	r.must(err)
	defer func() { r.must(unix.Close(fd)) }()
	r.must(unix.Ftruncate(fd, 32<<20))
	image := fmt.Sprintf("/proc/%d/fd/%d", os.Getpid(), fd)
	if out, err := exec.Command("mkfs.ext4", "-q", image).CombinedOutput(); err != nil {
		t.Skipf("needs mkfs.ext4: %v: %s", err, out)
	}
	device, err := exec.Command("losetup", "--find", "--show", image).Output()
	if err != nil {
		t.Skip("needs a loop device: ", err)
	}
	defer func() { r.must(exec.Command("losetup", "--detach", strings.TrimSpace(string(device))).Run()) }() // once it is unmounted
	r.to, r.Reader.Site.Dir = r.mount(strings.TrimSpace(string(device))), "."
	r.wantRefused("has no file any more")
}
