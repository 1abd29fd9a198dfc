package dispatch

import "testing"

// needsBusyParked is a site whose protected lines need 0.66 of a farm, and 0.53 without the busy events.
func needsBusyParked(spill, fill float64) *rig {
	r := newRig(small(1, len(charmPrescales), 2, spill).with(func(sh *shape) { sh.judging, sh.protected, sh.fillIn = 0.9, 0.72, 0.01 }))
	r.fill = fill
	r.run(3 * s)
	return r
}

func TestParkingEverythingLeavesTheBuffersRoomToTheBusyEvents(t *testing.T) {
	for _, spill := range []float64{0, 0.3, 1} {
		r := needsBusyParked(spill, 0.55)
		r.farm, r.fillOut = 0.54, 0.003
		if r.run(40 * s); r.lost() > 0 || r.peakFill > heldFill {
			t.Errorf("with a spill of %v s: %v", spill, r)
		}
	}
}

func TestAShortFarmLeavesStageTwoTimeBeforeTheBufferIsTooFullToPark(t *testing.T) {
	r := needsBusyParked(0, 0.55)
	for r.farm = 0.6; r.now < 200*s; r.run(TickEvery) {
		if r.fillOut = 0; r.waiting() < 0.05 { // stage two has the processor only while no beam waits for it
			r.fillOut = 0.02
		}
	}
	if r.lost() > 0 || r.peakFill > lastParkBelow {
		t.Error(r)
	}
}
