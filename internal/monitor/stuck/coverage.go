package stuck

// This file finds the stretches of beam in which events were built, but no sample of every board has reached control.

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
	// longestBridge is the most beam time without samples for which the samples on either side still vouch. It covers what
	// farm nodes take with them when they die.
	longestBridge = 2 * time.Second
	// leastBlind is the least time at a block's edge that counts as blind. Less than that lies between any two samples.
	leastBlind = 250 * time.Millisecond
)

// blindness is the stretch without samples that reaches to the end of the last block that was read.
type blindness struct {
	from   uint64 // the block in which it began
	lasted time.Duration
}

// blindTimes estimates the beam time of a block's built events that lie before, between and after its samples. It returns one
// entry more than the block has steps in which every board was sampled. Dead time and gaps in the beam are not blind.
func blindTimes(b block, number uint64, events model.BlockEvents, length time.Duration) (times []time.Duration) {
	var steps []int64
	for _, at := range slices.Sorted(maps.Keys(b)) {
		if b[at].unplaced || !b[at].watched.Empty() {
			steps = append(steps, at)
		}
	}
	if len(steps) == 0 {
		if all := events.Range.Len(); !events.Filed && events.Built.Len() <= all {
			length = time.Duration(float64(length) * float64(events.Built.Len()) / float64(max(all, 1)))
		}
		return []time.Duration{length}
	}
	for i := range len(steps) + 1 {
		from, to, between := time.Duration(number)*length, time.Duration(number+1)*length, ids.Range{End: math.MaxUint64}
		if i > 0 {
			from, between.First = time.Duration(steps[i-1]+1)*nodeapi.SampleStep, b[steps[i-1]].watched.End
		}
		if i < len(steps) {
			to, between.End = time.Duration(steps[i])*nodeapi.SampleStep, b[steps[i]].watched.First
		}
		blind, placed, perStep := max(to-from, 0), !events.Filed, uint64(1)
		for _, near := range steps[max(i-2, 0):min(i+2, len(steps))] {
			placed, perStep = placed && !b[near].unplaced, max(perStep, b[near].watched.Len())
		}
		if placed { // the events are taken to have come at the rate of those around them
			missed := float64(events.Built.Within(between).Len())
			blind = time.Duration(min(float64(blind), float64(nodeapi.SampleStep)*missed/float64(perStep)))
		}
		times = append(times, blind)
	}
	return times
}

// noteBlindness adds to Unwatched the blocks of any blind stretch that is too long to be bridged.
func (r *reading) noteBlindness(b block, events model.BlockEvents) {
	times := blindTimes(b, r.Read, events, r.block)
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
		if r.blind.lasted += blind; r.blind.lasted > longestBridge {
			r.Unwatched.Add(ids.Range{First: r.blind.from, End: r.Read + 1})
		}
	}
}
