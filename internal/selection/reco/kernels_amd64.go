//go:build !purego

package reco

import (
	"golang.org/x/sys/cpu"

	"valmont.example/kestrel/detector"
)

//go:generate go run -C asm . -out ../kernels_amd64.s

// kernels is the best instruction set that this processor can run. Only tests change it.
var kernels = func() instructionSet {
	switch x := &cpu.X86; {
	case !x.HasAVX2 || !x.HasBMI1 || !x.HasBMI2 || !x.HasPOPCNT:
		return portable
	case x.HasAVX512F && x.HasAVX512DQ && x.HasAVX512VL:
		return avx512
	}
	return avx2
}()

//go:noescape
func unpackAVX512(hits []detector.Hit, boards []unpacked, stamp uint32, data []byte, offsets []uint32) (kept int)

//go:noescape
func unpackAVX2(hits []detector.Hit, boards []unpacked, stamp uint32, data []byte, offsets []uint32) (kept int)

//go:noescape
func findAVX512(found []detector.Hit, ends []int, windows []window, boards []unpacked, stamp uint32, hits []detector.Hit) (done, work int)

//go:noescape
func findAVX2(found []detector.Hit, ends []int, windows []window, boards []unpacked, stamp uint32, hits []detector.Hit) (done, work int)

//go:noescape
func startAVX512(c *candidates, n int)

//go:noescape
func predictAVX512(c *candidates, n int, last, far, near detector.Layer, lastMM, farMM, nearMM, mm float64)

//go:noescape
func fitAVX512(c *candidates, n int)

//go:noescape
func startAVX2(c *candidates, n int)

//go:noescape
func predictAVX2(c *candidates, n int, last, far, near detector.Layer, lastMM, farMM, nearMM, mm float64)

//go:noescape
func fitAVX2(c *candidates, n int)

func (c *candidates) startQuickly() {
	if kernels == avx512 {
		startAVX512(c, c.n)
	} else {
		startAVX2(c, c.n)
	}
}

func (c *candidates) predictQuickly(s *step) {
	if kernels == avx512 {
		predictAVX512(c, c.n, s.last, s.far, s.near, radius(s.last), radius(s.far), radius(s.near), radius(s.layer))
	} else {
		predictAVX2(c, c.n, s.last, s.far, s.near, radius(s.last), radius(s.far), radius(s.near), radius(s.layer))
	}
}

func (c *candidates) fitQuickly() {
	if kernels == avx512 {
		fitAVX512(c, c.n)
	} else {
		fitAVX2(c, c.n)
	}
}

// unpackQuickly unpacks the boards from first to last, skipping any that is absent or for which there is no room.
func (r *reader) unpackQuickly(first, last int) {
	boards, offsets := r.boards[first:last+1], r.offsets[first:last+1]
	switch kernels {
	case avx512:
		r.hits = r.hits[:unpackAVX512(r.hits, boards, r.stamp, r.event.Memory(), offsets)]
	case avx2:
		r.hits = r.hits[:unpackAVX2(r.hits, boards, r.stamp, r.event.Memory(), offsets)]
	}
}

// findQuickly finds the hits of the windows in order, and sets their ends. It stops at the first window for which there
// is no room, or that touches a board which is not unpacked and regular. It leaves the hits in found, beyond the
// slice's length.
func (r *reader) findQuickly(found []detector.Hit, ends []int, windows []window, boards []unpacked) (done, work int) {
	switch ends = ends[:len(windows)]; kernels {
	case avx512:
		return findAVX512(found, ends, windows, boards, r.stamp|regular, r.hits)
	case avx2:
		return findAVX2(found, ends, windows, boards, r.stamp|regular, r.hits)
	}
	return 0, 0
}
