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
