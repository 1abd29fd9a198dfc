//go:build !purego

package prefetch

import "unsafe"

//go:noescape
func lines(from unsafe.Pointer, bytes uintptr)

//go:noescape
func each(data []byte, offsets []uint32)
