//go:build !purego

package packed

import "golang.org/x/sys/cpu"

var (
	hasAVX2   = cpu.X86.HasBMI2 && cpu.X86.HasAVX2
	hasAVX512 = cpu.X86.HasBMI2 && cpu.X86.HasAVX512BW && cpu.X86.HasAVX512VBMI
)

// leastKernelBits keeps more than two packed words from sharing a byte.
const leastKernelBits = 8

// group says where the bytes of 8 packed words lie. Together they fill as many bytes as each has bits.
type group struct {
	// even and odd give, for each packed byte, the byte of an even word and of an odd one that it is made of.
	even, odd [64]byte
	// spread gives each word the 8 packed bytes from its first on, and shift is its first bit in those.
	spread [64]byte
	shift  [8]uint64
}

var groups = func() (all [mostBits + 1]group) {
	const zeroByte = 7 // of the first word, which is never shifted
	for size := leastKernelBits; size <= mostBits; size++ {
		g := &all[size]
		for i := range g.even {
			g.even[i], g.odd[i] = zeroByte, zeroByte
		}
		for word := range 8 {
			first, sources := word*size/8, [...]*[64]byte{&g.even, &g.odd}[word%2]
			g.shift[word] = uint64(word * size % 8)
			for i := range 8 {
				if g.spread[8*word+i] = byte(first + i); 8*(first+i) < (word+1)*size {
					sources[first+i] = byte(8*word + i)
				}
			}
		}
	}
	return all
}()

// The kernels that squeeze and expand need at least one word. In a packed word, the time begins at bit timeTo, z at zTo
// and the rise at riseTo, and the word has size bits.
//
//go:noescape
func squeezeAVX512(out, words []byte, phi uint64, layout *group, timeTo, zTo, riseTo, size uint)

//go:noescape
func expandAVX512(in, words []byte, phi uint64, layout *group, timeTo, zTo, riseTo, size uint)

//go:noescape
func surveyAVX512(words []byte, phi uint64) (plain, edges uint64)

//go:noescape
func squeezeAVX2(out, words []byte, phi uint64, timeTo, zTo, riseTo, size uint)

//go:noescape
func expandAVX2(in, words []byte, phi uint64, timeTo, zTo, riseTo, size uint)

//go:noescape
func surveyAVX2(words []byte, phi uint64) (plain, edges uint64)

func survey(words []byte, phi uint64) (plain, edges uint64) {
	switch {
	case hasAVX512:
		return surveyAVX512(words, phi)
	case hasAVX2:
		return surveyAVX2(words, phi)
	}
	return surveyPortably(words, phi)
}

func squeeze(out, words []byte, phi uint64, w widths) {
	switch size := w.bits(); {
	case len(words) == 0:
	case hasAVX512 && size >= leastKernelBits:
		squeezeAVX512(out[:w.bytes(words)], words, phi, &groups[size], w.amplitude, w.amplitude+w.time, size-w.rise, size)
	case hasAVX2:
		squeezeAVX2(out[:w.bytes(words)+slackBytes], words, phi, w.amplitude, w.amplitude+w.time, size-w.rise, size)
	default:
		squeezePortably(out, words, phi, w)
	}
}

func expand(words, in []byte, phi uint64, w widths) {
	switch size := w.bits(); {
	case len(words) == 0:
	case hasAVX512 && size >= leastKernelBits:
		expandAVX512(in[:w.bytes(words)], words, phi, &groups[size], w.amplitude, w.amplitude+w.time, size-w.rise, size)
	case hasAVX2:
		expandAVX2(in[:w.bytes(words)+slackBytes], words, phi, w.amplitude, w.amplitude+w.time, size-w.rise, size)
	default:
		expandPortably(words, in, phi, w)
	}
}
