package ring

import (
	"os"
	"runtime/debug"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"

	"valmont.example/kestrel/internal/format/board"
)

// ErrShrunk means that a ring's file no longer backs the ring.
var ErrShrunk = board.Refuse(board.CodeMalformed, "the ring's file has shrunk or lost its pages, and the events in it are lost")

// opened lists the rings whose files belong to other processes.
var opened = struct {
	sync.Mutex
	rings map[*Ring]*os.File
}{rings: map[*Ring]*os.File{}}

// Guard calls touch, which may use the memory of any ring. If a driver has truncated a ring's
// file, the use faults. Guard then ends touch as a panic would, and returns ErrShrunk.
// That ring reads as zeros from then on, so touch can be called again.
func Guard(touch func()) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if p := recover(); p != nil {
			if fault, is := p.(interface{ Addr() uintptr }); !is || !blankRingAt(fault.Addr()) {
				panic(p)
			}
			err = ErrShrunk
		}
	}()
	touch()
	return nil
}

func blankRingAt(address uintptr) bool {
	opened.Lock()
	defer opened.Unlock()
	for r := range opened.rings {
		if memory := r.mapping.Bytes; address-uintptr(unsafe.Pointer(&memory[0])) < uintptr(len(memory)) {
			return r.blank()
		}
	}
	return false
}

// blank maps private zeroed memory in place of the ring's file. The caller holds the lock of opened.
func (r *Ring) blank() bool {
	if !r.shrunk.Load() {
		memory := r.mapping.Bytes
		_, err := unix.MmapPtr(-1, 0, unsafe.Pointer(&memory[0]), uintptr(len(memory)), readWrite, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS|unix.MAP_NORESERVE|unix.MAP_FIXED)
		r.shrunk.Store(err == nil)
	}
	return r.shrunk.Load()
}

// Shrunk reports whether the ring has lost its file. The reader must call it regularly, because a system call that is
// given the lost memory only fails, and raises no fault that Guard could catch.
func (r *Ring) Shrunk() bool {
	opened.Lock()
	defer opened.Unlock()
	if file := opened.rings[r]; file != nil {
		// An ordinary system call would wake the runtime's monitor thread each time (journal/cost-of-a-piece.md).
		var stat unix.Stat_t
		if _, _, errno := unix.RawSyscall(unix.SYS_FSTAT, file.Fd(), uintptr(unsafe.Pointer(&stat)), 0); errno == 0 && stat.Size < headerBytes+int64(r.Size()) {
			r.blank()
		}
	}
	return r.shrunk.Load()
}
