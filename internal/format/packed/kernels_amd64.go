//go:build !purego

package packed

import "golang.org/x/sys/cpu"

var hasKernels = cpu.X86.HasBMI2 && cpu.X86.HasAVX512BW && cpu.X86.HasAVX512VBMI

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

// squeezeBMI2 and expandBMI2 need at least one word. kept is a mask of the bits of a hit that are packed, and size is
// the number of those bits.
//
//go:noescape
func squeezeAVX512(out, words []byte, phi uint64, layout *group, timeTo, zTo, riseTo, size uint)

//go:noescape
func expandAVX512(in, words []byte, phi uint64, layout *group, timeTo, zTo, riseTo, size uint)

//go:noescape
func surveyAVX512(words []byte, phi uint64) (plain, edges uint64)

func survey(words []byte, phi uint64) (plain, edges uint64) {
	if !hasKernels {
		return surveyPortably(words, phi)
	}
	return surveyAVX512(words, phi)
}

func squeeze(out, words []byte, phi uint64, w widths) {
	if size := w.bits(); hasKernels && len(words) > 0 && size >= leastKernelBits {
		squeezeAVX512(out[:w.bytes(words)], words, phi, &groups[size], w.amplitude, w.amplitude+w.time, size-w.rise, size)
		return
	}
	squeezePortably(out, words, phi, w)
}

func expand(words, in []byte, phi uint64, w widths) {
	if size := w.bits(); hasKernels && len(words) > 0 && size >= leastKernelBits {
		expandAVX512(in[:w.bytes(words)], words, phi, &groups[size], w.amplitude, w.amplitude+w.time, size-w.rise, size)
		return
	}
	expandPortably(words, in, phi, w)
}
