//go:build !purego

package beam

import (
	"unsafe"

	"golang.org/x/sys/cpu"

	"valmont.example/kestrel/internal/format/ids"
)

var (
	hasStream = cpu.X86.HasAVX2 && cpu.X86.HasSSE42 && cpu.X86.HasBMI2
	hasAVX512 = cpu.X86.HasAVX512F
)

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
	if hasAVX512 {
		streamAVX512(&dst[0], len(dst), &b.bytes[from], &b.tails[word/8], word%8, &b.bytes[b.starts[next]], fill, id, beamNs)
	} else {
		streamAVX2(&dst[0], len(dst), &b.bytes[from], &b.tails[word/8], word%8, &b.bytes[b.starts[next]], fill, id, beamNs)
	}
}

// tailWords is a table of permutations for streamAVX2, which works on four 8-byte words at a time. Its index has six
// bits of blanks.tails, starting two words before those four. A row gives each word the two halves of word 1, 2 or 3 of
// the identity, if it is that word of a tail, and otherwise those of word 0, which is zero.
var tailWords = func() (rows [64][8]uint32) { //nolint:unused // The assembly reads it.
	for bits := range rows {
		for word := range 4 {
			for part := range 3 {
				if bits>>(word+2-part)&1 != 0 {
					rows[bits][2*word] = uint32(2 * (part + 1))
				}
			}
			rows[bits][2*word+1] = rows[bits][2*word] + 1
		}
	}
	return rows
}()

func identityCRC(fill ids.Fill, id uint64, beamNs int64) uint32 {
	if hasStream {
		return identityCRCSSE42(fill, id, beamNs)
	}
	return identityCRCGeneric(fill, id, beamNs)
}

func identityCRCSSE42(fill ids.Fill, id uint64, beamNs int64) uint32

//go:noescape
func streamAVX512(dst *byte, n int, src, tails *byte, shift int, next *byte, fill ids.Fill, id uint64, beamNs int64)

//go:noescape
func streamAVX2(dst *byte, n int, src, tails *byte, shift int, next *byte, fill ids.Fill, id uint64, beamNs int64)
