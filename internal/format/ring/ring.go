// Package ring is the memory through which boards give a readout their packets.
// docs/formats/ring.md has the format. Little endian:
//
//	0     | "KRNG" | version u32 | size u64 |
//	64    | head u64, which the writer moves |
//	128   | tail u64, which the reader moves |
//	4096  | size bytes of messages |
//
// Head and tail count bytes for ever, and position p lies at 4096 + p mod size.
// No message crosses the end: a zero kind stands in for the rest of the lap.
package ring

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"

	"valmont.example/kestrel/internal/proto/board"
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
	if err == nil {
		err = m.Populate(0, bytes)
	}
	if err != nil {
		return nil, nil, errors.Join(fmt.Errorf("a ring of %d bytes: %w", bytes, err), file.Close())
	}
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

// Populate takes all of a private ring's pages, so that the beam waits for none. The ring may be in use.
func (r *Ring) Populate() error { return r.mapping.Populate(0, len(r.mapping.Bytes)) }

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
	m, err := hugepage.Map(int(file.Fd()), int(info.Size()), readWrite)
	if err != nil {
		return nil, err
	}
	return over(m, size), nil
}

// Close unmaps the ring.
func (r *Ring) Close() error { return r.mapping.Close() }

// Size is the room for messages, in bytes.
func (r *Ring) Size() uint64 { return uint64(len(r.messages)) }

// Head is the position up to which there are whole messages.
func (r *Ring) Head() uint64 { return r.head.Load() }

// Tail is the position of the oldest message that is still needed.
func (r *Ring) Tail() uint64 { return r.tail.Load() }

// Publish moves the head, once all before it is written.
func (r *Ring) Publish(head uint64) { r.head.Store(head) }

// Free moves the tail.
func (r *Ring) Free(tail uint64) { r.tail.Store(tail) }

// FileOffset is where a position lies in the ring's file.
func (r *Ring) FileOffset(position uint64) int64 { return headerBytes + int64(position%r.Size()) }

// Reserve finds room for a message of n bytes, a multiple of 8, at or after a
// position. It returns the position after it, or no room and the one given.
func (r *Ring) Reserve(position uint64, n int) (room []byte, next uint64) {
	rest := r.messages[position%r.Size():]
	next = position + uint64(n)
	if n > len(rest) {
		next += uint64(len(rest))
	}
	if next-r.Tail() > r.Size() {
		return nil, position
	}
	if n > len(rest) {
		le.PutUint64(rest, kindSkip)
		rest = r.messages
	}
	return rest[:n:n], next
}

// Packet returns the message at a position and the position after it, or nil at the head.
func (r *Ring) Packet(position uint64) (message []byte, next uint64, err error) {
	for head := r.Head(); position != head; {
		if position%8 != 0 || head-position > r.Size() {
			return nil, 0, board.Refuse(board.CodeMalformed, "the ring of %d bytes is read at %d, and its head is at %d", r.Size(), position, head)
		}
		rest := r.messages[position%r.Size():]
		kind, body := board.Header(rest)
		n := board.HeaderBytes + body
		switch {
		case kind == kindSkip:
			position += uint64(len(rest))
			continue
		case kind != board.KindPacket || n > len(rest) || uint64(n) > head-position:
			return nil, 0, board.Refuse(board.CodeMalformed, "at %d the ring has kind %d and %d bytes: it must be a packet that crosses neither the ring's end nor its head, %d", position, kind, n, head)
		}
		return rest[:n:n], position + uint64(n), board.CheckPacketBytes(n)
	}
	return nil, position, nil
}
