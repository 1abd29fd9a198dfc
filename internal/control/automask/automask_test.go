package automask

import (
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/site"
)

type times = map[int]time.Duration

var (
	policy   = &site.AutoMask{After: time.Second, UnmaskAfter: 5 * time.Second, AtMost: 5, Never: []int{0}}
	readouts = []site.Node{{Boards: 4}, {Index: 1, FirstBoard: 4, Boards: 4}, {Index: 2, FirstBoard: 8, Boards: 4}}
	set      = parcel.SetOf[int]
)

func TestThePolicyKeepsItsBounds(t *testing.T) {
	const long = time.Minute
	dead := func(readout int) []nodeapi.DeadReadout { return []nodeapi.DeadReadout{{Index: readout, For: long}} }
	for name, c := range map[string]struct {
		report nodeapi.BoardReport
		want   Decision
	}{
		"too soon":             {nodeapi.BoardReport{Sick: times{1: time.Second - 1}, Sound: times{8: 4 * time.Second}, Dead: []nodeapi.DeadReadout{{Index: 1}}}, Decision{}},
		"a sick board":         {nodeapi.BoardReport{Sick: times{1: time.Second}}, Decision{Mask: set(1)}},
		"a board under never":  {nodeapi.BoardReport{Sick: times{0: long, 1: long}}, Decision{Mask: set(1), Spared: set(0)}},
		"a dead readout":       {nodeapi.BoardReport{Dead: dead(1)}, Decision{Mask: set(4, 5, 6, 7)}},
		"never's readout":      {nodeapi.BoardReport{Dead: dead(0)}, Decision{Spared: set(0, 1, 2, 3)}},
		"one too many":         {nodeapi.BoardReport{Dead: dead(1), Sick: times{1: long}}, Decision{Excess: set(1, 4, 5, 6, 7)}},
		"room from a recovery": {nodeapi.BoardReport{Dead: dead(1), Sick: times{1: long}, Sound: times{8: long}}, Decision{Mask: set(1, 4, 5, 6, 7), Unmask: set(8)}},
		"an operator's mask":   {nodeapi.BoardReport{Sound: times{9: long}, Sick: times{9: long}, Dead: dead(2)}, Decision{Mask: set(10, 11)}},
		"unknown parts":        {nodeapi.BoardReport{Sick: times{-1: long, 12: long}, Sound: times{-1: long}, Dead: dead(3)}, Decision{}},
	} {
		state := State{Masked: set(8)}
		got := state.Decide(policy, c.report, readouts, set(8, 9))
		if got.Why = ""; got != c.want {
			t.Errorf("%s: %+v", name, got)
		}
	}
}

func TestABoardThatFlapsWaitsLongerEachTimeUntilItHasStayedIn(t *testing.T) {
	var state State
	now := time.Now()
	cycle := func(stayedIn, want time.Duration) {
		t.Helper()
		now = now.Add(stayedIn)
		state.NoteMask(policy, set(1), now)
		for _, sound := range []time.Duration{want - 1, want} {
			if got := state.Decide(policy, nodeapi.BoardReport{Sound: times{1: sound}}, readouts, set(1)); got.Unmask.Has(1) != (sound == want) {
				t.Errorf("it should wait %v, and after %v the decision is %+v", want, sound, got)
			}
		}
		now = now.Add(want)
		state.NoteUnmask(set(1), now)
	}
	for relapses := range 12 {
		cycle(10*time.Second, 5*time.Second<<min(relapses, mostRelapses))
	}
	cycle(4*time.Hour, 5*time.Second)
	cycle(time.Minute, 5*time.Second)
}
