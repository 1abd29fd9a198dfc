package release

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/KimMachineGun/automemlimit/memlimit"
	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"

	"valmont.example/kestrel/internal/harness/openbug"
)

func TestAHeldCopyIsNeverReadFromItsDiskAgain(t *testing.T) {
	var limit unix.Rlimit
	if must(t, unix.Getrlimit(unix.RLIMIT_MEMLOCK, &limit)); limit.Cur < 8<<20 {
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
	c, err := NewCopy(folder, s.Contents, &Manifest{})
	must(t, err)
	letGo := hold(t, c)
	if hold(t, c)(); !isLocked() {
		t.Error("it is not locked, or another user of the copy has unlocked it")
	}
	if letGo(); isLocked() {
		t.Error("it stays locked")
	}
}

func TestLockingLeavesAContainerMostOfItsMemory(t *testing.T) {
	if got := usableMemory(func() (uint64, error) { return 8 << 20, nil }) / lockedPart; got > 1<<20 {
		t.Errorf("%d bytes may be locked in a container of 8 MiB", got)
	}
}

// Control refuses a new release that does not fit. This is what a node does with one that is in use already.
func TestOpenBugAReleaseThatDoesNotFitInMemoryIsUsedUnwatched(t *testing.T) {
	folder := t.TempDir()
	write(t, folder, "model", "") // only its listed size is looked at
	c := &Copy{Folder: folder, Contents: Contents{{Path: "model", Bytes: Room() + 1}}}
	_, _, left, err := c.mapFiles(t.Context())
	openbug.Expect(t, err == nil && left > 0, "a node runs a release in use that needs over half of its memory, and a faulty disk can then change it")
}

func TestAReleaseIsHeldOnceTheOneBeforeItHasMadeRoom(t *testing.T) {
	const modelBytes = 3 << 20
	groupMemory = func() (uint64, error) { return 8 << 20, nil }
	defer func() { groupMemory = memlimit.FromCgroup }()
	for _, damaged := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			letOldGo, c := hold(t, withModel(t, modelBytes)), withModel(t, modelBytes)
			twin, err := NewCopy(c.Folder, c.Contents, c.Manifest) // as another engine of the release has
			must(t, err)
			letGo, letTwinGo := hold(t, c), hold(t, twin)
			if time.Sleep(time.Minute); heldBytes() != modelBytes {
				t.Errorf("%d bytes are held, and there is room for %d", heldBytes(), Room())
			}
			if damaged {
				must(t, os.WriteFile(c.Folder+"/model", []byte(strings.Repeat("x", modelBytes)), 0o600))
				c.watch.stamps, err = stampsOf(c.Folder) // a faulty disk changes no time
				twin.watch.stamps = maps.Clone(c.watch.stamps)
				must(t, err)
			}
			letOldGo()
			time.Sleep(2 * roomPeriod)
			for _, each := range []*Copy{c, twin} {
				if err := each.StillUntouched(); errors.Is(err, ErrChanged) != damaged {
					t.Errorf("with damage %v, the check gives %v", damaged, err)
				}
			}
			if letGo(); !damaged && heldBytes() != modelBytes {
				t.Errorf("the second engine holds %d bytes", heldBytes())
			}
			if letTwinGo(); heldBytes() != 0 {
				t.Errorf("%d bytes stay held", heldBytes())
			}
		})
	}
}

func heldBytes() int64 {
	mapped.Lock()
	defer mapped.Unlock()
	return mapped.bytes
}

func TestACopyKeepsItsListOfFilesWhileItsReleaseIsCompleted(t *testing.T) {
	s := seal(t, exampleFolder(t))
	c, err := NewCopy(unpack(t, s), s.Contents, &Manifest{})
	must(t, err)
	if &c.Contents[0] == &s.Contents[0] {
		t.Error("the copy's watch would read a list that sealing sorts")
	}
}

func hold(t testing.TB, c *Copy) (letGo func()) {
	letGo, err := c.Hold(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	return letGo
}

// unlockable returns a copy with a model of that size, which is held although no memory may be locked.
func unlockable(t testing.TB, bytes int) *Copy {
	if Room() < int64(bytes) {
		t.Skip("this process has no room for the model")
	}
	lockPages = func([]byte) error { return unix.ENOMEM }
	t.Cleanup(func() { lockPages = unix.Mlock })
	c := withModel(t, bytes)
	t.Cleanup(hold(t, c))
	return c
}

// withModel returns a copy whose only file has that many zeros.
func withModel(t testing.TB, bytes int) *Copy {
	model := make([]byte, bytes)
	folder, sum := t.TempDir(), sha256.Sum256(model)
	if err := errors.Join(os.WriteFile(folder+"/model", nil, 0o600), os.Truncate(folder+"/model", int64(bytes))); err != nil {
		t.Fatal(err)
	}
	c, err := NewCopy(folder, Contents{{Path: "model", Bytes: int64(bytes), Hash: Hash(hex.EncodeToString(sum[:]))}}, &Manifest{})
	if err != nil {
		t.Fatal(err)
	}
	return c
}

func TestNoResultCountsAfterAnUnlockedPageHasComeBackChanged(t *testing.T) {
	for _, bytes := range []int{1 << 20, 2 * stretchBytes, 257 << 20} {
		t.Run(fmt.Sprint(bytes), func(t *testing.T) {
			c, at, reads := unlockable(t, bytes), bytes-1<<16, uint64(1)
			loose := c.watch.loose[0]
			loose.diskReads = func() uint64 { return reads }
			readAgain := func() {
				reads++
				must(t, unix.Madvise(loose.files[0].mapping[at:], unix.MADV_DONTNEED))
			}
			if readAgain(); c.StillUntouched() != nil {
				t.Fatal("a page that came back intact counts as damage")
			}
			file, err := os.OpenFile(c.Folder+"/model", os.O_WRONLY, 0)
			must(t, err)
			_, err = file.WriteAt([]byte{1}, int64(at))
			must(t, errors.Join(err, file.Close()))
			c.watch.stamps, err = stampsOf(c.Folder) // a faulty disk changes no time
			must(t, err)
			if readAgain(); !errors.Is(c.StillUntouched(), ErrDamaged) {
				t.Error("the damage went unnoticed")
			}
		})
	}
}

func TestFilesThatOneProcessCannotMapAreHeldByOthers(t *testing.T) {
	defer func(most int) { mostMappedFiles = most }(mostMappedFiles)
	mostMappedFiles = 2
	folder := t.TempDir()
	for i := range 5 {
		write(t, folder, fmt.Sprint("table-", i), strings.Repeat("x", i+1))
	}
	s := seal(t, folder)
	c, err := NewCopy(unpack(t, s), s.Contents, &Manifest{})
	must(t, err)
	smallestIsMapped := func() bool {
		all, _ := filepath.Glob("/proc/[0-9]*/maps")
		return slices.ContainsFunc(all, func(file string) bool {
			mappings, _ := os.ReadFile(file)
			return strings.Contains(string(mappings), c.Folder+"/table-0")
		})
	}
	letGo := hold(t, c)
	if must(t, c.StillUntouched()); !smallestIsMapped() {
		t.Error("no process holds the last file")
	}
	must(t, c.watch.loose[0].holder.cmd.Process.Kill())
	if c.StillUntouched() == nil {
		t.Error("results count although some files are no longer held")
	}
	letGo()
	for began := time.Now(); smallestIsMapped(); time.Sleep(10 * time.Millisecond) {
		if time.Since(began) > time.Minute {
			t.Fatal("a process goes on holding the last file")
		}
	}
	must(t, os.Remove(c.Folder+"/table-0"))
	write(t, c.Folder, "table-0", "y")
	if _, err := c.Hold(t.Context()); !errors.Is(err, ErrChanged) {
		t.Errorf("a damaged last file gives %v", err)
	}
}

func TestAPageThatIsReadAgainMovesTheCountOfDiskReads(t *testing.T) {
	folder := t.TempDir()
	var place unix.Statfs_t
	if must(t, unix.Statfs(folder, &place)); !slices.Contains([]int64{unix.EXT4_SUPER_MAGIC, unix.XFS_SUPER_MAGIC}, place.Type) {
		t.Skip("the folder may be in memory")
	}
	write(t, folder, "model", "weights")
	file, err := os.Open(folder + "/model")
	must(t, err)
	must(t, errors.Join(file.Sync(), unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED)))
	before := kibibytesRead()
	_, err = io.ReadAll(file)
	if must(t, errors.Join(err, file.Close())); kibibytesRead() <= before {
		t.Errorf("it stayed at %d", before)
	}
}

func BenchmarkALookAt1GiBThatIsNotLocked(b *testing.B) {
	c := unlockable(b, 1<<30)
	loose := c.watch.loose[0]
	for name, look := range map[string]func(){
		"asking about the disks": func() { kibibytesRead() },
		"walking":                func() { _ = loose.files[0].checkPages(c.Folder + "/model") },
		"hashing":                func() { xxh3.Hash(loose.files[0].mapping) },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				look()
			}
		})
	}
}
