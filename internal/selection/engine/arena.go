package engine

import (
	"errors"
	"fmt"
	"math"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"

	"valmont.example/kestrel/internal/util/hugepage"
)

// Arena is memory that workers can read but not write.
type Arena struct {
	// Bytes starts zeroed, and takes up memory only where it has been touched.
	Bytes   []byte
	file    *os.File
	mapping *hugepage.Mapping
}

// NewArena makes an arena, which must be under 4 GiB since places in it are
// 32 bits wide.
func NewArena(bytes int) (*Arena, error) {
	if bytes <= 0 || uint64(bytes) >= math.MaxUint32 {
		return nil, fmt.Errorf("an arena must be under 4 GiB and not empty, not %d bytes", bytes)
	}
	file, err := newMemoryFile("judge", bytes)
	if err != nil {
		return nil, err
	}
	a := &Arena{file: file}
	a.mapping, err = hugepage.Map(int(file.Fd()), bytes, unix.PROT_READ|unix.PROT_WRITE)
	if err != nil {
		return nil, errors.Join(fmt.Errorf("map %d bytes of shared memory: %w", bytes, err), a.file.Close())
	}
	// A worker could otherwise open its descriptor again for writing, through /proc.
	if _, err := unix.FcntlInt(file.Fd(), unix.F_ADD_SEALS, unix.F_SEAL_FUTURE_WRITE|unix.F_SEAL_GROW|unix.F_SEAL_SEAL); err != nil {
		return nil, errors.Join(fmt.Errorf("seal shared memory: %w", err), a.Close())
	}
	a.Bytes = a.mapping.Bytes
	return a, nil
}

// Populate puts a part of the arena that will be in constant use on huge pages. The part must be untouched so far, and
// must start at a huge page's boundary.
func (a *Arena) Populate(from, bytes int) { a.mapping.Populate(from, bytes) }

// PopulateInSpareTime is Populate, but gives way to all other work.
func (a *Arena) PopulateInSpareTime(from, bytes int) { a.mapping.PopulateInSpareTime(from, bytes) }

// Offsets returns a view of n offsets in the arena, starting at byte at, which must be a multiple of 4.
func (a *Arena) Offsets(at, n int) []uint32 {
	return unsafe.Slice((*uint32)(unsafe.Pointer(unsafe.SliceData(a.Bytes[at:at+4*n]))), n)
}

// Close frees the arena. Nothing may use Bytes afterwards.
func (a *Arena) Close() error { return errors.Join(a.mapping.Close(), a.file.Close()) }

// openReadOnly returns a descriptor that cannot be mapped for writing.
func (a *Arena) openReadOnly() (*os.File, error) {
	return os.Open(fmt.Sprintf("/proc/self/fd/%d", a.file.Fd()))
}
