package timing

import "time"

// MarkEvents is the most events that a feeder should leave unmarked, if they come quicker than MarkEvery. Sending that
// many costs a readout far more than the mark does.
const MarkEvents = 16384

// UnsafeTime is the most beam time whose events a feeder may hold only in its own process, and so lose if it crashes.
const UnsafeTime = 4 * time.Millisecond

// MarkEvery is the beam time that readouts ask their feeders to leave between two marks.
//
// Each mark wakes the readout, so marks should be no more frequent than slices. If all feeders mark at the same
// multiples of this time, the wait for a mark takes the place of the wait for a slice to gather, and adds nothing to it.
func MarkEvery(readouts int, buffer time.Duration) time.Duration {
	return max(min(4*time.Millisecond+time.Duration(readouts)*200*time.Microsecond, 100*time.Millisecond, buffer/20), time.Millisecond)
}
