package host

import (
	"testing"
	"time"

	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/wire"
)

// The beam has 100 events a second. One readout has answered at 2 s that it has the mask, and the other never has.
func TestAReadoutThatHasForgottenAMaskDoesNotPostponeIt(t *testing.T) {
	for readout, want := range []uint64{210, 500} {
		start := time.Unix(1e9, 0)
		fill := &tracker{readouts: make([]follower, 2), stamps: newStamps()}
		fill.start, fill.vote.NextID = start, 500
		fill.ordered = &model.OpenFill{Schedule: model.Schedule{Masks: []model.MaskChange{{FromID: 150}}}}
		fill.stamps.marks = pastMarks{{int64(time.Second), 100}, {int64(5 * time.Second), 500}}
		fill.noteKnownMasks(start.Add(2*time.Second), &fill.readouts[0])
		fill.noteKnownMasks(start.Add(5*time.Second), &fill.readouts[0])

		fill.readouts[readout].missed = []wire.Missed{{Change: 1, Until: 500}}
		fill.inherit(start.Add(5 * time.Second))
		if got := fill.stamps.missedMasks[1].notBefore(); got != want {
			t.Errorf("readout %d has postponed the mask to ID %d, and not to %d", readout, got, want)
		}
	}
}
