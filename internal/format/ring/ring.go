// Package ring is the memory through which boards give a readout their packets.
// docs/formats/ring.md has the format. Little endian:
//
//	0     | "KRNG" | version u32 | size u64 |
//	64    | head u64, which the writer moves |
//	128   | tail u64, which the reader moves |
//	192   | count of posted marks u64 | two slots for them |
//	4096  | size bytes of messages |
//
// Head and tail count bytes for ever, and position p lies at 4096 + p mod size.
// No message crosses the end: a zero kind stands in for the rest of the lap.
//
// Invariant: a reader trusts nothing in a ring. Whatever a driver writes there, or does to the file, the reader
// survives, loses only what was damaged, and finds the packets that follow.
package ring

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"

	"valmont.example/kestrel/internal/util/hugepage"
)

const (
	magic       = "KRNG"
	version     = 1
	headAt      = 64
	tailAt      = 128
	headerBytes = 4096
	kindSkip    = 0
	readWrite   = unix.PROT_READ | unix.PROT_WRITE
)

var le = binary.LittleEndian

// Ring is one process's mapping of a ring.
type Ring struct {
	mapping    *hugepage.Mapping
	messages   []byte
	head, tail *atomic.Uint64
	shrunk     atomic.Bool
}

func over(m *hugepage.Mapping, size uint64) *Ring {
	return &Ring{
		mapping: m, messages: m.Bytes[headerBytes:][:size:size],
		head: (*atomic.Uint64)(unsafe.Pointer(&m.Bytes[headAt])), tail: (*atomic.Uint64)(unsafe.Pointer(&m.Bytes[tailAt])),
	}
}

// Create makes an empty ring with room for at least size bytes. It has no name, and
// lasts as long as any process has the file open or mapped.
func Create(size int64) (*Ring, *os.File, error) {
	fd, err := unix.MemfdCreate("kestrel-ring", unix.MFD_CLOEXEC)
	if err != nil {
		return nil, nil, os.NewSyscallError("memfd_create", err)
	}
	file, bytes := os.NewFile(uintptr(fd), "ring"), hugepage.RoundUp(headerBytes+int(size))
	var m *hugepage.Mapping
	if err = file.Truncate(int64(bytes)); err == nil {
		m, err = hugepage.Map(fd, bytes, readWrite)
	}
	if err != nil {
		return nil, nil, errors.Join(fmt.Errorf("a ring of %d bytes: %w", bytes, err), file.Close())
	}
	m.Populate(0, bytes)
	le.AppendUint64(le.AppendUint32(append(m.Bytes[:0], magic...), version), uint64(bytes-headerBytes))
	return over(m, uint64(bytes-headerBytes)), file, nil
}

// Private makes a ring in this process's own memory, which Populate should fill in.
func Private(size int64) (*Ring, error) {
	m, err := hugepage.Map(-1, headerBytes+int(size), readWrite)
	if err != nil {
		return nil, fmt.Errorf("a ring of %d bytes: %w", size, err)
	}
	return over(m, uint64(size)&^7), nil
}

// OnHeap makes a small ring that needs no Close.
func OnHeap(size int) *Ring {
	return over(&hugepage.Mapping{Bytes: make([]byte, headerBytes+size)}, uint64(size)&^7)
}

// Populate makes the kernel allocate all of a private ring's pages, so that no page fault delays the beam. The ring may
// be in use.
func (r *Ring) Populate() { r.mapping.Populate(0, len(r.mapping.Bytes)) }

// Open maps a ring that another process made. The file may then be closed.
func Open(file *os.File) (*Ring, error) {
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	var header [16]byte
	if _, err := file.ReadAt(header[:], 0); err != nil || string(header[:4]) != magic {
		return nil, fmt.Errorf("a ring begins with %q, and this file of %d bytes with %q", magic, info.Size(), header[:4])
	}
	size := le.Uint64(header[8:])
	if v := le.Uint32(header[4:]); v != version {
		return nil, fmt.Errorf("ring format %d: this program reads only %d", v, version)
	} else if size == 0 || size%8 != 0 || size > uint64(max(info.Size()-headerBytes, 0)) {
		return nil, fmt.Errorf("a ring's size is %d: it must be a multiple of 8 that fits, after a header of %d, in its file of %d bytes", size, headerBytes, info.Size())
	}
	own, err := unix.FcntlInt(file.Fd(), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return nil, os.NewSyscallError("fcntl", err)
	}
	file = os.NewFile(uintptr(own), "ring")
	m, err := hugepage.Map(own, int(info.Size()), readWrite)
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	r := over(m, size)
	opened.Lock()
	defer opened.Unlock()
	opened.rings[r] = file
	return r, nil
}

// Close unmaps the ring.
func (r *Ring) Close() (err error) {
	opened.Lock()
	if file := opened.rings[r]; file != nil {
		delete(opened.rings, r)
		err = file.Close()
	}
	opened.Unlock()
	return errors.Join(err, r.mapping.Close())
}

// Current reports whether the ring is still what its file describes. A driver may make a new ring in the same file.
func (r *Ring) Current() bool {
	var size uint64
	return Guard(func() { size = le.Uint64(r.mapping.Bytes[8:]) }) == nil && size == r.Size() && !r.Shrunk()
}

// Size is the room for messages, in bytes.
func (r *Ring) Size() uint64 { return uint64(len(r.messages)) }

// Head is the position up to which there are whole messages.
func (r *Ring) Head() uint64 { return load(r.head) }

// Tail is the position of the oldest message that is still needed.
func (r *Ring) Tail() uint64 { return load(r.tail) }

func load(word *atomic.Uint64) (value uint64) {
	_ = Guard(func() { value = word.Load() }) // a ring that has shrunk reads as zeros
	return value
}

// Publish moves the head. Everything before the new head must already be written.
func (r *Ring) Publish(head uint64) { r.head.Store(head) }

// Free moves the tail.
func (r *Ring) Free(tail uint64) {
	_ = Guard(func() { r.tail.Store(tail) }) // a ring that has shrunk has no writer to tell
}

// FileOffset is where a position lies in the ring's file.
func (r *Ring) FileOffset(position uint64) int64 { return headerBytes + int64(position%r.Size()) }

// Reserve finds room for a message of n bytes, a multiple of 8, at or after a position. It returns the room and the
// position after it. If the ring is full, it returns nil and the position that it was given.
func (r *Ring) Reserve(position uint64, n int) (room []byte, next uint64) {
	if next = r.after(position, n); next-r.Tail() > r.Size() {
		return nil, position
	}
	rest := r.messages[position%r.Size():]
	if n > len(rest) {
		le.PutUint64(rest, kindSkip)
		rest = r.messages
	}
	return rest[:n:n], next
}

// after returns the position after a message of n bytes. The message is written at the given position if it fits before
// the ring's end, and otherwise at the start of the next lap.
func (r *Ring) after(position uint64, n int) uint64 {
	if rest := r.Size() - position%r.Size(); uint64(n) > rest {
		position += rest
	}
	return position + uint64(n)
}
