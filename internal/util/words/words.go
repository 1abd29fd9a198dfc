// Package words copies and scans lists of 32-bit numbers, many at a time. That matters where the memory is not in the
// cache, since the processor then streams it, and a plain loop waits for each line (journal/a-readouts-wake-ups.md).
package words

import (
	"encoding/binary"
	"unsafe"

	"golang.org/x/sys/cpu"
)

// Append appends the numbers' bytes to dst.
func Append(dst []byte, numbers []uint32) []byte {
	if cpu.IsBigEndian {
		dst, _ = binary.Append(dst, binary.LittleEndian, numbers) // fails only for other types
		return dst
	}
	return append(dst, bytesOf(numbers)...)
}

// Read fills numbers from the start of src, which must be long enough.
func Read(numbers []uint32, src []byte) {
	if src = src[: 4*len(numbers) : len(src)]; cpu.IsBigEndian {
		_, _ = binary.Decode(src, binary.LittleEndian, numbers) // the length has just been checked
		return
	}
	copy(bytesOf(numbers), src)
}

func bytesOf(numbers []uint32) []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(numbers))), 4*len(numbers))
}
