//go:build !amd64 || purego

package reco

import "valmont.example/kestrel/detector"

var kernels = portable

func prefetch([]byte, []uint32, int) {}

func (r *reader) unpackQuickly(_, _ int) {}

func (r *reader) findQuickly([]detector.Hit, []int, []window, []unpacked) (done, work int) {
	return 0, 0
}
