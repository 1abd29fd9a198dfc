package disk

import (
	"errors"
	"os"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Some file systems accept O_DIRECT and answer from the page cache all the same.
func TestAFileThatIsOpenedForTheDeviceLeavesThePageCache(t *testing.T) {
	folder := Folder(t.TempDir())
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	written, err := os.Create(folder.path("file"))
	check(err)
	write := func() {
		_, err := written.WriteAt(make([]byte, BlockBytes), 0)
		check(errors.Join(err, written.Sync()))
	}
	cached := func() bool {
		page, err := unix.Mmap(int(written.Fd()), 0, BlockBytes, unix.PROT_READ, unix.MAP_SHARED)
		check(err)
		var state byte
		if _, _, errno := unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&page[0])), BlockBytes, uintptr(unsafe.Pointer(&state))); errno != 0 {
			t.Fatal(errno)
		}
		check(unix.Munmap(page))
		return state&1 != 0
	}
	write()
	if check(unix.Fadvise(int(written.Fd()), 0, 0, unix.FADV_DONTNEED)); cached() {
		t.Skip("the temporary folder is in memory")
	}
	write()
	for range 10 { // the kernel passes over a page that it is busy with
		f, err := folder.Open("file", Device)
		check(err)
		check(f.Close())
	}
	if cached() {
		t.Error("the file is still cached")
	}
	check(written.Close())
}
