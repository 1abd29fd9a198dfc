//go:build !amd64 || purego

package reco

import "valmont.example/kestrel/detector"

var kernels = portable

func (c *candidates) startQuickly()        {}
func (c *candidates) predictQuickly(*step) {}
func (c *candidates) fitQuickly()          {}

func (r *reader) unpackQuickly(_, _ int) {}

func (r *reader) findQuickly([]detector.Hit, []int, []window, []unpacked) (done, work int) {
	return 0, 0
}
