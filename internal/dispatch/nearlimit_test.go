package dispatch

import (
	"fmt"
	"math"
	"testing"
)

// These are the speeds that the rig's beam needs at the top level: of the stores, and of the port of a machine that two steps relieve.
const storesNeeded, portNeeded = 0.2008, 0.3/mostEnlarged + 0.7*0.018

func TestStoresThatJustCarryTheTopLevelCauseNoDeadTime(t *testing.T) {
	for _, spill := range []float64{0, 0.3, 1} {
		forSeeds(t, fmt.Sprint("with a spill of ", spill), withSpill(spill), func(t *testing.T, r *rig) {
			r.stores = 1.05 * storesNeeded
			if r.run(9 * s); r.lost() > 0 || r.readout.overflow {
				t.Error("events were lost")
			}
		})
	}
}

// pastTheLimit takes 20 s of beam of which the site can carry nine tenths, so 2 s must go.
func pastTheLimit(slow func(r *rig, share float64)) *rig {
	r := newRig(large(1))
	r.setPorts(1.6)
	r.run(2 * s)
	slow(r, 0.9)
	r.run(20 * s)
	return r
}

func TestPastTheStoresLimitOnlyTheShortfallIsLost(t *testing.T) {
	if r := pastTheLimit(func(r *rig, share float64) { r.stores = share * storesNeeded }); r.lost() > 2 || r.readout.overflow {
		t.Error(r)
	}
}

func TestPastAPortsLimitOnlyTheShortfallIsLost(t *testing.T) {
	r := pastTheLimit(func(r *rig, share float64) { r.ports[slowMachine].speed, r.spillCost = share*portNeeded, 0 })
	lost := r.lost()
	if settled := r.measure(5 * s); settled.built < 0.95*0.9*5 || r.readout.overflow {
		t.Fatalf("once it had settled, it built %.1f s of 5: %v", settled.built, r)
	}
	if lost > 2*1.25 {
		t.Error(r)
	}
}

func TestAPortThatKeepsSlowingCausesNoDeadTimeWhileALevelCarriesTheBeam(t *testing.T) {
	r := newRig(large(1))
	r.setPorts(1.6)
	r.spillCost = 0
	for r.run(2 * s); r.now < 10*s; r.run(100 * ms) {
		r.ports[slowMachine].speed = 1.6 * math.Pow(1.25*portNeeded/1.6, (r.now-2*s+100*ms).Seconds()/8)
	}
	if r.run(6 * s); r.measure(4*s).built < 0.95*4 {
		t.Fatalf("no level carries this beam: %v", r)
	}
	if r.lost() > 0 {
		t.Error(r)
	}
}

func TestAShortFarmCausesNoDeadTimeThoughAReadoutAnswersHalfASecondLate(t *testing.T) {
	r := newRig(large(1).with(ampleFarm))
	r.setPorts(1.6)
	r.ports[slowMachine] = port{speed: 100, delay: 500 * ms}
	if r.run(4 * s); r.lost() > 0 {
		t.Fatalf("with ample farm: %v", r)
	}
	r.farm = 0.6
	r.run(10 * s)
	if r.lost() > 0 {
		t.Error(r)
	}
}
