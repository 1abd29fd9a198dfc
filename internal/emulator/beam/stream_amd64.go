//go:build !purego

package beam

import (
	"golang.org/x/sys/cpu"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/util/uncached"
)

var (
	hasStream = cpu.X86.HasAVX2 && cpu.X86.HasSSE42 && cpu.X86.HasBMI2
	hasAVX512 = cpu.X86.HasAVX512F
)

// minStreamBytes is the record size from which the whole cache lines outweigh the two partial ones at the ends.
const minStreamBytes = 1024

// stream does what fillIn does, in one pass and without reading dst into the
// cache, and meanwhile fetches the next collision's record. The caller must then call uncached.Fence.
func (b *blanks) stream(dst []byte, collision, next int, fill ids.Fill, id uint64, beamNs int64) {
	place := placeInLine(dst)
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

// copying gives the assembly the offsets of the fields.
type copying uncached.Copying

// stage does what stageGeneric does, and meanwhile advances the copy of the last stage. It may write margin bytes
// past dst, and it reads prefetchAhead collisions past the last.
func (b *blanks) stage(dst []byte, collisions []int32, times []int64, fill ids.Fill, first uint64, last *uncached.Copying) (events, bytes int) {
	if !hasStream {
		return b.stageGeneric(dst, collisions, times, fill, first)
	}
	_, _ = dst[:len(dst)+margin], collisions[:len(collisions)+prefetchAhead]
	return stageAVX2(&dst[0], len(dst), &b.bytes[0], &b.starts[0], &collisions[0], &times[0], len(collisions), fill, first, (*copying)(last))
}

//go:noescape
func stageAVX2(dst *byte, room int, blanks *byte, starts *int, collisions *int32, times *int64, n int, fill ids.Fill, first uint64, last *copying) (events, bytes int)
