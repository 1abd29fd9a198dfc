//go:build !purego

package words

// These do the work of Lengths and Rise for as many of the leading offsets as they return.

//go:noescape
func someLengths(lengths, offsets []uint32) (done int)

//go:noescape
func surveySome(offsets []uint32) (done int, all, lessOne uint32)
