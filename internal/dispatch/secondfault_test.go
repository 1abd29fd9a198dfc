package dispatch

import (
	"testing"
	"time"
)

// In these tests a site that is short of something also has a pause, or gets a new dispatcher.

// medium is 16 readouts on eight machines, and 12 builders, with no spill.
func medium(sh *shape) {
	sh.readouts, sh.machines, sh.builders, sh.nominal, sh.loadEvery, sh.spill = 16, 8, 12, 17_000, 100*ms, 0
}

func (r *rig) pauseFarm(d time.Duration) {
	speed := r.farm
	r.farm = 0
	r.run(d)
	r.farm = speed
}

// bytesInFlight is what the builders' attempts really have to fetch.
func (r *rig) bytesInFlight() (bytes float64) {
	for _, j := range r.jobs() {
		bytes += float64(j.Result.Bytes)
	}
	return bytes
}

func TestANewDispatcherDoesNotFloodSlowStoresWithUnjudgedEvents(t *testing.T) {
	forSeeds(t, "at a quarter of the beam", dearParking, func(t *testing.T, r *rig) {
		r.stores = 0.25
		r.run(4 * s)
		r.pauseFarm(300 * ms)
		r.takeOver()
		if r.run(12 * s); r.lost() > 0 {
			t.Error("events were lost")
		}
	})
}

func TestASiteThatComesBackSlowerIsMeasuredBeforeItsQueueHasDrained(t *testing.T) {
	forSeeds(t, "with a new dispatcher", medium, func(t *testing.T, r *rig) {
		r.hidden, r.ports[0].speed = 0.5, 0.15
		r.pauseFarm(300 * ms)
		r.takeOver()
		r.run(100 * ms)
		first := r.bytesInFlight()
		r.run(1100 * ms)
		if !r.Ladder().Early || r.bytesInFlight() > 0.8*first {
			t.Errorf("%.0f bytes are in flight, against %.0f at first", r.bytesInFlight(), first)
		}
	})
}

// Most of the farm is lost together with the dispatcher. What is left carries the beam by parking.
func TestASuccessorOnAShortFarmParksBeforeItLosesBeam(t *testing.T) {
	for farm, pause := range map[float64]time.Duration{0.2: 400 * ms, 0.3: 700 * ms} {
		r := newRig(large(1).with(dearParking))
		r.parkingCost = 2
		r.run(3 * s)
		r.farm = farm
		r.pauseFarm(pause)
		r.takeOver()
		if r.run(7 * s); r.lost() > 0 {
			t.Errorf("with a farm of %v and a takeover of %v: %v", farm, pause, r)
		}
	}
}

func TestASuccessorParksAtOnceIfOnlyTheBuffersFillHadCalledForPrescales(t *testing.T) {
	r := newRig(large(1).with(dearParking))
	r.parkingCost, r.fill, r.fillIn = 2, 0.52, 0.0001
	r.run(3 * s)
	r.farm = 0.2
	r.run(8 * s)
	before := r.lost()
	r.pauseFarm(400 * ms)
	r.takeOver()
	if r.run(7 * s); r.lost() > before {
		t.Error(r)
	}
}
