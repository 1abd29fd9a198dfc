// Package hugepage maps memory so that it can be on huge pages. Events pass through
// far more memory than the TLB covers, and a miss is dear in a virtual machine.
package hugepage

import (
	"errors"
	"os"
	"runtime"
	"slices"
	"unsafe"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

// Bytes is the size of a huge page.
const Bytes = 2 << 20

// RoundUp is the least multiple of Bytes that is not below n.
func RoundUp(n int) int { return (n + Bytes - 1) &^ (Bytes - 1) }

// Mapping is memory that starts on a huge page's edge, inside a range that was reserved for it.
type Mapping struct {
	Bytes    []byte
	reserved []byte
	shared   bool
}

// Map maps the start of a file, shared, or private memory if fd is -1. It aligns by
// hand: the kernel does so for shared memory only where huge pages are its default.
func Map(fd, bytes, protection int) (*Mapping, error) {
	const private = unix.MAP_PRIVATE | unix.MAP_ANONYMOUS
	reserved, err := unix.Mmap(-1, 0, RoundUp(bytes)+Bytes, unix.PROT_NONE, private)
	if err != nil {
		return nil, os.NewSyscallError("mmap", err)
	}
	m := &Mapping{Bytes: reserved[-uintptr(unsafe.Pointer(&reserved[0]))%Bytes:][:bytes:bytes], reserved: reserved, shared: fd >= 0}
	flags := private
	if m.shared {
		flags = unix.MAP_SHARED
	}
	if _, err := unix.MmapPtr(fd, 0, unsafe.Pointer(&m.Bytes[0]), uintptr(bytes), protection, flags|unix.MAP_FIXED); err != nil {
		return nil, errors.Join(os.NewSyscallError("mmap", err), m.Close())
	}
	_ = unix.Madvise(m.Bytes, unix.MADV_HUGEPAGE) // only speed depends on it
	return m, nil
}

// Close unmaps the memory.
func (m *Mapping) Close() error { return unix.Munmap(m.reserved) }

// Populate takes the pages of so many bytes, from a huge page's edge on. It uses all cores:
// in a virtual machine, one can need seconds for each gigabyte. Private memory may be
// in use meanwhile, but shared memory must be new.
func (m *Mapping) Populate(from, bytes int) error {
	var parts errgroup.Group
	memory := m.Bytes[from:min(from+RoundUp(bytes), len(m.Bytes))]
	for part := range slices.Chunk(memory, RoundUp(len(memory)/runtime.GOMAXPROCS(0)+1)) {
		parts.Go(func() error {
			for page := range slices.Chunk(part, Bytes) {
				// Most kernels give shared memory huge pages only when told to collapse a range, of which one page must exist.
				if m.shared {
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
