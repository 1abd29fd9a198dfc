package tally

import (
	"valmont.example/kestrel/internal/format/conditions"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/util/telemetry"
)

// SpotCheck counts stage one's outcome for a sampled event that was parked unjudged. Its passes count as late ones.
func SpotCheck(metrics *telemetry.Set, setting parcel.Setting, outcome parcel.Outcome) {
	events, passes := map[int]int64{model.StageOneSpotChecked: 1}, map[int]int64{}
	if addAll(passes, outcome.Passed, 1); setting.Early {
		events[model.StageOneLateEarly] = 1
	}
	// The passes go first, so that no report has the event without them.
	metrics.AddTally(telemetry.Labelled(model.TallyLate, conditions.Base(setting.Menu)), passes)
	metrics.AddTally(telemetry.Labelled(model.TallyEvents, conditions.Base(setting.Menu)), events)
}
