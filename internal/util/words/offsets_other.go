//go:build !amd64 || purego

package words

func someLengths(_, _ []uint32) (done int) { return 0 }

func surveySome([]uint32) (done int, all, lessOne uint32) { return 0, 0, 0 }
