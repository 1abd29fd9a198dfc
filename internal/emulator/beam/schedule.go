// Package beam stands in for the collider and the boards: it says when each
// collision happens, and what fragments it leaves.
package beam

import (
	"math"
	"math/bits"
	"sort"
	"time"

	"valmont.example/kestrel/internal/site/profile"
)

const (
	// Endless is the Length of a schedule that runs until it is stopped.
	Endless = 4e9 * time.Second
	// maxRate keeps the IDs of an endless schedule inside 63 bits.
	maxRate = 1e9
	// rampSteps is how many stretches of constant rate stand in for a ramp.
	rampSteps = 256
)

// Schedule maps event IDs, from 0, to beam times and back. Both directions are
// integer arithmetic and exact inverses, so readouts on different machines agree
// on every event's time and every block's first ID without talking.
type Schedule struct {
	steps    []step
	length   time.Duration
	beamTime time.Duration
	events   uint64
}

// step is a stretch of time with evenly spaced events, at least one.
type step struct {
	startNs, lengthNs int64
	first, count      uint64
}

// NewSchedule lays out the phases, whose rates are multiples of rate. With no
// phases the rate is constant and the schedule is Endless.
func NewSchedule(rate float64, phases []profile.Phase) Schedule {
	if len(phases) == 0 {
		phases = []profile.Phase{{For: Endless, Rate: 1}}
	}
	var s Schedule
	var owed float64 // events so far, before rounding
	for _, p := range phases {
		from := min(max(rate*p.Rate, 0), maxRate)
		to := from
		if p.To != nil {
			to = min(max(rate**p.To, 0), maxRate)
		}
		if length := min(p.For, Endless-s.length); length > 0 {
			owed = s.addPhase(length, from, to, owed)
		}
	}
	return s
}

// addPhase appends a linear ramp. Each product is converted explicitly, which
// forbids a fused multiply-add and so gives the same counts on every processor.
func (s *Schedule) addPhase(length time.Duration, from, to, owed float64) float64 {
	steps := time.Duration(1)
	if from != to {
		steps = min(rampSteps, length)
	}
	var done time.Duration
	for i := range steps {
		until := length/steps*(i+1) + min(i+1, length%steps)
		meanRate := from + float64((to-from)*(float64(until)/float64(2*length)))
		total := uint64(math.Round(owed + float64(meanRate*until.Seconds())))
		if total > s.events {
			s.steps = append(s.steps, step{int64(s.length + done), int64(until - done), s.events, total - s.events})
			s.events = total
		}
		done = until
	}
	s.length += length
	if from > 0 || to > 0 {
		s.beamTime += length
	}
	return owed + float64(float64((from+to)/2)*length.Seconds())
}

// IDAt is the number of events before beamNs, and so the ID of the next one.
func (s Schedule) IDAt(beamNs int64) uint64 {
	i := sort.Search(len(s.steps), func(i int) bool { return s.steps[i].startNs+s.steps[i].lengthNs > beamNs })
	if i == len(s.steps) {
		return s.events
	}
	st := &s.steps[i]
	hi, lo := bits.Mul64(uint64(max(beamNs-st.startNs, 0)), st.count)
	n, rest := bits.Div64(hi, lo, uint64(st.lengthNs))
	return st.first + n + min(rest, 1)
}

// TimeOf is the beam time of an event, or Length for an ID past the last.
func (s Schedule) TimeOf(id uint64) int64 {
	if id >= s.events {
		return int64(s.length)
	}
	ns, _ := s.stepOf(id).timeOf(id)
	return ns
}

// timesOf gives the beam times of consecutive events, as TimeOf would. It adds the spacing in fixed point, with 64 bits
// for the fraction of a nanosecond. That is rounded up, and is worked out afresh before the excess could reach the least
// true fraction, and so change a time.
func (s Schedule) timesOf(first uint64, times []int64) {
	for len(times) > 0 && first < s.events {
		st := s.stepOf(first)
		ns, rest := st.timeOf(first)
		part := times[:min(uint64(len(times)), st.first+st.count-first, math.MaxUint64/st.count)]
		countUp(part, uint64(ns), st.fraction(rest), uint64(st.lengthNs)/st.count, st.fraction(uint64(st.lengthNs)%st.count))
		first, times = first+uint64(len(part)), times[len(part):]
	}
	for i := range times {
		times[i] = int64(s.length)
	}
}

// countUp fills times with the whole parts of a number that rises by a step.
func countUp(times []int64, whole, fraction, wholeStep, fractionStep uint64) {
	for i := range times {
		times[i] = int64(whole)
		var carry uint64
		fraction, carry = bits.Add64(fraction, fractionStep, 0)
		whole, _ = bits.Add64(whole, wholeStep, carry)
	}
}

// fraction is rest divided by the step's count, in units of 2^-64, and rounded up.
func (st *step) fraction(rest uint64) uint64 {
	fraction, _ := bits.Div64(rest, st.count-1, st.count)
	return fraction
}

func (s Schedule) stepOf(id uint64) *step {
	steps := s.steps
	if last := len(steps) - 1; id >= steps[last].first { // a fill is mostly its flat top
		return &steps[last]
	}
	return &steps[sort.Search(len(steps)-1, func(i int) bool { return steps[i+1].first > id })]
}

// timeOf returns an event's beam time, and what was rounded off it, in nanoseconds times the step's count.
func (st *step) timeOf(id uint64) (ns int64, rest uint64) {
	hi, lo := bits.Mul64(id-st.first, uint64(st.lengthNs))
	whole, rest := bits.Div64(hi, lo, st.count)
	return st.startNs + int64(whole), rest
}

// Events is the number of collisions in the whole schedule.
func (s Schedule) Events() uint64 { return s.events }

// Length is the time from the start to the end of the last phase.
func (s Schedule) Length() time.Duration { return s.length }

// BeamTime is Length without the phases that have no beam.
func (s Schedule) BeamTime() time.Duration { return s.beamTime }
