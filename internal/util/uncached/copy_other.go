//go:build !amd64 || purego

package uncached

// Copy copies all of src.
func Copy(dst, src []byte) { copy(dst[:len(src)], src) }
