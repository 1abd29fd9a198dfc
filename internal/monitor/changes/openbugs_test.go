package changes

import (
	"testing"

	"valmont.example/kestrel/internal/harness/openbug"
)

func (r *rig) foundAfter(seconds int) string {
	for range seconds {
		r.second()
	}
	return r.found()
}

func TestOpenBugAFewBoardsThatFollowTheLuminosityAreNamed(t *testing.T) {
	luminosity := 1.0
	r := withHits(t, func(board int) float64 { return 25 * [...]float64{luminosity, 1}[min(board%8, 1)] })
	r.stays("", 40)
	luminosity = 0.4
	openbug.Expect(t, r.foundAfter(30) != "", "sound boards are named if under a quarter of all follow the luminosity")
}

func TestOpenBugAStepInTheLuminosityHidesAHalvedSize(t *testing.T) {
	hits := map[bool]float64{false: 20, true: 20}
	r := withHits(t, func(board int) float64 { return hits[board == 7] })
	r.stays("", 40)
	r.newFill()
	hits[false] = 40
	openbug.Expect(t, r.foundAfter(120) == "", "a size that is halved while the luminosity doubles becomes usual")
}
