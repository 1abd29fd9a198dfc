// Package hugepage maps memory so that it can be on huge pages. Events pass through far more memory than the TLB
// covers, and a TLB miss is expensive in a virtual machine.
package hugepage

import (
	"errors"
	"os"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"unsafe"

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
	// A file on hugetlbfs can be mapped only at the edge of one of its own pages, whose size it gives as its block size.
	var file unix.Stat_t
	if fd >= 0 {
		if err := unix.Fstat(fd, &file); err != nil {
			return nil, os.NewSyscallError("fstat", err)
		}
	}
	edge := max(Bytes, int(file.Blksize))
	reserved, err := unix.Mmap(-1, 0, bytes+2*edge, unix.PROT_NONE, private)
	if err != nil {
		return nil, os.NewSyscallError("mmap", err)
	}
	skip := edge - int(uintptr(unsafe.Pointer(&reserved[0]))%uintptr(edge))
	m := &Mapping{Bytes: reserved[skip:][:bytes:bytes], reserved: reserved, shared: fd >= 0}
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

// Populate makes the kernel allocate the pages of a range, which must start at a huge page's edge. It uses all cores,
// because in a virtual machine one core can need seconds for each gigabyte. Private memory may be in use meanwhile, but
// shared memory must be new.
func (m *Mapping) Populate(from, bytes int) {
	var parts sync.WaitGroup
	memory := m.span(from, bytes)
	for part := range slices.Chunk(memory, RoundUp(len(memory)/runtime.GOMAXPROCS(0)+1)) {
		parts.Go(func() { m.populate(part) })
	}
	parts.Wait()
}

// span is the huge pages that hold a range.
func (m *Mapping) span(from, bytes int) []byte {
	return m.Bytes[from:min(from+RoundUp(bytes), len(m.Bytes))]
}

func (m *Mapping) populate(memory []byte) {
	for page := range slices.Chunk(memory, Bytes) {
		// Most kernels give shared memory huge pages only when told to collapse a range, of which one page must exist.
		if m.shared {
			page[0] = 0
			_ = unix.Madvise(page, unix.MADV_COLLAPSE) // only speed depends on it
		}
		// Atomically adding 0 writes to the page without changing what other goroutines store in it.
		// MADV_POPULATE_WRITE would need Linux 5.14.
		for at := 0; at < len(page); at += os.Getpagesize() {
			atomic.AddUint32((*uint32)(unsafe.Pointer(&page[at])), 0)
		}
	}
}
