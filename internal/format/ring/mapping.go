package ring

import (
	"errors"
	"os"
	"runtime"
	"slices"
	"unsafe"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

const hugePageBytes = 2 << 20

func wholeHugePages(bytes int) int { return (bytes + hugePageBytes - 1) &^ (hugePageBytes - 1) }

// mapping is memory that starts on a huge page's edge, inside a range that was reserved for it.
type mapping struct {
	bytes, reserved []byte
}

// mapAligned aligns by hand: the kernel does so for shared memory only where huge pages are its default.
func mapAligned(fd, bytes, flags int) (*mapping, error) {
	reserved, err := unix.Mmap(-1, 0, wholeHugePages(bytes)+hugePageBytes, unix.PROT_NONE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil {
		return nil, os.NewSyscallError("mmap", err)
	}
	m := &mapping{reserved: reserved, bytes: reserved[-uintptr(unsafe.Pointer(&reserved[0]))%hugePageBytes:][:bytes]}
	if _, err := unix.MmapPtr(fd, 0, unsafe.Pointer(&m.bytes[0]), uintptr(bytes), unix.PROT_READ|unix.PROT_WRITE, flags|unix.MAP_FIXED); err != nil {
		return nil, errors.Join(os.NewSyscallError("mmap", err), m.close())
	}
	_ = unix.Madvise(m.bytes, unix.MADV_HUGEPAGE) // only speed depends on it
	return m, nil
}

func (m *mapping) close() error { return unix.Munmap(m.reserved) }

// populate takes every page, on all cores: in a virtual machine, one core can need
// seconds for each gigabyte. Most kernels give shared memory huge pages only when
// told to collapse a range, of which one page must exist.
func (m *mapping) populate(collapse bool) error {
	var parts errgroup.Group
	for part := range slices.Chunk(m.bytes, wholeHugePages(len(m.bytes)/runtime.GOMAXPROCS(0)+1)) {
		parts.Go(func() error {
			for page := range slices.Chunk(part, hugePageBytes) {
				if collapse {
					page[0] = 0
					_ = unix.Madvise(page, unix.MADV_COLLAPSE) // only speed depends on it
				}
				if err := unix.Madvise(page, unix.MADV_POPULATE_WRITE); err != nil {
					return os.NewSyscallError("madvise", err)
				}
			}
			return nil
		})
	}
	return parts.Wait()
}
