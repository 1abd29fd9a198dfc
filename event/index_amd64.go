//go:build !purego

package event

import (
	"hash/crc32"

	"golang.org/x/sys/cpu"
)

//go:noescape
func walkAVX512(w *walk, c *constants)

//go:noescape
func walkSSE42(w *walk)

var (
	hasAVX512 = cpu.X86.HasAVX512BW && cpu.X86.HasAVX512VL && cpu.X86.HasAVX512VPCLMULQDQ && cpu.X86.HasBMI2 && hasSSE42
	hasSSE42  = cpu.X86.HasSSE42
)

func (w *walk) runKernel() {
	switch {
	case hasAVX512:
		walkAVX512(w, &clmul)
	case hasSSE42:
		walkSSE42(w)
	}
}

// unitWords is how many 8-byte words walkAVX512 takes at once, padding with zeros.
// Most fragments fit in one unit, so no branch depends on their lengths.
const unitWords = 40

// constants are walkAVX512's, and are polynomials modulo the CRC's.
// Each word is multiplied by x to the number of bits after it, and the sum is the
// fragment's remainder. A carry-less product of reflected operands brings a
// further x^33, and the CRC32 instructions that reduce the sum bring x^32.
type constants struct {
	weights [unitWords]uint64
	fold    [2]uint64             // moves a 128-bit sum back by a unit
	want    [unitWords + 1]uint32 // an intact fragment's result, by the words in its last unit
}

var clmul = func() (c constants) {
	const one = 1 << 31
	for i := range unitWords {
		after := 64 * (unitWords - 1 - i)
		c.weights[i] = uint64(timesX(one, after))
		c.want[i+1] = timesX(^uint32(0), after+33+32) // the CRC's final inversion remains
	}
	c.fold = [2]uint64{uint64(timesX(one, 64*unitWords+64-33)), uint64(timesX(one, 64*unitWords-33))}
	return c
}()

// timesX multiplies a reflected polynomial by x^n.
func timesX(p uint32, n int) uint32 {
	for range n {
		p = p>>1 ^ crc32.Castagnoli&-(p&1)
	}
	return p
}
