//go:build !amd64 || purego

package collision

func (*mix) pickOrdinary(uint64, []int32) (done int) { return 0 }
