package words

// Lengths fills lengths with the differences between neighbouring offsets, of which there must be one more.
func Lengths(lengths, offsets []uint32) {
	offsets = offsets[:len(lengths)+1]
	for i := someLengths(lengths, offsets); i < len(lengths); i++ {
		lengths[i] = offsets[i+1] - offsets[i]
	}
}

// Rise reports whether each offset is above the one before it, and all are multiples of 8 below 2^31.
func Rise(offsets []uint32) bool {
	const top = 1 << 31
	done, all, lessOne := surveySome(offsets) // the bits of any offset, and of any length less one
	for i := done; i < len(offsets); i++ {
		if all |= offsets[i]; i+1 < len(offsets) {
			lessOne |= offsets[i+1] - offsets[i] - 1
		}
	}
	return all&(top|7)|lessOne&top == 0
}
