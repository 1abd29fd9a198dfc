// Package timing holds the times and sizes on which the dispatcher and the builders must agree.
package timing

import "time"

// Depth is how many slices a builder builds and judges at once. Those that only
// wait for their stores come on top.
const Depth = 3

// Timing is the clock settings that dispatcher and builders share. They follow
// from the site, and change where and when events are judged, never how.
type Timing struct {
	// Buffer is how long a readout's memory lasts.
	Buffer time.Duration
	// Gather is how long the first event of a slice may wait for more.
	Gather time.Duration
	// Patience is how long a builder with work may be silent, or a slice stand still.
	Patience time.Duration
	// Park is the age at which what stage one has not reached is parked unjudged.
	Park time.Duration
	// Live is the age past which fragments have been spilled, so that there is no more hurry.
	Live time.Duration
}

// For returns the timing for a number of readouts whose memory lasts for buffer. A slice costs a message to and from
// each readout, so with more readouts slices are rarer and slower.
func For(readouts int, buffer time.Duration) Timing {
	n := time.Duration(readouts)
	return Timing{
		Buffer:   buffer,
		Gather:   min(10*time.Millisecond+n*200*time.Microsecond, buffer/16),
		Patience: 140*time.Millisecond + n*300*time.Microsecond,
		Park:     buffer / 4,
		Live:     SpillAge(buffer),
	}
}

// SpillAge is the age at which a readout whose memory lasts for buffer moves events to its disk.
// It lies above the half that a healthy run may use, and leaves the rest for the write.
func SpillAge(buffer time.Duration) time.Duration { return buffer * 55 / 100 }

// SlowWrite is how long a builder's write may wait for the stores before the builder stops taking slices.
func (t Timing) SlowWrite() time.Duration { return 2 * t.Patience }

// NoteEvery is how often a builder with work speaks, even with nothing to say.
func (t Timing) NoteEvery() time.Duration { return t.Patience * 2 / 5 }

const (
	// messageBytes is what one readout should send for a slice, so that the fixed cost of a message is small beside it.
	// With few readouts it rises to fewMessageBytes, as long as the slice stays within fewSliceBytes.
	messageBytes, fewMessageBytes, fewSliceBytes = 512 << 10, 3 << 20, 40 << 20
	// leastSliceBytes keeps the cost of the slice itself small.
	leastSliceBytes = 16 << 20
)

// SliceBytes is the size of a full slice, for a builder that can take it.
func SliceBytes(readouts int) int {
	return max(readouts*messageBytes, min(readouts*fewMessageBytes, fewSliceBytes), leastSliceBytes)
}

// BuilderSliceBytes is the largest slice for a builder with the given number of workers. It is what up to four cores
// build in about a tenth of a second.
func BuilderSliceBytes(workers int) int { return min(workers, 4) * 28 << 20 }

// SealAfter is how long a builder's segment stays open. It grows with the farm,
// so that the ledger gets at most about 120 segments a second.
func SealAfter(builders int) time.Duration {
	return max(time.Second, time.Duration(builders)*time.Second/120)
}
