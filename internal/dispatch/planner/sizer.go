package planner

import (
	"cmp"
	"time"

	"valmont.example/kestrel/internal/proto/wire"
)

const (
	// judgingTarget is how long stage one should take for a slice.
	judgingTarget = 100 * time.Millisecond
	// A slice in two steps has more events, up to mostEnlarged times, so that it brings fetchedTarget of a whole slice's bytes.
	fetchedTarget, mostEnlarged = 0.6, 3.5
	// leastFetchShare is the least part of a builder's time that fetching is taken to cost, unless it is seen to take less with its waits.
	leastFetchShare = 0.05
	// A sliver has under one part in sliverParts of the recent slices' events.
	sliverParts = 4
	// splitBytes is the size from which a retry is quicker in two halves.
	splitBytes = 8 << 20
)

// SliceEvents is the size of a full slice of up to sliceBytes, for events that
// each take stage one so long on the builder as a whole.
func SliceEvents(sliceBytes int, eventBytes, eventJudgingNs float64) uint64 {
	bySize := float64(sliceBytes) / max(eventBytes, 1)
	byCost := float64(judgingTarget) / max(eventJudgingNs, 1)
	return uint64(max(1, min(bySize, byCost, wire.MaxSliceEvents)))
}

// enlarged is how many times as many events a slice has, if it fetches so much of their bytes. Its messages cost the same.
func enlarged(fetched float64) float64 { if X("noenl") { return 1 }; return min(max(fetchedTarget/fetched, 1), mostEnlarged) }

// sizer learns what events weigh and cost, and sizes slices by it.
type sizer struct {
	sliceBytes int
	eventBytes float64
	// eventJudgingNs is the time for which stage one keeps a builder busy with one event, with no prescale.
	eventJudgingNs float64
	judged         weights
	// What those stages take for a slice of whole events, and the part of fetching that is a wait for one readout.
	fetching, judging, waiting time.Duration
	// For a whole event, fetching takes a builder at most mostFetchingNs, and stage one at least leastJudgingNs. Every step shows these.
	mostFetchingNs, leastJudgingNs float64
}

// smooth moves an average a sixteenth of the way to a sample.
func smooth[T float64 | time.Duration](average, sample T) T { return average + (sample-average)/16 }

// weights is the mean size of the recent slices that an average for each event was taken from.
type weights float64

// smooth moves such an average towards total/size. A sliver counts for less than other slices, because its fixed cost makes
// its events seem slow. Slices that were cut for that reason would seem slower still.
func (w *weights) smooth(average, total, size float64) float64 {
	*w = weights(smooth(cmp.Or(float64(*w), size), size))
	return average + (total/size-average)/16*min(sliverParts*size/float64(*w), 1)
}

// learn takes a result, and the work that it did. judged is its cost in stage one, in events with no prescale.
func (s *sizer) learn(a *Attempt, r wire.Result, done work, judged float64) {
	bytes := float64(r.Bytes) / float64(a.Events)
	if r.Ending == wire.TooLarge {
		s.eventBytes = max(s.eventBytes, 2*bytes)
	}
	if r.Ending != wire.Durable {
		return
	}
	if busy := ratio(float64(r.Busy)*float64(r.Judging), float64(r.Fetching+r.Judging)); judged >= 1 {
		s.eventJudgingNs = s.judged.smooth(cmp.Or(s.eventJudgingNs, busy/judged), busy, judged)
	}
	if !a.Silenced {
		sample := ratio(float64(min(r.Fetching, r.Busy)), done.fetching(0))
		s.mostFetchingNs = smooth(cmp.Or(s.mostFetchingNs, sample), sample)
	}
	if !a.Silenced && done.judged > done.unjudged {
		sample := ratio(float64(max(r.Busy-r.Fetching, 0)), judged)
		s.leastJudgingNs = smooth(cmp.Or(s.leastJudgingNs, sample), sample)
	}
	if a.step.rounds() == 1 {
		s.eventBytes = smooth(s.eventBytes, bytes)
	}
	if a.step.rounds() == 1 && r.Unjudged == 0 {
		s.fetching, s.judging, s.waiting = smooth(s.fetching, r.Fetching), smooth(s.judging, r.Judging), smooth(s.waiting, r.Waited)
	}
}

// fetchShare is the part of a builder's own time for a whole slice that goes to fetching it.
// Receiving goes on during a wait for a readout, so it is never taken to be free.
//
// Only slices that are built whole and judged show it, and a short farm may build none. So it is also held to the most
// that fetching can cost at the present step. It sets the price of parking, and a farm would never park if that stayed too high.
func (s *sizer) fetchShare() float64 {
	share := 0.5
	if own := s.fetching - s.waiting; own+s.judging > 0 {
		share = max(float64(own)/float64(own+s.judging), leastFetchShare)
	}
	if s.mostFetchingNs > 0 {
		share = min(share, s.mostFetchingNs/(s.mostFetchingNs+s.leastJudgingNs))
	}
	return share
}
