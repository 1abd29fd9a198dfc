package model

import "reflect"

// AbridgeRuns leaves out of each run what it repeats of the one before. A detector's description can be a hundred times
// as long as the rest of a run's, and seldom changes.
func AbridgeRuns(runs []RunInfo) {
	for i := len(runs) - 1; i > 0; i-- {
		if r, before := &runs[i], &runs[i-1]; r.Scenario == before.Scenario && reflect.DeepEqual(r.Detector, before.Detector) {
			r.Detector, r.Scenario, r.AsBefore = Detector{}, "", true
		}
	}
}

// CompleteRuns undoes AbridgeRuns. Runs with equal detectors then share one description, which must not be changed.
func CompleteRuns(runs []RunInfo) {
	for i := 1; i < len(runs); i++ {
		if r, before := &runs[i], &runs[i-1]; r.AsBefore {
			r.Detector, r.Scenario, r.AsBefore = before.Detector, before.Scenario, false
		}
	}
}
