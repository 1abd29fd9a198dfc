package stuck

// This file finds the stretches of beam in which events were built, but control has too little evidence of some board.

import (
	"maps"
	"math"
	"slices"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
)

const (
	// longestBridge is the most beam time without evidence for which the samples on either side still vouch. It covers what
	// farm nodes take with them when they die.
	longestBridge = 2 * time.Second
	// leastBlind is the least time at a block's edge that counts as blind. Less than that lies between any two samples.
	leastBlind = 250 * time.Millisecond
	// compareEvery is the most beam time for each comparison of a board that shows no change. With fewer, a busy board could stand
	// still for longer than longestBridge and not be missed.
	compareEvery = longestBridge / leastMissed
)

// blindness is the stretch without evidence that reaches to the end of the last block that was read.
type blindness struct {
	from, last uint64 // its first block, and its last that had events
	lasted     time.Duration
}

// watches reports whether a step is evidence of every board, for a part of it that has so many events and lasts so long. Each
// board must have changed, or have been compared often enough for the rule to judge it. One that is masked or absent spoils the
// block by itself.
func (s *step) watches(boards int, events uint64, lasts time.Duration) bool {
	enough := max(min(int64(events+1)/2, int64(lasts/compareEvery)), 1)
	for board := range boards {
		if s.masked.Has(board) || s.absent.Has(board) {
			continue
		}
		compared, changes, _ := s.of(board, math.MinInt64)
		for i := 0; i < len(s.digests) && changes == 0 && compared < enough; i++ {
			if sumIn(s.digests[i], board) != 0 {
				compared++
			}
		}
		if changes == 0 && compared < enough {
			return false
		}
	}
	return true
}

// blindTimes estimates the beam time of a block's built events that lie before, between and after the steps which watch every
// board. It returns one entry more than the block has such steps. Dead time and gaps in the beam are not blind.
func blindTimes(b block, number uint64, events model.BlockEvents, length time.Duration, boards int) []time.Duration {
	steps := slices.Sorted(maps.Keys(b))
	if len(steps) == 0 {
		if all := events.Range.Len(); !events.Filed && events.Built.Len() <= all {
			length = time.Duration(float64(length) * float64(events.Built.Len()) / float64(max(all, 1)))
		}
		return []time.Duration{length}
	}
	// timeOf takes some events, beside the step at i, to have come at the rate of those around them.
	timeOf := func(some ids.Range, i int, most time.Duration) time.Duration {
		placed, perStep := !events.Filed, uint64(1)
		for _, near := range steps[max(i-2, 0):min(i+2, len(steps))] {
			placed, perStep = placed && !b[near].unplaced, max(perStep, b[near].events.Len())
		}
		if !placed {
			return max(most, 0)
		}
		return time.Duration(min(float64(max(most, 0)), float64(nodeapi.SampleStep)*float64(events.Built.Within(some).Len())/float64(perStep)))
	}
	times, from, end, next := []time.Duration{0}, time.Duration(number)*length, time.Duration(number+1)*length, uint64(0)
	for i, at := range steps {
		s, begins, ends := b[at], max(from, time.Duration(at)*nodeapi.SampleStep), min(end, time.Duration(at+1)*nodeapi.SampleStep)
		times[len(times)-1] += timeOf(ids.Range{First: next, End: s.events.First}, i, begins-from)
		count := s.events.Len()
		if s.unplaced {
			count = math.MaxUint32
		}
		if s.watches(boards, count, ends-begins) {
			times = append(times, 0)
		} else {
			times[len(times)-1] += timeOf(s.events, i, ends-begins)
		}
		from, next = ends, s.events.End
	}
	times[len(times)-1] += timeOf(ids.Range{First: next, End: math.MaxUint64}, len(steps), end-from)
	return times
}

// noteBlindness adds to Unwatched the blocks of any blind stretch that cannot be bridged. A gap in the beam does not end such a
// stretch, unless it outlasts the horizon.
func (r *reading) noteBlindness(b block, events model.BlockEvents) {
	times := blindTimes(b, r.Read, events, r.block, len(r.boards))
	if len(times) == 1 && times[0] == 0 && r.blind.lasted > 0 && time.Duration(r.Read-r.blind.last)*r.block < horizon {
		r.Blind++
		return
	}
	if len(times) == 1 && times[0] > 0 {
		r.Blind++
	} else {
		r.Blind = 0
	}
	for i, blind := range times {
		if i > 0 || r.Blind == 0 && blind < leastBlind {
			r.blind = blindness{}
		}
		if r.Blind == 0 && blind < leastBlind {
			continue
		}
		if r.blind.lasted == 0 {
			r.blind.from = r.Read
		}
		if r.blind.last, r.blind.lasted = r.Read, r.blind.lasted+blind; r.blind.lasted > longestBridge || r.Blind > 0 && r.doubted(b) {
			r.Unwatched.Add(ids.Range{First: r.blind.from, End: r.Read + 1})
		}
	}
}

// doubted reports whether the few samples of a blind block speak against a busy board, so that those around it cannot vouch for it.
func (r *reading) doubted(b block) bool {
	for board, state := range r.boards {
		var samples, changes int64
		for _, s := range b {
			more, moreChanges, _ := s.of(board, math.MinInt64)
			samples, changes = samples+more, changes+moreChanges
		}
		if changes == 0 && state.doubtful(float64(samples)) {
			return true
		}
	}
	return false
}
