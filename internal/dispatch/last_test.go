package dispatch

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/proto/wire"
)

// portBound is a site with no spill whose readouts spend little on messages.
func portBound(sh *shape) { sh.spill, sh.message = 0, 0.05 }

func TestASlowReadoutIsFetchedLastAndCostsNoEvent(t *testing.T) {
	for _, speed := range []float64{0.8, 0.33} {
		forSeeds(t, fmt.Sprint("its port is at ", speed), portBound, func(t *testing.T, r *rig) {
			r.ports[slowMachine].speed, r.spillCost = speed, 0
			r.run(react)
			if settled := r.measure(8 * s); settled.worst > 500*ms {
				t.Errorf("once it had settled, an event waited %v", settled.worst)
			}
			if r.dropped+r.unjudged+r.lost() > 0 || r.Ladder().FetchedLast != parcel.SetOf(258, 259, 260, 261, 262, 263) {
				t.Error("events were lost, or the wrong boards are fetched last")
			}
			if load := r.Loads()[0]; !slices.Contains(r.FetchedLast(), "readout-260") || !slices.Equal(load.Nodes, r.FetchedLast()) || load.Load < 1 {
				t.Errorf("it names %v, and the scarcest resource is %+v", r.FetchedLast(), load)
			}
			r.ports[slowMachine].speed = 1.6
			if r.run(react); r.measure(s).early > 0 {
				t.Error("the readout is still fetched last after its recovery")
			}
		})
	}
}

func TestASecondSlowReadoutIsFetchedLastToo(t *testing.T) {
	forSeeds(t, "some seconds after the first", portBound, func(t *testing.T, r *rig) {
		r.ports[slowMachine].speed, r.spillCost = 0.5, 0
		r.run(4 * s)
		r.ports[7].speed = 0.5
		if r.run(6 * s); r.dropped+r.lost() > 0 || len(r.FetchedLast()) != 12 {
			t.Errorf("%v are fetched last", r.FetchedLast())
		}
	})
}

func TestANewDispatcherGoesOnFetchingASlowReadoutLast(t *testing.T) {
	forSeeds(t, "at a third of its need", portBound, func(t *testing.T, r *rig) {
		r.ports[slowMachine].speed, r.spillCost = 0.33, 0
		r.run(react)
		r.replaceDispatcher()
		if after := r.measure(react); r.dropped+r.lost() > 0 || after.worst > s {
			t.Errorf("an event waited %v", after.worst)
		}
	})
}

func TestPrescalesFollowInTimeIfFetchingLastDoesNotHelp(t *testing.T) {
	forSeeds(t, "most events ask for its boards", func(sh *shape) { portBound(sh); sh.asksForABoard = 0.3 }, func(t *testing.T, r *rig) {
		r.ports[slowMachine].speed, r.spillCost = 0.33, 0
		if r.run(8 * s); r.lost() > 0 || r.dropped == 0 {
			t.Error("events were lost, or no prescale was needed")
		}
	})
	forSeeds(t, "every event needs its boards", portBound, func(t *testing.T, r *rig) {
		r.ports[startMachine].speed, r.spillCost = 0.8, 0
		if r.run(react); r.fetchedLast > 0 {
			t.Error("it was fetched last")
		}
	})
}

// replaceDispatcher stops the site for as long as a takeover lasts.
func (r *rig) replaceDispatcher() {
	farm := r.farm
	r.farm = 0
	r.run(300 * ms)
	r.farm = farm
	r.takeOver()
}

func TestFetchingLastOutlastsPausesAndBursts(t *testing.T) {
	for name, upset := range map[string]func(*rig){
		"the slow readout pauses": func(r *rig) { r.ports[slowMachine].freeAt = max(r.ports[slowMachine].freeAt, r.now) + 450*ms },
		"another readout pauses":  func(r *rig) { r.ports[7].freeAt = r.now + 450*ms },
		"the dispatcher changes":  (*rig).replaceDispatcher,
		"the beam has a burst": func(r *rig) {
			r.load = 1.5
			r.run(300 * ms)
			r.load = 1
		},
	} {
		forSeeds(t, name, portBound, func(t *testing.T, r *rig) {
			r.ports[slowMachine].speed, r.spillCost = 0.33, 0
			for range 3 {
				r.run(1700 * ms)
				upset(r)
			}
			if r.run(2 * s); r.dropped+r.unjudged+r.lost() > 0 {
				t.Error("events were lost or left unexamined")
			}
		})
	}
}

func TestANewDispatcherMeasuresASlowReadoutBeforeAnySliceHasEnded(t *testing.T) {
	for _, readouts := range []int{3, 48} {
		b := newBench(0)
		b.Dispatcher = New(Config{Timing: b.timing, Readouts: readouts, EventBytes: 1000})
		builder := b.Join("farm-0", 1<<20)
		for b.now = 0; b.now < s; b.now += TickEvery {
			b.Mark(b.now, uint64(b.now/ms), []uint64{0}[b.Blocks():], false)
			b.Report(b.now, builder, wire.Report{Credit: 3, Laggards: []wire.Laggard{{Readout: 1, Waited: s, Records: 2.5}}})
			b.Tick(b.now, nil)
		}
		if load := b.Loads()[0]; !slices.Equal(load.Nodes, []string{"readout-1"}) || math.Abs(load.Need()-4) > 0.4 {
			t.Errorf("readout-1 of %d sends a quarter of the beam, and the scarcest resource is %+v", readouts, load)
		}
	}
}

func TestASlowReadoutStaysFetchedLastThroughALullInTheBeam(t *testing.T) {
	forSeeds(t, "of four seconds", portBound, func(t *testing.T, r *rig) {
		r.ports[slowMachine].speed, r.spillCost = 0.33, 0
		r.run(3 * s)
		r.load = 0.01
		if r.run(4 * s); r.Ladder().FetchedLast.Empty() {
			t.Error("a beam that any port could carry was taken to prove its recovery")
		}
		if r.run(longestLull + react); !r.Ladder().FetchedLast.Empty() {
			t.Error("it is still fetched last, although the beam has long been light")
		}
	})
}

func TestAReadoutThatPausedOnceIsStillFetchedLast(t *testing.T) {
	forSeeds(t, "when it slows half a second later", portBound, func(t *testing.T, r *rig) {
		r.setPorts(100)
		r.ports[slowMachine].freeAt, r.farm, r.spillCost = r.now+400*ms, 6, 0
		r.run(900 * ms)
		r.ports[slowMachine].speed = 0.33
		if r.run(4 * s); r.dropped+r.lost() > 0 {
			t.Error("events were lost or left unexamined")
		}
	})
}
