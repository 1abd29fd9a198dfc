package disk

import (
	"runtime"
	"sync"

	"golang.org/x/sys/unix"

	"valmont.example/kestrel/internal/util/hugepage"
)

// HugeBuffer is a Buffer on one huge page, which a direct write hands to the disk in one piece.
// Its memory is unmapped once nothing refers to the HugeBuffer itself.
type HugeBuffer struct{ Bytes *Buffer }

var hugeBuffers sync.Pool

// NewHugeBuffer returns a buffer with arbitrary contents.
func NewHugeBuffer() (*HugeBuffer, error) {
	if b, ok := hugeBuffers.Get().(*HugeBuffer); ok {
		return b, nil
	}
	m, err := hugepage.Map(-1, BufferBytes, unix.PROT_READ|unix.PROT_WRITE)
	if err != nil {
		return nil, err
	}
	b := &HugeBuffer{(*Buffer)(m.Bytes)}
	runtime.AddCleanup(b, func(m *hugepage.Mapping) { _ = m.Close() }, m)
	return b, nil
}

// Free gives the buffer back.
func (b *HugeBuffer) Free() { hugeBuffers.Put(b) }
