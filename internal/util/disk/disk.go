// Package disk defines all that a store needs from a file system, so that tests can substitute one that fails and loses
// power.
package disk

import (
	"errors"
	"io"
	"sync"
	"unsafe"
)

// BlockBytes is the alignment of every offset, length and buffer given to a
// File. Direct reads need that, and writes are spared reading half a page first.
const BlockBytes = 4096

// FS is one store's folder. Paths are relative to it. A change to a folder is
// durable only after SyncDir.
type FS interface {
	MakeDir(dir string) error
	List(dir string) ([]Entry, error)
	SyncDir(dir string) error
	Create(path string) (File, error)            // fails if the file exists
	Open(path string, from Source) (File, error) // for reading
	Rename(from, to string) error
	Remove(path string) error
	Space() (Space, error)
}

// Space is a file system's size, and what is left of it to an ordinary user.
type Space struct{ Bytes, FreeBytes int64 }

// Source says where a file's bytes may be read from.
type Source int

const (
	// Cache allows the kernel's copy in memory.
	Cache Source = iota
	// Device is the disk itself, which is what a scrub has to check.
	Device
)

// Entry is a file in a folder.
type Entry struct {
	Name  string
	Bytes int64
	// Damage is why the file's size could not be read, if so.
	Damage error
}

// File moves whole aligned blocks. A change is durable only after Sync, and if
// Sync fails once, no later success says anything about what was written before.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	Truncate(size int64) error
	Sync() error
	// Uncache makes reads and writes bypass the page cache, if the file system allows it. It must be called before the
	// first read or write.
	Uncache()
}

// RoundUp is the least multiple of BlockBytes that is not below n.
func RoundUp(n int) int { return (n + BlockBytes - 1) &^ (BlockBytes - 1) }

// Aligned allocates memory that a File accepts, for at least n bytes.
func Aligned(n int) []byte {
	n = RoundUp(n)
	b := make([]byte, n+BlockBytes)
	skip := int(-uintptr(unsafe.Pointer(&b[0])) % BlockBytes)
	return b[skip : skip+n : skip+n]
}

// BufferBytes is the size of a Buffer.
const BufferBytes = 2 << 20

// Buffer is aligned memory from a pool.
type Buffer [BufferBytes]byte

var buffers = sync.Pool{New: func() any { return (*Buffer)(Aligned(BufferBytes)) }}

// NewBuffer returns a buffer with arbitrary contents.
func NewBuffer() *Buffer { return buffers.Get().(*Buffer) }

// Free gives the buffer back.
func (b *Buffer) Free() { buffers.Put(b) }

// ReadSpan reads n bytes from any offset into aligned memory, which needs two
// blocks to spare, and returns where they lie in it. Bytes past the file's end
// read as zeros, so that a short file fails checksums like any damaged one.
func ReadSpan(f File, memory []byte, offset int64, n int) ([]byte, error) {
	skip := int(offset % BlockBytes)
	blocks := memory[:RoundUp(skip+n)]
	got, err := f.ReadAt(blocks, offset-int64(skip))
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	clear(blocks[got:])
	return blocks[skip : skip+n], nil
}

// Unaligned reads a File as ReadSpan does, into any memory.
type Unaligned struct{ File File }

// ReadAt fills all of p, or fails.
func (u Unaligned) ReadAt(p []byte, offset int64) (int, error) {
	buffer := NewBuffer()
	defer buffer.Free()
	for n := 0; n < len(p); {
		span, err := ReadSpan(u.File, buffer[:], offset+int64(n), min(len(p)-n, BufferBytes/2))
		if err != nil {
			return n, err
		}
		n += copy(p[n:], span)
	}
	return len(p), nil
}
