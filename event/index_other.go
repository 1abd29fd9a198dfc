//go:build !amd64 || purego

package event

// indexInOrder leaves every record to indexAnyOrder.
func indexInOrder([]byte, int, uint32, uint64, int, []uint32, int64) bool { return false }
