package host

import (
	"slices"
	"testing"
	"time"

	"valmont.example/kestrel/internal/proto/wire"
)

func TestAReadoutThatAnswersNoCallIsSkippedOnlyIfBuildersWaitForItInVain(t *testing.T) {
	const silent, other = 4, 5
	// The beam has ten events for each of the builder's reports.
	for name, c := range map[string]struct {
		laggards []wire.Laggard
		skipped  []int
	}{
		"it sends a third of the beam":      {laggards: []wire.Laggard{{Readout: silent, Waited: time.Second, Records: 3.3}}},
		"builders wait for another readout": {laggards: []wire.Laggard{{Readout: other, Waited: time.Second, Records: 3.3}}},
		"builders wait for their stores":    {},
		"it sends nothing":                  {laggards: []wire.Laggard{{Readout: silent, Waited: time.Second}}, skipped: []int{silent}},
		"it sends a hundredth of the beam":  {laggards: []wire.Laggard{{Readout: silent, Waited: time.Second, Records: 0.1}}, skipped: []int{silent}},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 6)
			r.startRun()
			r.run(time.Second)
			r.part(silent, 0, 1, 2, 3, other)
			r.builder.held, r.builder.laggards = true, c.laggards
			r.machines[1].spillFill = spillPressed
			r.run(1700 * ms)
			if h := r.machines[r.builder.at].Health(r.now); !h.Dispatching || !slices.Equal(h.Skipped, c.skipped) {
				t.Errorf("the dispatcher says %+v, and should skip %v", h, c.skipped)
			}
		})
	}
}

func TestAReadoutWhoseMarksAreLateIsNotSkippedWhileItSends(t *testing.T) {
	const starved = 4
	r := newRig(t, 6)
	r.startRun()
	r.run(time.Second)
	r.machines[starved].stalled, r.machines[1].spillFill = true, spillPressed
	r.builder.held, r.builder.laggards = true, []wire.Laggard{{Readout: starved, Waited: time.Second, Records: 1}}
	skipped := func() []int { return r.machines[r.builder.at].Health(r.now).Skipped }
	if r.run(1700 * ms); len(skipped()) > 0 {
		t.Error("it is skipped, although it sends a tenth of the beam")
	}
	r.builder.laggards[0].Records = 0
	if r.run(time.Second); !slices.Equal(skipped(), []int{starved}) {
		t.Errorf("a second after it has stopped sending, %v are skipped", skipped())
	}
}

func TestAReadoutThatSendsInBurstsIsNotSkippedBetweenThem(t *testing.T) {
	const starved = 4
	r := newRig(t, 6)
	r.startRun()
	r.run(time.Second)
	r.machines[starved].stalled, r.machines[1].spillFill = true, spillPressed
	r.builder.held, r.builder.laggards = true, []wire.Laggard{{Readout: starved, Waited: time.Second}}
	for range 6 {
		r.builder.laggards[0].Records = 5
		r.run(100 * ms)
		r.builder.laggards[0].Records = 0
		r.run(600 * ms)
	}
	if skipped := r.machines[r.builder.at].Health(r.now).Skipped; len(skipped) > 0 {
		t.Errorf("%v is skipped, although it sends a fourteenth of the beam", skipped)
	}
}
