package release

import (
	"context"
	"os"
	"regexp"
	"testing"
	"time"

	"github.com/KimMachineGun/automemlimit/memlimit"
	"golang.org/x/sys/unix"
)

func TestAWatchedCopyIsNeverReadFromItsDiskAgain(t *testing.T) {
	var limit unix.Rlimit
	if must(t, unix.Getrlimit(unix.RLIMIT_MEMLOCK, &limit)); limit.Cur < 8<<20 || lockableBytes(memlimit.FromCgroup) == 0 {
		t.Skip("this process may not lock memory")
	}
	folder := t.TempDir()
	write(t, folder, "locked-model", "weights")
	s := seal(t, folder)
	folder = unpack(t, s)
	isLocked := func() bool {
		mappings, err := os.ReadFile("/proc/self/smaps")
		must(t, err)
		return regexp.MustCompile(`/locked-model\n(?:[A-Z].*\n)*?VmFlags:.* lo `).Match(mappings)
	}
	await := func(locked bool) {
		for began := time.Now(); isLocked() != locked; time.Sleep(10 * time.Millisecond) {
			if time.Since(began) > 30*time.Second {
				t.Fatal("the model is locked in memory:", !locked)
			}
		}
	}
	c, err := NewCopy(folder, s.Contents, &Manifest{})
	must(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	go func() { _ = c.Watch(ctx) }()
	await(true)
	if c.lockFiles(ctx)(); !isLocked() {
		t.Error("another user of the copy has unlocked it")
	}
	cancel()
	await(false)
}

func TestLockingLeavesAContainerMostOfItsMemory(t *testing.T) {
	if got := lockableBytes(func() (uint64, error) { return 8 << 20, nil }); got > 1<<20 {
		t.Errorf("%d bytes may be locked in a container of 8 MiB", got)
	}
}

func TestACopyKeepsItsListOfFilesWhileItsReleaseIsCompleted(t *testing.T) {
	s := seal(t, exampleFolder(t))
	c, err := NewCopy(unpack(t, s), s.Contents, &Manifest{})
	must(t, err)
	if &c.Contents[0] == &s.Contents[0] {
		t.Error("the copy's watch would read a list that sealing sorts")
	}
}
