package site

import (
	"slices"
	"testing"
)

func TestAMachineIsCrowdedOnlyWithAFarmNodeAndVeryManyReadouts(t *testing.T) {
	for _, c := range []struct {
		readouts, farm, cores int
		want                  bool
	}{{480, 30, 32, true}, {480, 0, 32, false}, {120, 30, 32, false}, {24, 2, 2, false}} {
		nodes := append(slices.Repeat([]Node{{Role: Readout}}, c.readouts), slices.Repeat([]Node{{Role: Farm}}, c.farm)...)
		if Crowded(nodes, c.cores) != c.want {
			t.Errorf("%+v does not hold", c)
		}
	}
}
