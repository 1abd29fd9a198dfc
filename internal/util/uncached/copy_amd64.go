//go:build !purego

package uncached

import (
	"unsafe"

	"golang.org/x/sys/cpu"
)

const lineBytes = 64

// Begin starts to copy all of src. It copies the ragged ends, and leaves the whole cache lines between them.
func Begin(dst, src []byte) Copying {
	dst = dst[:len(src)]
	head := int(-uintptr(unsafe.Pointer(unsafe.SliceData(dst))) % lineBytes)
	whole := (len(src) - head) &^ (lineBytes - 1)
	if whole <= 0 || !cpu.X86.HasAVX2 {
		copy(dst, src)
		return Copying{}
	}
	copy(dst[:head], src)
	copy(dst[head+whole:], src[head+whole:])
	return Copying{Dst: &dst[head], Src: &src[head], Bytes: whole}
}

// Finish copies what is left, and makes all of it visible to other cores. It may be called again.
func (c *Copying) Finish() {
	if c.Bytes > 0 {
		c.FinishUnfenced()
		Fence()
	}
}

// FinishUnfenced copies what is left. Other cores may not see it until Fence is called.
func (c *Copying) FinishUnfenced() {
	copyLines(c.Dst, c.Src, c.Done, c.Bytes)
	*c = Copying{}
}

// Fence makes all earlier non-temporal stores visible to other cores. It waits for memory for as long as a copy of 4 KB
// takes, so a series of small copies should share one.
func Fence()

//go:noescape
func copyLines(dst, src *byte, from, to int)
