//go:build !amd64 || purego

package words

func sumAndMaxOfMost([]uint32) (done int, sum uint64, largest uint32) { return 0, 0, 0 }
