//go:build !purego

package packed

import "golang.org/x/sys/cpu"

// Some processors without AVX-512 have PEXT and PDEP only as slow microcode.
var hasKernels = cpu.X86.HasBMI2 && cpu.X86.HasAVX512F

// This and the next need one word at least. kept has the bits of a hit that are packed, and size is their number.
//
//go:noescape
func squeezeBMI2(out, words []byte, phi, kept uint64, size uint)

// signs has the top bit that is kept of each signed field.
//
//go:noescape
func expandBMI2(words, in []byte, phi, kept uint64, size uint, signs uint64)

//go:noescape
func surveyAVX512(words []byte, phi uint64) (plain, edges uint64)

func survey(words []byte, phi uint64) (plain, edges uint64) {
	if !hasKernels {
		return surveyPortably(words, phi)
	}
	return surveyAVX512(words, phi)
}

func (w widths) kept() uint64 {
	return below(w.amplitude) | below(w.time)<<timeAt | below(w.z)<<zAt | below(w.rise)<<phiAt
}

func squeeze(out, words []byte, phi uint64, w widths) {
	if !hasKernels || len(words) == 0 {
		squeezePortably(out, words, phi, w)
		return
	}
	squeezeBMI2(out[:w.bytes(words)+slackBytes], words, phi, w.kept(), w.bits())
}

func expand(words, in []byte, phi uint64, w widths) {
	if !hasKernels || len(words) == 0 {
		expandPortably(words, in, phi, w)
		return
	}
	expandBMI2(words, in[:w.bytes(words)+slackBytes], phi, w.kept(), w.bits(), 1<<(timeAt+w.time-1)|1<<(zAt+w.z-1))
}
