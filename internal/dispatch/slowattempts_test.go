package dispatch

// These tests use figures from a site of 140 builders on a slow network, where each attempt takes about 0.4 s.

import (
	"testing"
	"time"

	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/timing"
	"valmont.example/kestrel/internal/proto/wire"
)

func busyLargeSite() *Dispatcher {
	d := New(Config{Timing: timing.For(480, 2*s), Readouts: 480, EventBytes: 120_000})
	d.rate, d.flying, d.capacity.builders, d.capacity.measured = 280_000, 130, 140, true
	return d
}

func TestShortLagsOnALargeFarmDoNotGiveAReadoutsSpeed(t *testing.T) {
	for waited, measured := range map[time.Duration]bool{220 * ms: false, 700 * ms: true} {
		d := busyLargeSite()
		d.flow = flow{typical: 330 * ms, waited: 90 * ms}
		for now := time.Duration(0); now < s; now += d.timing.NoteEvery() / 4 {
			d.noteLaggards(s+now, []wire.Laggard{{Readout: 7, Waited: waited, Records: 100}})
		}
		if d.surveyLaggards(2 * s); (d.capacity.machines.all[7].sending > 0) != measured {
			t.Errorf("after waits of %v, the readout is said to send %.0f events a second", waited, d.capacity.machines.all[7].sending)
		}
	}
}

func TestASliceInTwoStepsHasAtMostAFewTimesTheEventsOfAWholeOne(t *testing.T) {
	d, b := busyLargeSite(), &Builder{sliceBytes: timing.BuilderSliceBytes(2)}
	d.flow.pace, d.capacity.prices.fetchShare = 250_000, 0.95
	whole, twoSteps := d.sliceEvents(b, wholeEvent), d.sliceEvents(b, step{early: true}.work([]wire.LevelCost{{Examined: 0.12, Fetched: 0.12}}))
	if twoSteps <= whole || twoSteps > 3*whole {
		t.Errorf("a whole slice has %d events, and one in two steps %d", whole, twoSteps)
	}
}

func TestAReadoutsLimitAllowsAsMuchInFlightAsItTakesToMeetIt(t *testing.T) {
	for waited, room := range map[time.Duration]bool{30 * ms: true, 150 * ms: false} {
		d := busyLargeSite()
		d.flow = flow{typical: 450 * ms, waited: waited, writing: 150 * ms}
		d.capacity.limits = []limit{{resource: resource{model.ReadoutResource, 7}, perS: 200_000}}
		d.inFlight, d.ladder.overloaded = wholeEvent.times(200_000*d.flow.typical.Seconds()), true
		if d.roomInFlight(&Builder{credit: timing.Depth}) != room {
			t.Errorf("with waits of %v for the readout, there is room in flight: %v", waited, !room)
		}
	}
}
