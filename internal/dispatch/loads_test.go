package dispatch

import (
	"testing"

	"valmont.example/kestrel/internal/proto/model"
)

func TestAFarmAFifthOfTheNeededSizeHasALoadOfAboutFive(t *testing.T) {
	forSeeds(t, "slowed tenfold from half busy", asItIs, func(t *testing.T, r *rig) {
		r.setPorts(100)
		r.farm = 2
		r.run(2 * s)
		r.farm = 0.2
		if r.run(5 * s); r.Loads()[0].Resource != model.FarmResource || r.Loads()[0].Load != 1 || r.Loads()[0].Need() < 3.5 || r.Loads()[0].Need() > 7 {
			t.Errorf("%+v", r.Loads())
		}
	})
}
