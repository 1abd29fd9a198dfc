//go:build !purego

package beam

import (
	"unsafe"

	"golang.org/x/sys/cpu"

	"valmont.example/kestrel/internal/format/ids"
)

var hasStream = cpu.X86.HasAVX512F && cpu.X86.HasSSE42 && cpu.X86.HasBMI2

// minStreamBytes is the record size from which the whole cache lines outweigh the two partial ones at the ends.
const minStreamBytes = 1024

// stream does what fillIn does, in one pass and without reading dst into the
// cache, and meanwhile fetches the next collision's record.
func (b *blanks) stream(dst []byte, collision, next int, fill ids.Fill, id uint64, beamNs int64) {
	place := int(uintptr(unsafe.Pointer(&dst[0])) % 64)
	if !hasStream || len(dst) < minStreamBytes || place%8 != 0 {
		fillIn(dst, b.record(collision), fill, id, beamNs)
		return
	}
	// The assembly routine works in the cache lines of dst, so the source's positions move back by the same amount.
	from := b.starts[collision] - place
	word := from/8 - 2 // a tail that began two words before a line reaches into it
	streamAVX512(&dst[0], len(dst), &b.bytes[from], &b.tails[word/8], word%8, &b.bytes[b.starts[next]], fill, id, beamNs)
}

//go:noescape
func streamAVX512(dst *byte, n int, src, tails *byte, shift int, next *byte, fill ids.Fill, id uint64, beamNs int64)
