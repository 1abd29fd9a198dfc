package changes

import (
	"testing"

	"valmont.example/kestrel/internal/harness/openbug"
)

// These are also the counts of a crate that fails.
func TestLimitAFewBoardsThatFollowTheLuminosityAreNamed(t *testing.T) {
	luminosity := 1.0
	r := withHits(t, func(board int) float64 { return 25 * [...]float64{luminosity, 1}[min(board%8, 1)] })
	r.stays("", 40)
	luminosity = 0.4
	openbug.Limit(t, r.foundAfter(30) != "", "sound boards are named if under a quarter of all follow the luminosity")
}

// These are also the counts of a sound board that has only noise.
func TestLimitAStepInTheLuminosityHidesAHalvedSize(t *testing.T) {
	hits := map[bool]float64{false: 20, true: 20}
	r := withHits(t, func(board int) float64 { return hits[board == 7] })
	r.stays("", 40)
	r.newFill()
	hits[false] = 40
	openbug.Limit(t, r.foundAfter(120) == "", "a size that is halved as the luminosity reaches a new level becomes usual")
}
