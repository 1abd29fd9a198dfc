package sim

import (
	"io"
	"slices"
	"time"

	"valmont.example/kestrel/internal/proto/wire"
)

// A dispatcher's policy may cost physics, but must never break a promise. So some seeds are played once more under a
// perverse one. The product has no switch for that. Instead the builders change each slice's step of the ladder as the slice
// arrives, or they report nonsense, from which the real planner then draws its own conclusions.

// policyEvery is how many seeds there are to one that is also played under a perverse policy. Like backlogEvery, it shares
// no factor with the ten digits that choose a seed's family.
const policyEvery = 9

// withPolicy names that playing where a family is expected.
const withPolicy family = "policy"

// policy is a way of building slices that no sound planner would choose.
type policy string

const (
	alwaysTop   policy = "always the top level"
	neverSheds  policy = "never sheds or parks"
	parksAll    policy = "parks everything unjudged"
	randomSteps policy = "a random step for each slice"
	misled      policy = "a planner that is told nonsense"
)

// policies has a length that shares no factor with ten either, so that each meets every family.
var policies = []policy{alwaysTop, randomSteps, misled, neverSheds, randomSteps, misled, parksAll}

func playWithPolicy(seed uint64, trace io.Writer) (Outcome, error) {
	return play(seed, trace, func(w *world) {
		w.policy = policies[seed%uint64(len(policies))]
		w.logf("the schedule is played under a perverse policy: %s", w.policy)
		w.seen["perverse policy"]++
		w.draw(variant{})
	})
}

// pervert gives a slice the policy's step of the ladder.
func (w *world) pervert(a *wire.Assign) {
	if a.Dead || w.policy == "" || w.policy == misled {
		return
	}
	var levels int
	for _, m := range w.menus {
		if m.Version == stageOneOf(a.Setting.Menu) {
			levels = m.Levels
		}
	}
	switch s := &a.Setting; w.policy {
	case alwaysTop:
		s.Level, s.Early = levels-1, true
	case neverSheds:
		s.Level, s.Early, a.ParkAfter, a.ParkBusy = 0, false, 0, false
	case parksAll:
		a.ParkAfter = time.Nanosecond
	default:
		s.Level, s.Early = w.random.IntN(levels), w.oneIn(2)
		a.ParkAfter, a.ParkBusy, a.HoldSpill = pick(w, 0, 0, time.Millisecond, time.Second), w.oneIn(3), w.oneIn(3)
	}
}

// garbled is a builder's report, with random measurements if the planner is to be misled. How its attempts ended stays true.
func (w *world) garbled(r wire.Report) wire.Report {
	if w.policy != misled || w.now >= w.calmAt {
		return r
	}
	anyTime := func() time.Duration {
		return w.between(0, pick(w, time.Millisecond, 100*time.Millisecond, 3*time.Second))
	}
	r.Busy, r.Results = anyTime(), slices.Clone(r.Results)
	for i := range r.Results {
		result := &r.Results[i]
		result.Fetching, result.Judging, result.Writing, result.Waited, result.Busy = anyTime(), anyTime(), anyTime(), anyTime(), anyTime()
	}
	if w.oneIn(2) { // its attempts seem to stand still, and get hedges
		r.Progress = nil
	}
	if w.oneIn(3) {
		r.Laggards = []wire.Laggard{{Readout: w.random.IntN(len(w.readouts)), Waited: anyTime()}}
	}
	return r
}
