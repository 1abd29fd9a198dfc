package dispatch

import (
	"fmt"
	"testing"

	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/wire"
)

// misjudgements multiply one of the planner's estimates by a factor. They are made before the beam begins.
var misjudgements = map[string]func(r *rig, factor float64){
	"the farm's speed":   func(r *rig, factor float64) { r.planner.Misjudge(model.FarmResource, factor) },
	"a readout's speed":  func(r *rig, factor float64) { r.planner.Misjudge(model.ReadoutResource, factor) },
	"the stores' speed":  func(r *rig, factor float64) { r.planner.Misjudge(model.StoresResource, factor) },
	"the size of events": func(r *rig, factor float64) { r.config.EventBytes = int(rigEventBytes * factor); r.takeOver() },
	"the spill's size": func(r *rig, factor float64) {
		r.config.SpillBytes = int64(float64(r.config.SpillBytes) * factor)
		r.takeOver()
	},
	"what the levels cost": func(r *rig, factor float64) {
		costs := wire.MenuCosts{Start: parcel.SetBelow(r.readouts).Minus(parcel.SetBelow(r.readouts * 7 / 8))}
		for _, prescale := range charmPrescales {
			costs.Levels = append(costs.Levels, wire.LevelCost{Examined: min(factor/prescale, 1), Fetched: min(factor*(startShare+r.lowLine/prescale), 1)})
		}
		for _, n := range r.nodes {
			n.session.Describe(r.now, []wire.MenuCosts{costs})
		}
	},
}

// The top level carries the beam under each of these shortages.
func TestAnEstimateThatIsTenTimesWrongCostsNoBeam(t *testing.T) {
	shortages := map[string]func(*rig){
		"the farm":              func(r *rig) { r.farm = 0.4 },
		"stage one":             func(r *rig) { r.farm, r.judging, r.parkingCost = 0.5, 0.9, 9 },
		"a readout's port":      func(r *rig) { r.ports[0].speed, r.spillCost, r.asksForABoard = 0.4, 0, 1 },
		"a readout's processor": func(r *rig) { r.ports[0].speed = 0.4 },
		"the stores":            func(r *rig) { r.stores = 0.4 },
	}
	for estimate, misjudge := range misjudgements {
		for short, shorten := range shortages {
			for _, factor := range []float64{0.1, 10} {
				for _, spill := range []float64{0, 2} {
					t.Run(fmt.Sprintf("%s times %v, short of %s, with a spill of %v", estimate, factor, short, spill), func(t *testing.T) {
						t.Parallel()
						r := newRig(large(1).with(medium).with(withSpill(spill)))
						misjudge(r, factor)
						r.run(2 * s)
						shorten(r)
						if r.run(20 * s); r.lost() > 0 || r.readout.overflow {
							t.Error(r)
						}
					})
				}
			}
		}
	}
}
