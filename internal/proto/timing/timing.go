// Package timing holds the times and sizes on which the dispatcher and the builders must agree.
package timing

import (
	"time"
)

// Depth is how many slices a builder builds and judges at once. Those that only
// wait for their stores come on top.
const Depth = 3

// PulseEvery is how often a builder with work tells of its progress, so that a hang shows within a few times that.
const PulseEvery = 40 * time.Millisecond

// LagAfter is how long a grant may go unanswered before its builder tells the dispatcher that the readout lags.
const LagAfter = 40 * time.Millisecond

// CloggedAfter is how long a link must have kept a builder waiting before its unneeded answers are worth a new link.
const CloggedAfter = 3 * LagAfter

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

// SliceTime is how long a builder may take for a slice that is more than modest. A builder can fail at the end of that
// time, be waited for, and have the slice built again, and its events still stay within half of the readouts' memory.
func (t Timing) SliceTime() time.Duration { return t.Park / 3 }

// KeptFor is how long a builder goes on with an attempt that no dispatcher knows of. A successor comes within that time.
func (t Timing) KeptFor() time.Duration { return t.Buffer / 2 }

// NoteEvery is how often a builder with work reports in full, even with no result.
func (t Timing) NoteEvery() time.Duration { return t.Patience * 2 / 5 }

const (
	// MessageBytes is what one readout should send for a slice, so that the fixed cost of a message is small beside it.
	MessageBytes = 512 << 10
	// ModestSliceBytes is a slice that any builder can be expected to build in good time.
	ModestSliceBytes = 40 << 20
	// With few readouts, each sends up to fewMessageBytes, as long as the slice stays modest.
	fewMessageBytes = 3 << 20
	// leastSliceBytes keeps the cost of the slice itself small.
	leastSliceBytes = 16 << 20
)

// SliceBytes is the size of a full slice, for a builder that has the memory and the time for it.
func SliceBytes(readouts int) int {
	return max(readouts*MessageBytes, min(readouts*fewMessageBytes, ModestSliceBytes), leastSliceBytes)
}

// BuilderSliceBytes is the largest slice that a builder with the given number of workers has memory for. A builder
// holds four slices, so this costs it about half a gigabyte for each of its first two workers.
func BuilderSliceBytes(workers int) int { return min(workers, 2) * 120 << 20 }

// PingAfter is how long a builder hears nothing from its dispatcher before it asks for a sign of life. It grows with the
// farm, so that an idle farm sends the dispatcher fewer than 2,000 pings a second.
func PingAfter(builders int) time.Duration {
	return min(max(250*time.Millisecond, time.Duration(builders)*600*time.Microsecond), 1500*time.Millisecond)
}

// SealAfter is how long a builder's segment stays open. It grows with the farm,
// so that the ledger gets at most about 120 segments a second.
func SealAfter(builders int) time.Duration {
	return max(time.Second, time.Duration(builders)*time.Second/120)
}
