//go:build !amd64 || purego

package reco

import "valmont.example/kestrel/detector"

var kernels = portable

func startAVX512(*candidates, int)                                                   {}
func predictAVX512(_ *candidates, _ int, _, _, _ detector.Layer, _, _, _, _ float64) {}
func fitAVX512(*candidates, int)                                                     {}

func (r *reader) unpackQuickly(_, _ int) {}

func (r *reader) findQuickly([]detector.Hit, []int, []window, []unpacked) (done, work int) {
	return 0, 0
}
