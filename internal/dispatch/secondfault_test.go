package dispatch

import (
	"testing"
	"time"

	"valmont.example/kestrel/internal/proto/wire"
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

func TestLateSlicesAreNotParkedOnStoresThatAreAtTheirLimit(t *testing.T) {
	d := busyLargeSite()
	for writeS, parked := range map[float64]bool{0.15: true, 0.3: false} {
		d.capacity.recent = sums{slices: 1, writing: writeS}
		if after := d.parkAfter(0, step{}, wire.Assign{Age: s}); (after > 0) != parked {
			t.Errorf("with writes of %v s, a late slice is parked after %v", writeS, after)
		}
	}
}

func TestASiteThatComesBackSlowerIsMeasuredBeforeItsQueueHasDrained(t *testing.T) {
	forSeeds(t, "with a new dispatcher", medium, func(t *testing.T, r *rig) {
		r.hidden, r.ports[0].speed = 0.5, 0.15
		r.pauseFarm(300 * ms)
		r.takeOver()
		r.run(100 * ms)
		first := r.inFlight.events
		r.run(1100 * ms)
		if !r.Ladder().Early || r.inFlight.events > 0.8*first {
			t.Errorf("%.0f events are in flight, against %.0f at first", r.inFlight.events, first)
		}
	})
}

func TestTheSpillStaysHeldWhileAStarvedReadoutSends(t *testing.T) {
	for name, c := range map[string]struct {
		laggards []wire.Laggard
		blocked  time.Duration
		held     bool
	}{
		"it sends":                      {[]wire.Laggard{{Readout: 7, Waited: s, Records: 3000}}, 400 * ms, true},
		"the farm is gone":              {nil, 400 * ms, false},
		"it has stopped":                {[]wire.Laggard{{Readout: 7, Waited: s}}, 400 * ms, false},
		"another readout has stopped":   {[]wire.Laggard{{Readout: 7, Waited: s, Records: 3000}, {Readout: 9, Waited: s}}, 400 * ms, false},
		"no slice ends though it sends": {[]wire.Laggard{{Readout: 7, Waited: s, Records: 3000}}, s, false},
	} {
		d := busyLargeSite()
		d.spills.held, d.capacity.blocked = true, c.blocked
		for d.ticked = s; d.ticked < s+c.blocked; d.ticked += 50 * ms {
			d.noteLaggards(d.ticked, c.laggards)
		}
		if d.HoldsSpill() != c.held {
			t.Errorf("%s: the spill is held: %v", name, d.HoldsSpill())
		}
	}
}

func TestOnlyTheFirstResultsThatAnOutageHeldUpGoUnmeasured(t *testing.T) {
	for apart, measured := range map[time.Duration]bool{5 * ms: false, 100 * ms: true} {
		c := &busyLargeSite().capacity
		c.blocked = s
		for i := range time.Duration(30) {
			c.note(2*s+i*apart, &attempt{given: s}, wire.Result{Ending: wire.Durable}, wholeEvent.times(100))
		}
		if (c.fresh.slices > 0) != measured {
			t.Errorf("of 30 results that came %v apart, %.0f were measured", apart, c.fresh.slices)
		}
	}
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
