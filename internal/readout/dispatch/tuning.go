package dispatch

import (
	"cmp"
	"time"

	"valmont.example/kestrel/internal/proto/wire"
)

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

// TimingFor gives the timing for so many readouts, whose memory lasts for buffer.
// A slice costs a message to and from each readout, so with more of them
// slices are rarer and slower.
func TimingFor(readouts int, buffer time.Duration) Timing {
	n := time.Duration(readouts)
	return Timing{
		Buffer:   buffer,
		Gather:   min(10*time.Millisecond+n*200*time.Microsecond, buffer/16),
		Patience: 140*time.Millisecond + n*300*time.Microsecond,
		Park:     buffer / 4,
		Live:     buffer * 55 / 100,
	}
}

// NoteEvery is how often a builder with work speaks, even with nothing to say.
func (t Timing) NoteEvery() time.Duration { return t.Patience * 2 / 5 }

const (
	// messageBytes is what one readout should send for a slice, to make the cost of a message small.
	// It is up to fewMessageBytes where readouts are so few that the slice stays within fewSliceBytes.
	messageBytes, fewMessageBytes, fewSliceBytes = 512 << 10, 3 << 20, 40 << 20
	// leastSliceBytes keeps the cost of the slice itself small.
	leastSliceBytes = 16 << 20
	// judgingTarget is how long stage one should take for a slice.
	judgingTarget = 100 * time.Millisecond
	// splitBytes is the size from which a retry is quicker in two halves.
	splitBytes = 8 << 20
)

// SliceBytes is the size of a full slice, for a builder that can take it.
func SliceBytes(readouts int) int {
	return max(readouts*messageBytes, min(readouts*fewMessageBytes, fewSliceBytes), leastSliceBytes)
}

// BuilderSliceBytes is the largest slice for a builder with so many workers: what
// up to four cores build in about a tenth of a second.
func BuilderSliceBytes(workers int) int { return min(workers, 4) * 28 << 20 }

// SliceEvents is the size of a full slice of up to sliceBytes, for events that
// each take stage one so long on the builder as a whole.
func SliceEvents(sliceBytes int, eventBytes, eventJudgingNs float64) uint64 {
	bySize := float64(sliceBytes) / max(eventBytes, 1)
	byCost := float64(judgingTarget) / max(eventJudgingNs, 1)
	return uint64(max(1, min(bySize, byCost, wire.MaxSliceEvents)))
}

// SealAfter is how long a builder's segment stays open. It grows with the farm,
// so that the ledger gets at most about 120 segments a second.
func SealAfter(builders int) time.Duration {
	return max(time.Second, time.Duration(builders)*time.Second/120)
}

// sizer learns what events weigh and cost, and sizes slices by it.
type sizer struct {
	sliceBytes int
	eventBytes float64
	// eventJudgingNs is for whole events, and for those with early prescales.
	eventJudgingNs [2]float64
	// What those stages take for a slice of whole events.
	fetching, judging time.Duration
}

// smooth moves an average a sixteenth of the way to a sample.
func smooth[T float64 | time.Duration](average, sample T) T { return average + (sample-average)/16 }

func (s *sizer) learn(a *attempt, r wire.Result) {
	events := float64(a.slice.Len())
	switch bytes, judgingNs := float64(r.Bytes)/events, float64(r.Judging)/events; {
	case r.Ending == wire.TooLarge:
		s.eventBytes = max(s.eventBytes, 2*bytes)
	case r.Ending != wire.Durable:
	case a.early:
		s.eventJudgingNs[1] = smooth(cmp.Or(s.eventJudgingNs[1], s.eventJudgingNs[0]), judgingNs)
	case r.Unjudged > 0: // stage one would have taken longer
		s.eventBytes, s.eventJudgingNs[0] = smooth(s.eventBytes, bytes), smooth(s.eventJudgingNs[0], max(s.eventJudgingNs[0], judgingNs))
	default:
		s.eventBytes, s.eventJudgingNs[0] = smooth(s.eventBytes, bytes), smooth(s.eventJudgingNs[0], judgingNs)
		s.fetching, s.judging = smooth(s.fetching, r.Fetching), smooth(s.judging, r.Judging)
	}
}

// events is the size of a full slice for a builder that takes up to builderBytes. One that is built in
// two steps brings a small part of its bytes, so it is bounded only by the builder's room for all of them.
// Its builder is never idle, so its time in stage one is shared among Depth slices.
func (s *sizer) events(builderBytes int, early bool) uint64 {
	if early {
		return SliceEvents(builderBytes*7/4, s.eventBytes, cmp.Or(s.eventJudgingNs[1], s.eventJudgingNs[0])/Depth)
	}
	return SliceEvents(min(s.sliceBytes, builderBytes), s.eventBytes, s.eventJudgingNs[0])
}
