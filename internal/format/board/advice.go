package board

import "time"

// Advice is what a welcome's JSON says of the site, beside the run's own settings. A feeder need not heed it.
type Advice struct {
	// MarkEvery asks for a mark at each multiple of this time from a block's start. It is 0 if the readout does not say.
	MarkEvery time.Duration `json:"mark_every_ns,omitempty"`
	// BeamTime is the fill's beam time as the welcome was made, by clocks that no step has moved. It is 0 if the readout does not say.
	BeamTime time.Duration `json:"beam_time_ns,omitempty"`
}

// NextMarkNs returns the first beam time after beamNs that is a block's start, or a multiple of every from that start.
func NextMarkNs(beamNs int64, every, block time.Duration) int64 {
	return min(LastMarkNs(beamNs, every, block)+int64(every), (beamNs/int64(block)+1)*int64(block))
}

// LastMarkNs returns the last such time that is not after beamNs.
func LastMarkNs(beamNs int64, every, block time.Duration) int64 {
	return beamNs - beamNs%int64(block)%int64(every)
}
