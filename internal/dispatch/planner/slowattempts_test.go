package planner

// These tests use figures from a site of 140 builders on a slow network, where each attempt takes about 0.4 s.

import (
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/timing"
	"valmont.example/kestrel/internal/proto/wire"
)

func busyLargeSite() *Planner {
	pl := forReadouts(480)
	pl.rate, pl.flying, pl.capacity.builders, pl.capacity.measured = 280_000, 130, 140, true
	return pl
}

func TestShortLagsOnALargeFarmDoNotGiveAReadoutsSpeed(t *testing.T) {
	for waited, measured := range map[time.Duration]bool{220 * ms: false, 700 * ms: true} {
		pl := busyLargeSite()
		pl.flow = flow{typical: 330 * ms, waited: 90 * ms}
		for now := time.Duration(0); now < s; now += pl.timing.NoteEvery() / 4 {
			pl.noteLaggards(s+now, []wire.Laggard{{Readout: 7, Waited: waited, Records: 100}})
		}
		if pl.surveyLaggards(2 * s); (pl.capacity.machines.all[7].sending > 0) != measured {
			t.Errorf("after waits of %v, the readout is said to send %.0f events a second", waited, pl.capacity.machines.all[7].sending)
		}
	}
}

func TestASliceInTwoStepsHasAtMostAFewTimesTheEventsOfAWholeOne(t *testing.T) {
	pl, b := busyLargeSite(), timing.BuilderSliceBytes(2)
	pl.flow.pace, pl.capacity.prices.fetchShare = 250_000, 0.95
	whole, twoSteps := pl.sliceEvents(b, wholeEvent), pl.sliceEvents(b, step{early: true}.work([]wire.LevelCost{{Examined: 0.12, Fetched: 0.12}}))
	if twoSteps <= whole || twoSteps > 3*whole {
		t.Errorf("a whole slice has %d events, and one in two steps %d", whole, twoSteps)
	}
}

func TestAReadoutsLimitAllowsAsMuchInFlightAsItTakesToMeetIt(t *testing.T) {
	for waited, room := range map[time.Duration]bool{30 * ms: true, 150 * ms: false} {
		pl := busyLargeSite()
		pl.flow = flow{typical: 450 * ms, waited: waited, writing: 150 * ms}
		pl.capacity.limits = []limit{{resource: resource{model.ReadoutResource, 7}, perS: 200_000}}
		pl.inFlight, pl.ladder.overloaded = wholeEvent.times(200_000*pl.flow.typical.Seconds()), true
		if pl.HasRoom(0, false) != room {
			t.Errorf("with waits of %v for the readout, there is room in flight: %v", waited, !room)
		}
	}
}

func TestASuccessorDoesNotMeasureTheSiteByItsFirstCancelledCopies(t *testing.T) {
	pl := forReadouts(480)
	pl.Inherit(s, wire.Kept{Assign: wire.Assign{Range: ids.Range{End: 700}}, Took: 330 * ms}, true)
	slice := Kept(700)
	pl.Give(s, &slice, false)
	for now := s + 20*ms; now < s+320*ms; now += tickEvery {
		pl.Measure(now, &Attempt{Slice: slice, Given: s}, wire.Result{Ending: wire.Dropped, Bytes: 1 << 20})
		pl.capacity.tick(tickEvery, 0, 140, true, true, false)
	}
	if pl.capacity.measured {
		t.Errorf("before any of its slices could end, it believes the limits %+v", pl.capacity.limits)
	}
}

func TestAProbePassesThoughAHealthyWaitIsLong(t *testing.T) {
	for waited, recovered := range map[time.Duration]bool{140 * ms: true, 300 * ms: false} {
		pl := busyLargeSite()
		pl.flow.calm, pl.ladder.declared.Start = 300*ms, parcel.SetBelow(1)
		pl.capacity.machines.all[7].boards = parcel.SetOf(7)
		pl.setLast(parcel.SetOf(7))
		pl.ladder.probes[0] = probe{machine: 7, ends: s, stretch: pl.timing.Park, wholeWaits: waitSum{100 * waited, 100}}
		if pl.judgeProbe(s); pl.ladder.last.Empty() != recovered {
			t.Errorf("after a whole round with waits of %v, it has recovered: %v", waited, !recovered)
		}
	}
}

func TestASlowPortOnACrowdedMachineIsNotLaidOnTheFarm(t *testing.T) {
	pl := forReadouts(48)
	c, slow := &pl.capacity, &pl.capacity.machines.all[5]
	c.recent, c.machines.slowest, c.machines.repeats = sums{slices: 6, staffed: 1, busy: 1, building: 1.2, took: 1.2, waited: 1.1}, 5, 1
	slow.processor, slow.waited, slow.standsOut = 0.85, 1.1, true
	if r := c.bottleneck(); r != (resource{model.ReadoutResource, 5}) {
		t.Errorf("the bottleneck is %v", r)
	}
}
