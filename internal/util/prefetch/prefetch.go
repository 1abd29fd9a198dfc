// Package prefetch loads memory into the processor's cache before it is read, so that cache misses overlap.
package prefetch

import "unsafe"

// Slice starts to load s into the cache. It does nothing on processors other than x86-64.
func Slice[T any](s []T) {
	if len(s) > 0 {
		lines(unsafe.Pointer(&s[0]), uintptr(len(s))*unsafe.Sizeof(s[0]))
	}
}

// Each starts to load five cache lines at each of the offsets in data, which is enough for 256 bytes wherever they begin.
// It passes over the offsets that lie beyond data.
func Each(data []byte, offsets []uint32) { each(data, offsets) }
