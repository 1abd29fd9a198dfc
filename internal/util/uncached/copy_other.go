//go:build !amd64 || purego

package uncached

// Begin copies all of src at once.
func Begin(dst, src []byte) Copying {
	copy(dst[:len(src)], src)
	return Copying{}
}

// Finish has nothing left to do.
func (*Copying) Finish() {}

// FinishUnfenced has nothing left to do.
func (*Copying) FinishUnfenced() {}

// Fence has nothing to wait for.
func Fence() {}
