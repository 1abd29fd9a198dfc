package particles

import (
	"slices"
	"strings"
)

// nominalNames are the names that generators give to the nominal weight, from the clearest to the vaguest.
var nominalNames = []string{"nominal", "default", "weight", "weight_merging", "cv", "0", ""}

// nominalWeight returns the place of the nominal weight among a HepMC file's named weights. The other weights are
// variations, such as those for another scale or coupling.
func nominalWeight(names []string) (place int, found bool) {
	for _, nominal := range nominalNames {
		place = slices.IndexFunc(names, func(name string) bool {
			name, _, _ = strings.Cut(name, "=") // MadGraph appends the merging scale, as in Weight_MERGING=0.000
			return strings.EqualFold(strings.TrimSpace(name), nominal)
		})
		if place >= 0 {
			return place, true
		}
	}
	return 0, false
}
