package dispatch

import (
	"testing"

	"valmont.example/kestrel/internal/harness/openbug"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/timing"
)

func TestOpenBugAReadoutsLimitAllowsTooLittleInFlightToMeetIt(t *testing.T) {
	d := busyLargeSite()
	d.flow = flow{typical: 450 * ms, waited: 30 * ms, writing: 150 * ms}
	d.capacity.limits = []limit{{resource: resource{model.ReadoutResource, 7}, perS: 200_000}}
	d.inFlight, d.ladder.overloaded = wholeEvent.times(200_000*d.flow.typical.Seconds()), true
	openbug.Expect(t, !d.roomInFlight(&Builder{credit: timing.Depth}), "T9: work is held back although the readout has no queue")
}

// The readouts' memory could hold what this shortage leaves waiting. Its first half second is that of a lasting one.
func TestOpenBugAShortageOfASecondShedsEvents(t *testing.T) {
	r := newRig(large(1).with(noSpill))
	r.setPorts(1.6)
	r.run(2 * s)
	r.farm = 0.5
	r.run(s)
	r.farm = large(0).farm
	r.run(2 * s)
	openbug.Expect(t, r.early > 0, "T9: a shortage of a second drops low-priority events that could have waited")
}
