package monitor

import "slices"

// inputRate estimates the beam's rate from the rates at which the readouts take events in.
//
// Every sound readout sees every event, but each one's rate is noisy, so the highest of hundreds is always too high.
// The estimate is therefore the median. Readouts that have under a tenth of the highest rate are left out, because their
// boards have stopped and say nothing about the beam.
func inputRate(readoutRates []float64) float64 {
	if len(readoutRates) == 0 {
		return 0
	}
	slices.Sort(readoutRates)
	stopped, _ := slices.BinarySearch(readoutRates, slices.Max(readoutRates)/10)
	sound := readoutRates[stopped:]
	return sound[len(sound)/2]
}
