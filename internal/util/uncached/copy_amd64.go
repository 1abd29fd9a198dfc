//go:build !purego

package uncached

import (
	"unsafe"

	"golang.org/x/sys/cpu"
)

const lineBytes = 64

// Copy copies all of src.
func Copy(dst, src []byte) {
	dst = dst[:len(src)]
	head := int(-uintptr(unsafe.Pointer(unsafe.SliceData(dst))) % lineBytes)
	if lines := (len(src) - head) / lineBytes; lines > 0 && cpu.X86.HasAVX2 {
		copy(dst[:head], src)
		copyLines(&dst[head], &src[head], lines)
		dst, src = dst[head+lines*lineBytes:], src[head+lines*lineBytes:]
	}
	copy(dst, src)
}

//go:noescape
func copyLines(dst, src *byte, lines int)
