package release

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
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

// unlockable returns a copy with a model of that size, which is held although no memory may be locked.
func unlockable(t testing.TB, bytes int) *Copy {
	if lockableBytes(memlimit.FromCgroup) < int64(bytes) {
		t.Skip("this process has no room for the model")
	}
	lockPages = func([]byte) error { return unix.ENOMEM }
	t.Cleanup(func() { lockPages = unix.Mlock })
	model := make([]byte, bytes)
	folder, sum := t.TempDir(), sha256.Sum256(model)
	if err := os.WriteFile(folder+"/model", model, 0o600); err != nil {
		t.Fatal(err)
	}
	c, err := NewCopy(folder, Contents{{Path: "model", Bytes: int64(bytes), Hash: Hash(hex.EncodeToString(sum[:]))}}, &Manifest{})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(c.lockFiles(t.Context()))
	return c
}

func TestNoResultCountsAfterAnUnlockedPageHasComeBackChanged(t *testing.T) {
	c := unlockable(t, 1<<20)
	dropPage := func() { must(t, unix.Madvise(c.watch.loose[0].mapping[1<<16:][:1<<16], unix.MADV_DONTNEED)) }
	if dropPage(); c.StillUntouched() != nil {
		t.Fatal("a page that came back intact counts as damage")
	}
	file, err := os.OpenFile(c.Folder+"/model", os.O_WRONLY, 0)
	must(t, err)
	_, err = file.WriteAt([]byte{1}, 1<<16)
	must(t, errors.Join(err, file.Close()))
	c.watch.stamps, err = stampsOf(c.Folder) // a faulty disk changes no time
	must(t, err)
	if dropPage(); !errors.Is(c.StillUntouched(), ErrDamaged) {
		t.Error("the damage went unnoticed")
	}
}

func BenchmarkALookAt64MiBThatAreNotLocked(b *testing.B) {
	c := unlockable(b, 64<<20)
	for b.Loop() {
		if err := c.StillUntouched(); err != nil {
			b.Fatal(err)
		}
	}
}
